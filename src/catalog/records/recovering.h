// How the state `recovering` is recorded. gateway/recovery/verdict.h says when it ends.
//
// Each cold start and each restore begins a generation, since the catalog may have gone back then. A write-off counts
// only in its own.
//
// Each known loss begins an epoch. Datasets of other epochs are sealed: they take only bytes that are on record, so
// nothing can replace a block that the catalog has forgotten. See journal/sealing.md.
#pragma once

#include "catalog/records/replica.h"

namespace dlvr {

// Begins a generation. Every holder is to be listed, and until then every present dataset is closed.
void plan_check(Txn& txn);
// A holder has shown that the catalog has gone back. The listing begins again, names are in doubt, and users' tokens
// are void. Write-offs lapse. In a catalog that was never used it is a known loss.
void plan_sign(const Directory& directory, Txn& txn);
// The same, for something of this dataset, which is sealed. It need not be on record. A holder that was away during an
// earlier loss shows nothing new.
void plan_sign(const Directory& directory, const DatasetEntry& dataset, Txn& txn);
// The catalog is known to have gone back. That has the effects of a sign, begins an epoch, and calls for the operator's
// list of holders.
void plan_loss(Txn& txn);
// A generation and an epoch, for a catalog that has just gone back.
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

bool is_sealed(const Directory& directory, const DatasetEntry& dataset);
// Before a user's change to a dataset. Throws a conflict Fault if it is sealed.
void require_unsealed(const Directory& directory, const DatasetEntry& dataset);

// Whether a closed dataset may have been deleted, and its name given to another.
inline bool are_names_in_doubt(const Directory& directory) { return directory.is_lost && directory.has_names_in_doubt; }
// After a known loss, until each holder on the operator's list is heard or written off. Nothing is served, recorded or
// given to a holder.
inline bool awaits_holders(const Directory& directory) { return directory.holder_list && directory.has_names_in_doubt; }
// See keys::kUnadopted. That key is put by the first gateway, together with its own authority.
inline bool may_be_foreign(const Directory& directory) {
  return directory.is_unadopted || directory.authorities.empty();
}
// It is a new cluster's, or has taken the place of one that was lost.
bool was_never_used(const Directory& directory);

bool is_listed(const Directory& directory, HolderId holder);
// In any generation, and it has not been listed since.
inline bool was_written_off(const Directory& directory, HolderId holder) {
  return directory.write_offs.holders().contains(holder);
}
inline bool is_written_off(const Directory& directory, HolderId holder) {
  return was_written_off(directory, holder) &&
         directory.write_offs.holders().at(holder).generation() == directory.generation;
}
// It was not on the operator's list.
inline bool is_kept_out(const Directory& directory, HolderId holder) {
  return was_written_off(directory, holder) && directory.write_offs.holders().at(holder).is_kept_out();
}
// For a holder that is being revoked. If a recovery has yet to list it, its copies count as given up.
void plan_giving_up(const Directory& directory, HolderId holder, Txn& txn);
// Whether it may have saved blocks that the catalog lacks.
inline bool may_have_forgotten_blocks_of(const Directory& directory, HolderId holder) {
  return was_written_off(directory, holder) || (directory.recovering && !is_listed(directory, holder));
}

}  // namespace dlvr
