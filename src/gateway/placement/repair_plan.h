// Which copies to make next, and where. No I/O, and the same input gives the same answer.
#pragma once

#include <vector>

#include "gateway/placement/needs.h"

namespace dlvr {

struct RepairPlan : NeedCounts {
  std::vector<CopyJob> jobs;  // For a CopyQueue.
};

// Replaces copies that are lost, on a holder that is gone, or on a draining one: blocks with the fewest copies first,
// and only so many as keep the holders' links busy until the next plan.
RepairPlan plan_repair(const RepairView& view);

}  // namespace dlvr
