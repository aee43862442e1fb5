#pragma once

#include <set>
#include <vector>

#include "gateway/placement/repair_plan.h"

namespace dlvr {

// Moves a few cubes from holders above their fair share to those far below it, such as new or wiped ones. No I/O.
// `filling` carries over between calls: a holder enters it below half its share and leaves it near the whole, so that
// wobbles in measured speed move nothing.
std::vector<CopyJob> plan_rebalance(const RepairView& view, std::set<HolderId>& filling);

}  // namespace dlvr
