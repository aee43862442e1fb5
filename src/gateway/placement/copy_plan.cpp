#include "gateway/placement/copy_plan.h"

#include "gateway/placement/rebalance.h"

namespace dlvr {

CopyPlan plan_copies(const RepairView& view, std::set<HolderId>& filling) {
  RepairPlan repair = plan_repair(view);
  const NeedCounts& counts = repair;
  if (counts.copies_to_make > 0)
    return {counts, {std::move(repair.jobs), view.holders.size()}, 0, counts.bytes_to_copy};
  Moves moves = plan_rebalance(view, filling);
  return {counts, {std::move(moves.jobs), view.holders.size()}, moves.copies_left, moves.bytes_left};
}

}  // namespace dlvr
