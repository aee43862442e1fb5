#pragma once

#include <set>

#include "common/net/grant.h"
#include "gateway/cluster/context.h"

namespace dlvr {

// The reason of the Fault that says this gateway may have missed a deletion or a revocation, and cannot find out. Hang
// up instead of answering, which sends the client to another gateway.
constexpr const char* kCutOff = "cut_off";

// A gateway's right to answer from its replica: it knows of every revocation that has been settled
// (gateway/access/revocations.h).
//
// The lease runs for kTerm from the moment of asking either the catalog, or half of the holders. Holders count only if
// they have forgotten nothing since the renewal before, and the revocations that they hand over take effect at once.
class Lease {
 public:
  static constexpr Duration kTerm = std::chrono::seconds(3);
  static constexpr const char* kLapsedMessage = "this gateway reaches neither the catalog nor half of the holders";

  explicit Lease(Context& context);

  // Whether other gateways know of this one, and so wait for it to hear of a revocation. Retirement ends that.
  bool has_begun() const;
  bool is_valid() const { return has_begun() && Clock::now() < renewed_at() + kTerm; }

  // Waits only if it has lapsed. Throws an unavailable Fault, kCutOff, unless it is then renewed soon.
  Async<> require() const;

 private:
  Time renewed_at() const { return std::max(context_.catalog.current_at(), vouched_at_); }
  Async<> register_gateway();
  Async<> keep();
  Async<> ask_holders();
  void learn(const wire::SignedRevocation& signed_revocation);

  Context& context_;
  GrantChecker grants_;
  std::set<uint64_t> learned_;
  Time vouched_at_;
  Time retired_at_;  // When a holder said so. Only the catalog can tell whether that was before this process began.
};

}  // namespace dlvr
