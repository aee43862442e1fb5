#pragma once

#include <string>
#include <vector>

#include "common/net/credentials.h"

namespace dlvr {

// A certificate authority, as PEM text.
struct Authority {
  static Authority create(const std::string& name, const std::string& comment = "");

  // Makes a fresh key and its certificate. `hosts` (names or IP addresses) matter only to etcd and HTTPS clients:
  // our own connections check the peer's Identity instead. It lasts under 825 days, and no longer than the authority.
  Credentials issue(const Identity& identity, const std::vector<std::string>& hosts = {}) const;

  std::string certificate;
  std::string key;
};

// What the authority with this certificate was created with.
std::string comment_in(const std::string& pem);

}  // namespace dlvr
