#include "gateway/placement/copy_plan.h"

#include "gateway/placement/together.h"

namespace dlvr {

CopyPlan plan_copies(const RepairView& view, std::set<HolderId>& filling) {
  RepairPlan repair = plan_repair(view);
  NeedCounts& counts = repair;
  if (counts.copies_to_make > 0)
    return {counts, {std::move(repair.jobs), view.holders.size()}, 0, counts.bytes_to_copy};
  Moves moves = plan_following(view), more = plan_rebalance(view, filling);
  std::ranges::move(more.jobs, std::back_inserter(moves.jobs));
  counts.copies_stuck += moves.copies_stuck;
  return {counts,
          {std::move(moves.jobs), view.holders.size()},
          moves.copies_left + more.copies_left,
          moves.bytes_left + more.bytes_left};
}

}  // namespace dlvr
