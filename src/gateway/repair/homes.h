// Asks the three homes of saved blocks for their copies, before a copy elsewhere is given up.
#pragma once

#include <vector>

#include "gateway/blocks/reading_back.h"

namespace dlvr {

// Takes out the copies whose saved block one of its homes does not list, and gives them. No disk is read.
Async<std::vector<BlockKey>> take_unconfirmed(Context& context, BlockTable block_table, std::vector<BlockKey>& copies);

// The same, but each home reads its copy and checks it. Also takes out those that it has not begun by `until`.
Async<std::vector<BlockKey>> take_unread(Context& context, BlockTable block_table, std::vector<BlockKey>& copies,
                                         Time until);

// Takes out the holder's copies whose saved block has a home that may be destroyed at any moment, and gives them. That
// home's drain may have returned before a restore or a recovery named it again. A holder that is draining itself relies
// on homes whose drains have not ended, so that drains do not wait for each other.
std::vector<BlockKey> take_with_leaving_home(const Roster& roster, HolderId holder, const BlockTable& block_table,
                                             std::vector<BlockKey>& copies);

}  // namespace dlvr
