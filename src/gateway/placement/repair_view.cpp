#include "gateway/placement/repair_view.h"

#include "gateway/placement/placement.h"

namespace dlvr {

const HolderView& RepairView::holder(HolderId id) const {
  static const HolderView kUnknown{.group = -1};
  return id < holders.size() ? holders[id] : kUnknown;
}

bool fits_groups(const RepairView& view, const Replicas& replicas, int place, HolderId holder) {
  const auto differs = [&](int step) {
    const HolderId other = replicas[(place + step) % kCopies];
    const int group = view.holder(other).group;
    return other == kNoHolder || (group >= 0 && group != view.holder(holder).group);
  };
  return differs(1) && differs(2);
}

bool fits_place(const RepairView& view, const Replicas& replicas, int place, HolderId holder) {
  const bool ousts_steady = view.holder(holder).part_time && !view.holder(replicas[place]).part_time;
  return fits_groups(view, replicas, place, holder) && !(ousts_steady && wants_steady(view, replicas, place));
}

bool wants_steady(const RepairView& view, const Replicas& replicas, int place) {
  const auto steady = [&](int step) { return int{!view.holder(replicas[(place + step) % kCopies]).part_time}; };
  return steady(1) + steady(2) < view.steady_homes;
}

int steady_homes_wanted(std::span<const HolderView> holders) {
  double steady = 0, part_time = 0;
  for (const HolderView& holder : holders) {
    if (!holder.draining && holder.presence != HolderView::gone)
      (holder.part_time ? part_time : steady) += holder.speed;
  }
  return steady_homes_wanted(steady, part_time);
}

}  // namespace dlvr
