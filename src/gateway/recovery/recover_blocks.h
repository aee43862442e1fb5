#pragma once

#include "gateway/access/permit.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Records the blocks that holders have of the catalog's datasets, and that it lacks. A holder of each reads and checks
// it, and makes its summary again. It changes no record of a saved block, and leaves out a block that fewer than
// `fewest_groups` groups have, unless one has its receipt or is in keys::kUnheard. While a holder that may have a
// forgotten block is absent, it puts off those with no receipt. Gives how many it has left out since holders have them
// with different contents.
Async<size_t> recover_blocks(Context& context, const Permit& permit, const HolderSurvey& survey, size_t fewest_groups,
                             RecoveryReport& report);

// Must follow that, since no fence has guarded those records.
Async<> ask_for_audits(Catalog& catalog);

}  // namespace dlvr
