#pragma once

#include "gateway/access/permit.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Records the blocks that holders have of the catalog's datasets, and that it lacks. A holder of each reads and checks
// it, and makes its summary again. It changes no record of a saved block. Unless a loss is known, it leaves out
// those that cannot have been saved. Adds to the survey the holders that are put off, or have unreadable copies.
Async<> recover_blocks(Context& context, const Permit& permit, HolderSurvey& survey, bool is_asked,
                       RecoveryReport& report);

// Must follow that, since the holders have not confirmed their copies under the fence.
Async<> ask_for_audits(Catalog& catalog);

}  // namespace dlvr
