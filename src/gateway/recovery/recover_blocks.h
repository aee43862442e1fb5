#pragma once

#include "gateway/access/permit.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Records the blocks that holders have of the catalog's datasets, and that it lacks. A holder of each reads and checks
// it, and makes its summary again. It changes no record of a saved block. A block with no receipt needs copies in three
// groups, unless a loss is known or the operator has asked. Adds to the survey's `put_off` the holders of those that
// must wait for an absent holder, or for the operator.
Async<> recover_blocks(Context& context, const Permit& permit, HolderSurvey& survey, bool is_asked,
                       RecoveryReport& report);

// Must follow that, since the holders have not confirmed their copies under the fence.
Async<> ask_for_audits(Catalog& catalog);

}  // namespace dlvr
