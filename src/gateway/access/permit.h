#pragma once

#include <string>

#include "catalog/records/catalog.h"

namespace dlvr {

// What a token lets a call do. A call checks it again after each wait that its caller can prolong, and before each
// change, so that revoking the token ends what it had begun.
class Permit {
 public:
  // The cluster's own token, which cannot be revoked.
  static Permit of_cluster() { return {{"", Rights::admin}, "", nullptr}; }

  Permit() = default;
  Permit(User user, std::string token_hash, const Catalog* catalog)
      : user_(std::move(user)), token_hash_(std::move(token_hash)), catalog_(catalog) {}

  const User& user() const { return user_; }
  // Empty for the cluster's own token.
  const std::string& token_hash() const { return token_hash_; }

  // As far as this gateway knows.
  bool is_revoked() const { return catalog_ != nullptr && !catalog_->directory().users.contains(token_hash_); }
  static Fault revoked() { return {FaultKind::unauthenticated, "bad_token", "this token has been revoked"}; }
  void require() const {
    if (is_revoked()) throw revoked();
  }

 private:
  User user_;
  std::string token_hash_;
  const Catalog* catalog_ = nullptr;
};

}  // namespace dlvr
