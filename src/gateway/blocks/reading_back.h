// Has holders read their copies from disk and check them, since a copy that they list may be damaged.
#pragma once

#include <set>
#include <vector>

#include "gateway/cluster/context.h"

namespace dlvr {

// How many blocks make a call that takes a few seconds at most.
size_t blocks_for_each_call(const BlockTree& tree);

// Which of these blocks the holder has no good copy of. All of them, if it is silent for `patience`.
Async<std::set<BlockId>> read_back(Roster& roster, HolderId holder, BlockTree tree, wire::BlockSet blocks,
                                   Duration patience);

struct CheckedCopies {
  std::set<BlockId> lacking;    // A holder is down, or has no good copy.
  std::set<BlockId> unchecked;  // Of the others, those that some holder has not read back in time.
};

// Has the replicas read back those of `blocks` that are saved, for some seconds. Each begins with the first, so a
// caller that asks again for the rest makes progress.
Async<CheckedCopies> check_copies_of(Context& context, BlockTable block_table, std::vector<BlockId> blocks);

// Both kinds together, for a caller that makes those blocks again.
Async<std::set<BlockId>> lacking_copies(Context& context, BlockTable block_table, std::vector<BlockId> blocks);

}  // namespace dlvr
