#pragma once

#include <set>

#include "common/net/grant.h"
#include "gateway/access/lease_state.h"
#include "gateway/access/session.h"

namespace dlvr {

// The reason of the Fault that says this gateway may have missed a deletion or a revocation, and cannot find out. Hang
// up instead of answering, which sends the client to another gateway.
constexpr const char* kCutOff = "cut_off";

// A gateway's right to answer from its replica: it knows of every revocation that has been settled
// (gateway/access/revocations.h).
//
// The lease runs for kTerm from the moment of asking either the catalog, or half of its session's witnesses. Those
// count only if they have forgotten nothing since the renewal before, and the revocations that they hand over take
// effect at once.
class Lease {
 public:
  static constexpr Duration kTerm = LeaseState::kTerm;

  Lease(Context& context, Session& session);

  const Session& session() const { return session_; }
  // See Session.
  bool has_begun() const { return session_.has_begun(); }
  bool is_valid() const { return state_.is_valid(inputs()) && !context_.is_hearing_deletions(); }
  // Whether holders have just ended a lapse, and the catalog has not been read since. They tell only of revocations.
  bool is_catching_up() const { return state_.is_catching_up(inputs()); }
  // Why it is not valid, for a person.
  const char* trouble() const;

  // Waits only if it has lapsed. Throws an unavailable Fault, kCutOff or Etcd::kRestored, unless it is then
  // renewed soon.
  Async<> require(Time due = Time::max()) const;

 private:
  LeaseState::Inputs inputs() const;
  Async<> keep();
  void ask_witnesses();
  void learn(const wire::SignedRevocation& signed_revocation);

  Context& context_;
  Session& session_;
  GrantChecker grants_;
  std::set<uint64_t> learned_;
  LeaseState state_;
};

}  // namespace dlvr
