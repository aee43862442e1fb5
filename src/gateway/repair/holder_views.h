#pragma once

#include "gateway/cluster/context.h"
#include "gateway/placement/repair_view.h"
#include "gateway/repair/absences.h"

namespace dlvr {

// By id. None is shunned.
std::vector<HolderView> view_holders(const Context& context, const Absences& absences);

// With those holders. No job runs, and none has failed.
RepairView view_cluster(const Context& context, const Absences& absences, Findings findings);

}  // namespace dlvr
