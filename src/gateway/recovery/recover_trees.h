#pragma once

#include "gateway/access/permit.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Whether holders have a tree that a dataset on record lacks. The replica must be loaded.
bool has_forgotten_trees(const Replica& replica, const HolderSurvey& survey);

// Puts those on record. It takes out of the survey the blocks that are not leaves of a tree on record.
Async<> recover_trees(Context& context, const Permit& permit, HolderSurvey& survey, bool is_asked,
                      RecoveryReport& report);

}  // namespace dlvr
