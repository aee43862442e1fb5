#pragma once

#include <set>
#include <vector>

#include "gateway/placement/repair_plan.h"

namespace dlvr {

struct Moves {
  std::vector<CopyJob> jobs;
  // What the holders that are being filled still lack. Zero if no cube can be moved to them.
  uint64_t copies_left = 0, bytes_left = 0;
  uint64_t copies_stuck = 0;  // They lie apart from their families, for want of room.
};

// Moves cubes from holders above their fair share to those far below it, such as new or wiped ones. No I/O.
// `filling` carries over between calls: a holder enters it below half its share and leaves it near the whole, so that
// wobbles in measured speed move nothing.
Moves plan_rebalance(const RepairView& view, std::set<HolderId>& filling);

}  // namespace dlvr
