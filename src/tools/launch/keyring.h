#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/net/authority.h"

namespace dlvr {

// A cluster's two certificate authorities. The catalog has its own, so that a holder's keys mean nothing to etcd.
// For its terms, see common/node/catalog_terms.h.
class Keyring {
 public:
  // Throws a conflict Fault if the folder has authorities already. The catalog's has no terms yet.
  static Keyring create(const std::filesystem::path& dir);
  explicit Keyring(std::filesystem::path dir);

  // Empty up to release 0.3.0.
  std::string catalog_terms() const { return comment_in(catalog_.certificate); }
  // No keys that were issued before work together with later ones.
  void replace_catalog_authority(const std::string& terms);

  // Writes what a party of this role needs, and nothing more, into `keys_dir`. `hosts` are its names or IP addresses.
  void issue(const Identity& identity, const std::vector<std::string>& hosts,
             const std::filesystem::path& keys_dir) const;

  // Whether what issue() wrote there is of a catalog authority that has been replaced.
  bool has_replaced(const std::filesystem::path& keys_dir) const;
  // When it expires, in seconds since 1970.
  static int64_t expiry_of(const std::filesystem::path& keys_dir);

  // The SHA-256 of each authority's certificate that the site has had, one a line.
  std::string authority_hashes() const;

 private:
  std::string former_hashes() const;

  std::filesystem::path dir_;
  Authority cluster_, catalog_;
};

}  // namespace dlvr
