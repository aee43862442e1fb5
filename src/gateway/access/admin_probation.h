#pragma once

#include <map>
#include <set>
#include <string>

#include "gateway/access/lost_token_copies.h"

namespace dlvr {

// A catalog that was founded again looks like a new cluster's, and has forgotten which admin tokens were replaced. So
// a gateway takes its admin token only once that is on record as keys::kAdminCleared. For that, half of the holders
// must have said what they know to be lost: of those on record, and of those that they name themselves.
class AdminProbation {
 public:
  AdminProbation(Context& context, const Session& session, const LostTokenCopies& copies, std::string hash);

  // Returns once the token is cleared or lost. Throws an unavailable Fault, "too_few_holders", after a while.
  Async<> require_ended() const;

 private:
  bool has_ended() const;
  bool have_enough_answered() const;
  Async<> ask_for_list(HolderId holder);
  Async<> keep_trying();

  Context& context_;
  const Session& session_;
  const LostTokenCopies& copies_;
  const std::string hash_;
  std::set<HolderId> asked_, answered_;
  std::map<std::string, bool> is_draining_;  // Of each holder that they have named: whether any says so.
};

}  // namespace dlvr
