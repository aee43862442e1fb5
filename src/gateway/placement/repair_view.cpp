#include "gateway/placement/repair_view.h"

namespace dlvr {

const HolderView& RepairView::holder(HolderId id) const {
  static const HolderView kUnknown{.group = -1};
  return id < holders.size() ? holders[id] : kUnknown;
}

bool fits_place(const RepairView& view, const Replicas& replicas, int place, HolderId holder) {
  const auto differs = [&](int step) {
    const HolderId other = replicas[(place + step) % kCopies];
    const int group = view.holder(other).group;
    return other == kNoHolder || (group >= 0 && group != view.holder(holder).group);
  };
  return differs(1) && differs(2);
}

}  // namespace dlvr
