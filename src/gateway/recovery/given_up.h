// What follows from an accepted loss. See journal/bugs/restore-revives-what-was-given-up.md.
//
// An upload may then take the place of a saved block that only the holders given up have. So the dataset's stamp first
// gets an entry for each of them, and every holder of the new block has that.
#pragma once

#include <set>

#include "gateway/access/permit.h"
#include "gateway/recovery/survey.h"

namespace dlvr {

// The stamp that a dataset must have before it takes an upload.
DatasetStamp stamp_for_upload(const DatasetEntry& dataset, const Directory& directory);

std::set<HolderId> holders_given_up(const DatasetStamp& stamp, const Directory& directory);

// Those whose notes tell of one that the record lacks.
std::set<HolderId> witnesses_of_accepted_loss(const DatasetEntry& dataset, const Directory& directory,
                                              const HolderSurvey::OfDataset& found);

// Takes datasets off the record, so that they are recovered from the holders alone: those from before an accepted loss,
// whose blocks may have been replaced since, and those whose description was guessed and has now been found.
Async<> forget_outdated_datasets(Catalog& catalog, const Permit& permit, const HolderSurvey& survey);

}  // namespace dlvr
