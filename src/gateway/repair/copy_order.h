#pragma once

#include "catalog/records/block_table.h"
#include "common/protocol/copy.h"

namespace dlvr {

// To the order's last set. `block_table` is null if nothing of that timestep is saved.
inline void add_wanted(wire::FetchBlocks& order, const BlockTable* block_table, const BlockKey& key) {
  add_key(*order.mutable_wanted()->rbegin()->mutable_blocks(), key);
  if (!block_table || key.block >= block_table->block_count()) return;
  if (const VoxelHash hash = block_table->hash_of(key); hash != kNoVoxelHash)
    (*order.mutable_hashes())[key.block].assign(hash.data(), hash.size());
}

}  // namespace dlvr
