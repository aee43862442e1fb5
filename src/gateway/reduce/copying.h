#pragma once

#include "gateway/reduce/cube_maker.h"

namespace dlvr {

// Has holders copy the saved blocks of the source's timestep that the target lacks or has lost, with all their levels
// and margins. Gives how many it has left out, because no live holder has them.
Async<size_t> copy_timestep(Context& context, Layouts& layouts, DatasetPtr source, UploadTarget target, Tick tick);

// Throws a conflict Fault if the dataset may have saved blocks that the catalog has lost, and may yet get back.
void require_wholly_known(const Directory& directory, DatasetId source);

}  // namespace dlvr
