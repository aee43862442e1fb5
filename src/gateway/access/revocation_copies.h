#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/net/grant.h"
#include "common/protocol/lost_tokens.h"
#include "gateway/access/session.h"

namespace dlvr {

// Gives every holder a copy of the catalog's revoked tokens and holders, which ends their grants. Revocations are
// final, so copies merge by union. One that a holder has and the catalog lacks shows that the catalog has gone back: a
// holder is then revoked or drained again, and for a token, all users' tokens are void. The admin token is also revoked
// again.
class RevocationCopies {
 public:
  RevocationCopies(Context& context, const Session& session);

  // Whether a holder has said so, of a token that was in force.
  bool is_lost(const std::string& hash) const { return reported_tokens_.contains(hash); }

  // While the catalog may have gone back, waits a little for the answers of enough holders: see keepers.h. One whose
  // folder has gaps counts only once all have answered.
  // Throws an unavailable Fault with this reason if they do not come.
  Async<> require_heard(const char* reason, Time due, bool three_will_do = false);

  // Returns once the live holders have all that the replica shows, or have had a moment for it.
  Async<> spread();
  // The same, and then require_kept_by_most().
  Async<> spread_to_most();
  // Whether most holders in use, in three groups, have synced all of that. It then outlasts the catalog.
  bool are_kept() const;

 private:
  // A holder can only go down this list.
  enum class Leaver { draining_again, drained, distrusted };
  struct Copy {
    std::string token_hash;                 // Either this,
    std::string holder, signed_revocation;  // or these.
    Leaver leaver = Leaver::distrusted;
  };
  // How far a connection has got in `in_order_`.
  struct Told {
    ConnectionPtr connection;
    size_t tokens_had = 0, sent = 0, kept = 0;
    int open_calls = 0;
  };

  void follow_directory();
  bool has_heard_enough() const;
  void learn_of_holder(const std::string& signed_revocation);
  Async<> keep_told(HolderId holder, ConnectionPtr connection);
  Async<> ask(HolderId holder, Told& told);
  Async<> tell(std::shared_ptr<Told> told, size_t begin, size_t end);
  bool is_in_force(const std::string& hash) const;
  bool has_catalog_forgotten_token() const;
  Async<> keep_correcting_catalog();

  Context& context_;
  const Session& session_;
  std::set<std::string> tokens_;
  std::map<std::string, Leaver> holders_;
  std::vector<Copy> in_order_;  // The same, as they became known.
  uint64_t digest_ = 0;
  Time grew_at_;
  GrantChecker grants_;
  std::map<HolderId, std::shared_ptr<Told>> told_;
  std::set<HolderId> heard_, with_gaps_;  // The second have answered too, but may have lost what they were told.
  bool had_heard_enough_ = false;         // For good, since a recovery puts absent holders on record.
  std::set<std::string> reported_tokens_;
  std::set<std::pair<std::string, bool>> reported_holders_;  // Each with whether it was only drained.
  Signal grew_, answered_;
};

}  // namespace dlvr
