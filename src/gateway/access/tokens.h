#pragma once

#include <optional>
#include <string>
#include <vector>

#include "gateway/access/lease.h"
#include "gateway/access/permit.h"
#include "gateway/access/revocation_copies.h"
#include "gateway/access/revocations.h"

namespace dlvr {

// Users' tokens. The catalog has only their hashes. See DataService for the calls.
class Tokens {
 public:
  Tokens(Context& context, const Lease& lease, Revocations& revocations, RevocationCopies& copies);

  Async<Permit> authenticate(std::string token, CallKind kind, FindDeadline deadline);
  Async<std::string> create(User user, Permit permit);
  Async<> revoke(std::string user, Permit permit);
  std::vector<User> users() const;

 private:
  void log_void_tokens();

  Catalog& catalog_;
  const Lease& lease_;
  Revocations& revocations_;
  std::string admin_hash_;  // Empty if this gateway has no admin token.
  RevocationCopies& copies_;
  Revision logged_voiding_ = 0;
};

}  // namespace dlvr
