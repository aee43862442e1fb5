// How deletions are recorded. No I/O. See journal/hidden-deletions.md.
//
// A deletion is final only in the epoch in which an admin made it. Any other, from a back-up, a gateway's disk or a
// holder's note, drops no voxel. It hides the dataset, which stays on record under a name that no user can give, and
// is repaired like any other until an admin deletes it or keeps it. Each deletion has a random id, so that keeping a
// dataset overrules that deletion and no later one.
//
// Old images of the catalog can bring back a final deletion after the dataset has taken uploads in a generation that
// they know nothing of. So a holder notes the generation before it takes blocks, and a deletion that did not come after
// that generation only hides those.
#pragma once

#include "catalog/records/replica.h"

namespace dlvr {

// One that was found, and is not final.
record::Deletion deletion_of(DatasetId dataset, uint64_t id);

// An admin's, which comes after all the generations that the catalog lists, and those that are `seen`.
record::Deletion final_deletion(const Directory& directory, DatasetId dataset, uint64_t id,
                                const std::set<uint64_t>& seen);

// Whether the dataset is deleted or hidden.
inline bool has_deletion(const Directory& directory, DatasetId dataset) {
  return directory.deleted.contains(dataset) || directory.hidden.contains(dataset);
}
// Whether holders are to drop all that they have of the dataset.
bool is_deleted_for_good(const Directory& directory, DatasetId dataset);
// What holders are to note before they take blocks.
inline uint64_t generation_to_note(const Directory& directory) {
  return directory.generations.contains(directory.generation) ? directory.generation : 0;
}
// Whether the deletion may be older than what a holder took in this generation.
bool may_predate(const Directory& directory, const record::Deletion& deletion, uint64_t generation);
// Whether the catalog neither has a deletion of that dataset, nor has overruled this one.
bool is_forgotten(const Directory& directory, const record::Deletion& deletion);

// The name that users gave it, whether or not it is hidden.
std::string own_name(const DatasetEntry& dataset);

// Takes a dataset and its blocks off the record. That is no deletion, so a recovery finds them again.
void plan_forgetting(const DatasetEntry& dataset, Txn& txn);
// For an admin's deletion.
void plan_deleting(const Directory& directory, DatasetId dataset, const std::set<uint64_t>& seen, Txn& txn);
// For a forgotten one. Gives the revocation to record if it hides a dataset that is on record.
std::optional<record::Revocation> plan_hiding(const Directory& directory, const record::Deletion& deletion, Txn& txn);
// Puts a deleted dataset back on record as a hidden one, because holders still have blocks of it.
void plan_hidden_return(const Directory& directory, const DatasetEntry& dataset, Txn& txn);
// Takes a hidden dataset off the record, because no holder has a block of it. That drops no copy.
void plan_hidden_leaving(const Directory& directory, DatasetId dataset, Txn& txn);
// Shows a hidden dataset again, under this name.
void plan_keeping(const Directory& directory, const DatasetEntry& dataset, const std::string& name, Txn& txn);

}  // namespace dlvr
