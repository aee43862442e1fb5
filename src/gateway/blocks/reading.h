#pragma once

#include <map>
#include <string>
#include <vector>

#include "gateway/cluster/context.h"

namespace dlvr {

// A block may have moved from the places that are only remembered, so those prove nothing.
Fault no_live_copy(BlockId block, const std::string& problem, Freshness places);

constexpr Duration kSparesPatience = std::chrono::seconds(1);

struct CopiesFound {
  std::map<BlockId, std::vector<HolderId>> holders;  // That have each block, on record or not.
  std::set<HolderId> answered;
};

// What the live holders say in time of these blocks.
Async<CopiesFound> ask_for_copies(Context& context, BlockTree tree, wire::BlockSet blocks, Duration patience);

// The live holders that soon say they have each of these blocks, on record or not.
Async<std::map<BlockId, std::vector<HolderId>>> find_copies(Context& context, BlockTree tree, wire::BlockSet blocks);

// With kNoHolder for any that lack.
Replicas first_three(std::span<const HolderId> holders);

// Up to three other holders that say they have the block, and then kNoHolder. Repair may have yet to record their
// copies. Nothing if none says so soon.
Async<std::optional<Replicas>> find_spares(Context& context, BlockTree tree, BlockKey key, Replicas homes);

// The block's own level-0 voxels, checked against its fingerprint. Throws a not_found Fault if it is not saved.
Async<std::string> read_block(Context& context, DatasetPtr dataset, uint32_t timestep, BlockId block);

// Those of its replicas that confirm their copy now. Throws likewise.
Async<std::vector<BlockHolder>> live_holders(Context& context, DatasetPtr dataset, uint32_t timestep, BlockId block);

}  // namespace dlvr
