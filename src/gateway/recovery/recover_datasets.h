#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Records the deletions that the catalog has forgotten, and then records the datasets that it lacks, under their old
// ids. A dataset whose name is taken or in doubt gets another. Takes out of the survey the blocks that were saved for
// other times than the record gives.
Async<> recover_datasets(Context& context, Revocations& revocations, const Permit& permit, HolderSurvey& survey,
                         RecoveryReport& report);

// Gives each dataset that has had to take another name its own, if that is free now and no other claims it. Warns of
// the others, unless it is `only` about some names.
Async<> give_names_back(Context& context, Revocations& revocations, const Permit& permit,
                        const std::optional<std::set<std::string>>& only, RecoveryReport& report);

// Ends the doubt about names, if enough holders have answered. Their datasets and deletions must be on record.
Async<> settle_names(Context& context, const HolderSurvey& survey, const RecoveryReport& report);

}  // namespace dlvr
