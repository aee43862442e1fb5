// Gives holders the trees of refined timesteps, so that those outlast the catalog. A tree also comes with each batch of
// its leaves. Holders get only trees that are on record, so one that the catalog lacks shows that it has gone back.
#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

// Puts the tree on record, if the timestep has none. It is placed in the same cubes as its like in the dataset's
// family.
void plan_tree(const Context& context, const TimestepKey& timestep, const BlockTree& tree, Txn& txn);

// Sends it to every live holder, and returns once three in three groups have synced it. Throws an unavailable Fault.
Async<> spread_tree(Context& context, TimestepKey timestep, BlockTree tree);

// Those whose leaves it has, and those that have no saved leaf to travel with. A failure is only logged.
Async<> give_lacking_trees(Context& context, HolderId holder, const wire::Inventory& inventory);

}  // namespace dlvr
