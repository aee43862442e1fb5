#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/net/authority.h"

namespace dlvr {

// A cluster's two certificate authorities. The catalog has its own, so that a holder's keys mean nothing to etcd.
class Keyring {
 public:
  // Throws a conflict Fault if the folder has authorities already.
  static Keyring create(const std::filesystem::path& dir);
  static Keyring open(const std::filesystem::path& dir);

  // Writes what a party of this role needs, and nothing more, into `keys_dir`. `hosts` are its names or IP addresses.
  void issue(const Identity& identity, const std::vector<std::string>& hosts,
             const std::filesystem::path& keys_dir) const;

  // When what issue() wrote there expires, in seconds since 1970.
  static int64_t expiry_of(const std::filesystem::path& keys_dir);

 private:
  Authority cluster_, catalog_;
};

}  // namespace dlvr
