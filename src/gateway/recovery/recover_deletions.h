#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Marks the catalog as lost if holders know of the deletion of a dataset that it has.
Async<> note_forgotten_deletions(Catalog& catalog, const HolderSurvey& survey);

// Repeats those that hold: see deletion_verdict.h.
Async<> recover_deletions(Context& context, Revocations& revocations, const Permit& permit, const HolderSurvey& survey,
                          RecoveryReport& report);

// Marks the datasets of the others as kept, once they are on record, so that their holders take copies of them again.
Async<> keep_undeleted(Context& context, HolderSurvey& survey, const RecoveryReport& report);

// Adds to the report those that no earlier one has had.
Async<> report_kept(Catalog& catalog, RecoveryReport& report);

}  // namespace dlvr
