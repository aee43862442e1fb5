#pragma once

#include <optional>
#include <set>
#include <string>

#include "gateway/access/kept_file.h"
#include "gateway/access/roll_call.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// The token in this gateway's file. A cluster has one valid admin token, so of two, one replaces the other: that with
// which a gateway restarts in place of the one that its own disk has noted, or else that which was written later.
class AdminToken {
 public:
  explicit AdminToken(Node& node);

  // Before plan(). If the tokens' dates are to decide, asks the holders which are lost, since a lost one can have the
  // later date and would leave none. Throws if too few of `present` answer.
  Async<> consult_holders(Context& context, Witnesses present);
  // At the gateway's start. Records it, and revokes whichever is replaced. If the catalog remembers the gateway's last
  // run, a token that has been written since needs no holder's word (gateway/access/admin_probation.h).
  void plan(const Directory& directory, bool remembers_last_run, Txn& txn) const;
  // Once the catalog has that plan. Until then the next start must still see the change.
  void note_recorded();
  // Once the gateway has begun. Revokes the token that this one replaced here, which the catalog may have forgotten.
  Async<> revoke_former(Catalog& catalog) const;

 private:
  bool is_valid(const Directory& directory, const std::string& hash) const;
  std::set<std::string> rivals(const Directory& directory) const;
  bool replaces_last(const Directory& directory) const;
  bool do_dates_decide(const Directory& directory) const;

  const std::string gateway_, hash_;
  const int64_t written_;  // In nanoseconds since 1970, as in keys::kAdminWritten.
  KeptFile note_;
  // The hash at the last run with this data_dir that the catalog recorded, if it was another. Empty for no token.
  const std::optional<std::string> former_;
  std::optional<std::set<std::string>> lost_on_holders_;  // Once they have been consulted.
  bool has_told_of_wait_ = false;
};

}  // namespace dlvr
