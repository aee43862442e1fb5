// How the state `recovering` is recorded. gateway/recovery/verdict.h says when it ends.
#pragma once

#include "catalog/records/replica.h"

namespace dlvr {

// The catalog may have gone back, so every holder is to be listed, and until then every present dataset is closed.
void plan_check(Txn& txn);
// The same, when it is known to have gone back. That voids all users' tokens.
void plan_loss(Txn& txn);
// What a gateway finds when it starts.
enum class StartSign { none, doubt, loss };
// One of the two above if that calls for it, or if an earlier release has left a recovery unfinished.
void plan_start(const Directory& directory, StartSign sign, Txn& txn);
// These holders have something that the catalog lacks, or were written off, so they are to be listed again.
void plan_listing(const Directory& directory, const std::set<HolderId>& holders, Txn& txn);
// Closes the datasets that the transaction records, while the catalog is recovering.
void plan_closing(const Directory& directory, Txn& txn);

// Whether the catalog may lack some of its saved blocks or timesteps.
bool is_closed(const Directory& directory, const DatasetEntry& dataset);
// For a call that found its dataset open when it began.
Fault closed_meanwhile();

bool is_listed(const Directory& directory, HolderId holder);
inline bool is_written_off(const Directory& directory, HolderId holder) {
  return directory.write_offs.holders().contains(holder);
}
// Whether it may have saved blocks that the catalog lacks.
inline bool may_have_forgotten_blocks_of(const Directory& directory, HolderId holder) {
  return is_written_off(directory, holder) || (directory.recovering && !is_listed(directory, holder));
}

}  // namespace dlvr
