#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/net/grant.h"
#include "common/protocol/lost_tokens.h"
#include "gateway/access/permit.h"
#include "gateway/access/session.h"

namespace dlvr {

// Gives every holder a copy of the catalog's lost tokens and revoked holders, and revokes again those that a holder has
// and the catalog would let in. So after a restore, even a gateway that has been down since a revocation knows of it.
class LostTokenCopies {
 public:
  LostTokenCopies(Context& context, const Session& session);

  // Whether a holder has said so, of a token that the catalog had.
  bool is_lost(const std::string& hash) const { return reported_.contains(hash); }

  // Waits only just after a restore, until half of the holders have answered. Throws an unavailable Fault, kCutOff, if
  // they do not.
  Async<> require_heard();
  // The same, but three holders do if all others are down, and the Fault is "too_few_holders".
  Async<> require_heard_for_loading();

  // Returns once the live holders have all that the replica shows, or have had a moment for it.
  Async<> spread();

 private:
  struct Told {
    size_t tokens = 0, holders = 0;  // How many of `in_order_`, and of `signed_holders_`.
  };

  void follow_directory();
  bool may_have_missed_some() const;
  bool has_heard_all_that_are_up() const;
  Async<bool> await_answers(std::function<bool()> are_enough);
  bool has_all(const Told& told) const;
  void learn_of_holder(const std::string& signed_revocation);
  Async<> keep_told(HolderId holder, ConnectionPtr connection);
  Async<std::set<std::string>> ask(HolderId holder, ConnectionPtr connection);
  void plan_revoking_again(const Directory& directory, Txn& txn) const;
  Async<> keep_revoking_again();

  Context& context_;
  const Session& session_;
  std::set<std::string> known_;
  std::vector<std::string> in_order_;  // The same, as they became known.
  uint64_t digest_ = 0;
  Time grew_at_;
  std::map<std::string, std::string> signed_holders_;  // Their revocations, by name.
  GrantChecker grants_;
  std::map<HolderId, Told> told_;
  std::set<HolderId> heard_;
  bool has_heard_for_loading_ = false;  // For good, since a recovery puts absent holders on record.
  std::set<std::string> reported_, reported_holders_;
  Signal grew_, answered_;
};

}  // namespace dlvr
