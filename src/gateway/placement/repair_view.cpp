#include "gateway/placement/repair_view.h"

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
  return fits_groups(view, replicas, place, holder) && !(ousts_steady && others_are_part_time(view, replicas, place));
}

bool others_are_part_time(const RepairView& view, const Replicas& replicas, int place) {
  const auto is_part_time = [&](int step) { return view.holder(replicas[(place + step) % kCopies]).part_time; };
  return is_part_time(1) && is_part_time(2);
}

}  // namespace dlvr
