#pragma once

#include "common/volume/voxels.h"

namespace dlvr {

// make_levels() for one block out of many. `values` fills `box`, which covers the block and its margin.
BlockLevels cut_levels(const BlockTree& tree, BlockId block, const IndexBox& box, std::span<const float> values);

}  // namespace dlvr
