// What a recovery does about deletions. None of it drops a voxel: see catalog/records/deletions.h.
#pragma once

#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// Hides the datasets on record whose deletions holders know of. That is a sign of a loss.
Async<> hide_deleted(Context& context, Revocations& revocations, const Permit& permit, const HolderSurvey& survey,
                     RecoveryReport& report);

// Records the other deletions that holders know of. Takes a hidden dataset off the record if no holder has a block of
// it.
Async<> recover_deletions(Context& context, const Permit& permit, const HolderSurvey& survey, RecoveryReport& report);

// Whether holders know of a deletion of this dataset that the catalog has forgotten.
bool has_forgotten_deletion(const Directory& directory, DatasetId id, const HolderSurvey::OfDataset& found);
// Whether the dataset is deleted, and is not to come back as a hidden one.
bool stays_deleted(const Directory& directory, DatasetId id, const HolderSurvey::OfDataset& found);

}  // namespace dlvr
