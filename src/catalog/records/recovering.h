// How the state `recovering` is recorded. gateway/recovery/verdict.h says when it ends.
//
// Each cold start and each restore begins a generation, since the catalog may have gone back then. A write-off counts
// only in its own. A dataset's stamp rises with each edit, and before it takes its first upload in a generation. A
// deletion covers only the edits that it knew, so it can never reach what was saved after it had been forgotten.
#pragma once

#include "catalog/records/replica.h"

namespace dlvr {

// Begins a generation. Every holder is to be listed, and until then every present dataset is closed.
void plan_check(Txn& txn);
// The catalog turns out to have gone back. The listing begins again, names are in doubt, and users' tokens are void.
void plan_loss(Txn& txn);
// Both, for a catalog that has just gone back.
void plan_restore(Txn& txn);
// Raft's terms fall into eras. A member that starts without a quorum moves to the next era before it votes, so the term
// itself tells of the cold start, even if that member dies before it has marked it.
constexpr uint64_t kTermsPerEra = uint64_t{1} << 32;
constexpr uint64_t first_term_of_next_era(uint64_t term) { return (term / kTermsPerEra + 1) * kTermsPerEra; }
// For the catalog and the term of this answer. The mark is made once in a term, and puts the era's key.
std::string era_key(const Snapshot& answer);
Txn cold_start_mark(const Snapshot& answer);

// What a gateway finds when it starts.
enum class StartSign { none, doubt, loss };
// One of those above if that calls for it, or if an earlier release has left a recovery unfinished.
void plan_start(const Directory& directory, StartSign sign, Txn& txn);
// These holders have something that the catalog lacks, or were written off, so they are to be listed again.
void plan_listing(const Directory& directory, const std::set<HolderId>& holders, Txn& txn);
// Closes the datasets that the transaction records, while the catalog is recovering.
void plan_closing(const Directory& directory, Txn& txn);

// Whether the catalog may lack some of its saved blocks or timesteps.
bool is_closed(const Directory& directory, const DatasetEntry& dataset);
// Whether it may have more ready timesteps than the catalog's `ready`.
bool may_lack_timesteps(const Directory& directory, const DatasetEntry& dataset, size_t ready);
// For a call that found its dataset open when it began.
Fault closed_meanwhile();

// Whether a closed dataset may have been deleted, and its name given to another.
inline bool are_names_in_doubt(const Directory& directory) { return directory.is_lost && directory.has_names_in_doubt; }

// For each change to a dataset's record.
void stamp(DatasetEntry& dataset, const Directory& directory);
record::Deletion deletion_of(DatasetId dataset, const DatasetStamp& stamp);

bool is_listed(const Directory& directory, HolderId holder);
// In any generation, and it has not been listed since.
inline bool was_written_off(const Directory& directory, HolderId holder) {
  return directory.write_offs.holders().contains(holder);
}
inline bool is_written_off(const Directory& directory, HolderId holder) {
  return was_written_off(directory, holder) &&
         directory.write_offs.holders().at(holder).generation() == directory.generation;
}
// For a holder that is being revoked. If a recovery has yet to list it, its copies count as given up.
void plan_giving_up(const Directory& directory, HolderId holder, Txn& txn);
// Whether it may have saved blocks that the catalog lacks.
inline bool may_have_forgotten_blocks_of(const Directory& directory, HolderId holder) {
  return was_written_off(directory, holder) || (directory.recovering && !is_listed(directory, holder));
}

}  // namespace dlvr
