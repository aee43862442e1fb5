// Both throw a not_found Fault for a block that is not saved.
#pragma once

#include <string>
#include <vector>

#include "keeper/context.h"

namespace dlvr {

// The block's own level-0 voxels, checked against its fingerprint.
Async<std::string> read_block(Context& context, DatasetPtr dataset, uint32_t timestep, BlockId block);

// Those of its homes that confirm their copy now.
Async<std::vector<BlockHolder>> live_holders(Context& context, DatasetPtr dataset, uint32_t timestep, BlockId block);

}  // namespace dlvr
