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

  Async<Permit> authenticate(std::string token, CallKind kind);
  Async<std::string> create(User user, Permit permit);
  Async<> revoke(std::string user, Permit permit);
  Async<std::vector<User>> users();
  // See LostTokenCopies::spread.
  Async<> spread_lost_keys() { return copies_.spread(); }

 private:
  Catalog& catalog_;
  const Lease& lease_;
  Revocations& revocations_;
  std::string admin_hash_;  // Empty if this gateway has no admin token.
  LostTokenCopies copies_;
};

}  // namespace dlvr
