#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gateway/access/lease.h"
#include "gateway/access/lost_token_copies.h"
#include "gateway/access/permit.h"
#include "gateway/access/revocations.h"

namespace dlvr {

// Users' tokens. The catalog has only their hashes. See Keeper for the calls.
class Tokens {
 public:
  Tokens(Context& context, const Lease& lease, Revocations& revocations);

  Async<Permit> authenticate(std::string token);
  Async<std::string> create(User user, Permit permit);
  Async<> revoke(std::string user, Permit permit);
  Async<std::vector<User>> users();

 private:
  Catalog& catalog_;
  const Lease& lease_;
  Revocations& revocations_;
  LostTokenCopies copies_;
  std::string admin_hash_;  // Empty if this gateway has no admin token.
};

}  // namespace dlvr
