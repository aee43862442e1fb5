#pragma once

#include <optional>
#include <string>
#include <vector>

#include "keeper/lease.h"
#include "keeper/recalls.h"

namespace dlvr {

// Users' tokens. The catalog has only their hashes. See Keeper for the calls.
class Tokens {
 public:
  Tokens(Context& context, const Lease& lease, Recalls& recalls);

  Async<std::optional<User>> user_of(std::string token) const;
  Async<User> authenticate(std::string token);
  Async<std::string> create(User user);
  Async<> revoke(std::string user);
  Async<std::vector<User>> users();

 private:
  Catalog& catalog_;
  const Lease& lease_;
  Recalls& recalls_;
  std::string admin_hash_;  // Empty if this gateway has no admin token.
};

}  // namespace dlvr
