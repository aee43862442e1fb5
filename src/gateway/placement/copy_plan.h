#pragma once

#include <set>

#include "gateway/placement/copy_queue.h"
#include "gateway/placement/needs.h"

namespace dlvr {

struct CopyPlan : NeedCounts {
  CopyBacklog backlog;
  uint64_t copies_to_move = 0;  // To holders that are being filled, or that have their families.
  uint64_t bytes_left = 0;      // Of repair, or else of those.
};

// Repair if there is any to do, and otherwise rebalancing. No I/O. See rebalance.h for `filling`.
CopyPlan plan_copies(const RepairView& view, std::set<HolderId>& filling);

}  // namespace dlvr
