#pragma once

#include <functional>
#include <string>

#include "common/volume/level_box.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// The box's voxels, x fastest, which holders cut out of their blocks. It lies in the volume. Throws a Fault if one of
// the blocks is not saved or has no live copy. `still_wanted` is called now and then, and throws to end the read.
Async<std::string> read_box(Context& context, DatasetPtr dataset, uint32_t timestep, LevelBox box,
                            std::function<void()> still_wanted);

}  // namespace dlvr
