#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Repeats the deletions that the catalog has forgotten, and then records the datasets that it lacks, under their old
// ids. A dataset whose name is taken or in doubt gets another. Takes out of the survey the blocks that were saved for
// other times than the record gives.
Async<> recover_datasets(Context& context, Revocations& revocations, const Permit& permit, HolderSurvey& survey,
                         RecoveryReport& report);

// Does only the last of these, for one dataset.
Async<> leave_out_other_times(Context& context, DatasetId dataset, HolderSurvey::OfDataset& found,
                              RecoveryReport& report);

}  // namespace dlvr
