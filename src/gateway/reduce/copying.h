#pragma once

#include "gateway/reduce/cube_maker.h"

namespace dlvr {

// Has holders copy the saved blocks of the source's timestep that the target lacks or has lost, with all their levels
// and margins. Gives how many it has left out, because no live holder has them.
Async<size_t> copy_timestep(Context& context, Layouts& layouts, DatasetPtr source, UploadTarget target, Tick tick);

}  // namespace dlvr
