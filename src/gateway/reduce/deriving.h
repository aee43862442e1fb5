// Saves a derived dataset. Each of a cube's three holders works it out for itself, so no voxel passes a gateway.
#pragma once

#include "common/protocol/formula.pb.h"
#include "gateway/blocks/layouts.h"
#include "gateway/blocks/upload_target.h"

namespace dlvr {

// The blocks that the timestep lacks, or has lost. `tick` gets the share that is saved, several times a second, and
// throws to stop.
Async<> derive_timestep(Context& context, Recovery& recovery, Layouts& layouts, UploadTarget target,
                        const wire::Formula& formula, std::function<Async<>(double)> tick);

}  // namespace dlvr
