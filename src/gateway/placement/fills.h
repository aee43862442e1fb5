// How much each holder has, and how much it should have. No I/O.
#pragma once

#include <map>

#include "gateway/placement/repair_view.h"

namespace dlvr {

struct Fill {
  double bytes = 0, share = 0;
};

// Of the holders that are staying. Empty if they do not span three groups.
std::map<HolderId, Fill> measure_fills(const RepairView& view);

}  // namespace dlvr
