#pragma once

#include <optional>

#include "gateway/access/kept_file.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// What this gateway last saw of the catalog, on its own disk: how far it had got, and the tokens and drains, which no
// recovery from the holders brings back. Members with old disks can take the catalog back in time without knowing it.
// See journal/bugs/absent-member-is-outvoted.md.
class CatalogMemory {
 public:
  explicit CatalogMemory(Context& context);

  // Before the gateway serves. Marks a catalog that was restored, founded again or has gone back in time as
  // keys::kForgetful. The first and last are given their drains again, and the last its tokens. Throws if the catalog
  // is down.
  Async<> remind(ClusterId catalog);

  // Whether the run before this one followed another catalog.
  bool has_run_on_another(ClusterId catalog) const;
  // Whether it saw this one further on.
  bool has_gone_back(ClusterId catalog) const;

  // Records as lost any token of this user's that is yet to be recorded again.
  Async<> revoke_forgotten(std::string user);

  // See KeptFile::saved.
  Async<> saved() { return records_file_.saved(); }

 private:
  void plan_marks(ClusterId catalog, const Directory& directory, Txn& txn) const;
  std::vector<record::SeenRecords::Token> forgotten_tokens() const;
  Async<> record_tokens_again();
  Async<> keep_recording_tokens();
  void plan_drains(bool is_same_catalog, const Directory& directory, Txn& txn) const;
  void follow_directory();
  Async<> follow_revision();

  Context& context_;
  KeptFile records_file_, revision_file_;
  const record::SeenRecords seen_;  // By an earlier run.
  const record::SeenRevision seen_revision_;
  Revision first_revision_ = 0;       // That this run has read.
  bool owes_tokens_ = false;          // Those of `seen_` that the catalog lacks are yet to be recorded again.
  std::optional<ClusterId> catalog_;  // Once it has been reminded.
};

}  // namespace dlvr
