#pragma once

#include "gateway/cluster/context.h"
#include "gateway/placement/repair_view.h"
#include "gateway/repair/absences.h"

namespace dlvr {

// By id. None is shunned.
std::vector<HolderView> view_holders(const Context& context, const Absences& absences);

}  // namespace dlvr
