// The upload of one block through a gateway.
#pragma once

#include <string>

#include "keeper/layouts.h"

namespace dlvr {

size_t upload_bytes(const Geometry& geometry, BlockId block);

// Returns once the block is synced on three holders in three groups, and recorded.
Async<> save_block(Context& context, Layouts& layouts, DatasetPtr dataset, uint32_t timestep, BlockId block,
                   std::string upload);

}  // namespace dlvr
