#pragma once

#include "gateway/cluster/roster.h"
#include "gateway/cluster/testimonies.h"

namespace dlvr {

struct HeldBlock {
  BlockKey key;
  std::vector<HolderId> holders;
};

// Has holders read and check these rising blocks of one timestep, until two agree on each or none is left. A holder has
// one call at a time. One whose call fails is passed to `on_failure`, and is asked no more.
Async<Testimonies> examine_blocks(Roster& roster, BlockTree tree, std::vector<HeldBlock> blocks,
                                  std::function<void(HolderId)> on_failure);

}  // namespace dlvr
