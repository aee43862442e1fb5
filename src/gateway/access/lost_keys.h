#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "gateway/access/kept_file.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// The tokens and holders that this gateway knows to be revoked. It keeps them on its own disk, since a catalog that is
// restored or founded again has forgotten them.
class LostKeys {
 public:
  explicit LostKeys(Context& context);

  // Revokes again whichever of them the catalog would let in. Throws if the catalog is down.
  Async<> revoke_again();

  // Their hashes.
  std::vector<std::string> tokens() const;

  // Returns once all that the replica shows is on the disk, or the disk has failed or dawdles.
  Async<> saved() { return file_.saved(); }

 private:
  using Entry = std::pair<std::string, std::string>;  // A kind, and a hash or a name.

  void read(const std::filesystem::path& file);
  void follow_directory();
  void plan_revoking_again(const Directory& directory, Txn& txn) const;

  Context& context_;
  KeptFile file_;
  std::set<Entry> entries_;
  size_t written_entries_ = 0;
};

}  // namespace dlvr
