#pragma once

#include "gateway/cluster/context.h"

namespace dlvr {

// Which catalog this gateway last saw, how far that had got, and its holders and deletions, on its own disk. Members
// with old disks can take the catalog back in time without knowing it. See journal/bugs/absent-member-is-outvoted.md.
class CatalogMemory {
 public:
  explicit CatalogMemory(Context& context);

  // Before the gateway serves. Marks a catalog that was restored, founded again or has gone back in time. Throws if the
  // catalog is down.
  Async<> remind(ClusterId catalog);

 private:
  bool has_run_on_another(ClusterId catalog) const;
  bool has_gone_back(ClusterId catalog) const;
  bool has_begun_anew(const Directory& directory) const;
  void plan_marks(ClusterId catalog, const Directory& directory, Txn& txn) const;
  bool plan_holders(const Directory& directory, Txn& txn) const;
  bool plan_deletions(const Directory& directory, Txn& txn) const;
  void exit_if_foreign(const Directory& directory) const;
  void forget_if_sound();
  Async<> keep_noting(ClusterId catalog);
  Async<> await_noted();

  Context& context_;
  const std::filesystem::path file_;
  const uint64_t authority_;
  const record::SeenRevision seen_;  // By an earlier run.
  Revision first_revision_ = 0;      // That this run has read.
  bool has_reminded_ = false;
  Revision noted_edition_ = -1;
  std::optional<Time> writing_since_;  // Until a write succeeds.
  Signal edited_, written_;
};

}  // namespace dlvr
