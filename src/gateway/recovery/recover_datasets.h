#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Repeats the deletions that the catalog has forgotten, and then records the datasets that it lacks, under their old
// ids. A dataset whose name is taken or in doubt gets another.
Async<> recover_datasets(Context& context, Revocations& revocations, const Permit& permit, const HolderSurvey& survey,
                         RecoveryReport& report);

}  // namespace dlvr
