#pragma once

#include <map>
#include <optional>

#include "gateway/access/kept_file.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// What this gateway last saw of the catalog, on its own disk: how far it had got, and the tokens, which no
// recovery from the holders brings back. Members with old disks can take the catalog back in time without knowing it.
// See journal/bugs/absent-member-is-outvoted.md.
class CatalogMemory {
 public:
  explicit CatalogMemory(Context& context);

  // Before the gateway serves. Marks a catalog that was restored, founded again or has gone back in time as
  // keys::kLost. The last is given its tokens again. Throws if the catalog is down.
  Async<> remind(ClusterId catalog);

  // Whether the run before this one followed another catalog.
  bool has_run_on_another(ClusterId catalog) const;
  // Whether it saw this one further on.
  bool has_gone_back(ClusterId catalog) const;

  bool has_reminded() const { return catalog_.has_value(); }

  // These two only once it has. The first gives all that it remembers. The second records again what the catalog lacks
  // of another gateway's memory of it, or else owes it, and throws if the catalog is down.
  record::SeenRecords records() const;
  Async<> learn(record::SeenRecords other);

  // Makes sure that no forgotten token of this user's is recorded again, whoever remembers it.
  Async<> revoke_forgotten(std::string user);

  // See KeptFile::saved.
  Async<> saved() { return records_file_.saved(); }

 private:
  void plan_marks(ClusterId catalog, const Directory& directory, Txn& txn) const;
  std::vector<record::SeenRecords::Token> forgotten_tokens() const;
  Async<> record_tokens_again();
  Async<> keep_recording_tokens();
  void owe_tokens_of(const record::SeenRecords& records);
  void follow_directory();
  Async<> follow_revision();

  Context& context_;
  KeptFile records_file_, revision_file_;
  const record::SeenRecords seen_;  // By an earlier run.
  const record::SeenRevision seen_revision_;
  Revision first_revision_ = 0;                             // That this run has read.
  std::map<std::string, record::SeenRecords::Token> owed_;  // By hash. The catalog may have forgotten them.
  std::optional<ClusterId> catalog_;                        // Once it has been reminded.
};

}  // namespace dlvr
