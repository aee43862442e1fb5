#include "gateway/access/lease.h"

#include "gateway/access/holder_quorum.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Holders are asked after so long without a renewal. Each question costs a slow one milliseconds.
constexpr Duration kAskHoldersAfter = Lease::kTerm / 3;
constexpr Duration kRetryPause = 250ms;
constexpr Duration kTick = 50ms;
constexpr Duration kLapsedTick = 5ms;
// Enough for a renewal after a stall. A frame that was held so long can still be drawn by another gateway.
constexpr Duration kLongestHold = 500ms;
constexpr Duration kLongestCatchUp = 5s;  // By then the catalog must be out of reach.

}  // namespace

Lease::Lease(Context& context, Session& session)
    : context_(context), session_(session), grants_(context.node.endpoint()) {
  spawn(context.node.loop(), keep());
}

const char* Lease::trouble() const {
  if (session_.has_lost_catalog()) return "the catalog has been restored or founded again: restart this gateway";
  if (!has_begun()) return "this gateway has not joined the catalog yet, or has been retired";
  if (!session_.is_on_record()) return "this gateway has been given up on, and must reach the catalog again";
  return "this gateway reaches neither the catalog nor half of the holders";
}

bool Lease::is_catching_up() const {
  return context_.catalog.current_at() + kTerm < resumed_at_ && Clock::now() < resumed_at_ + kLongestCatchUp;
}

Async<> Lease::require() const {
  // Counted in turns, so that a stall of this process uses up none of the wait.
  for (int64_t turns_left = kLongestHold / kLapsedTick; !is_valid(); --turns_left) {
    if (session_.has_lost_catalog()) throw Etcd::restored();
    if (turns_left == 0 || !has_begun()) throw Fault(FaultKind::unavailable, kCutOff, trouble());
    co_await sleep_for(kLapsedTick);
  }
}

// Rounds run side by side, so that one that is held up does not delay the next.
Async<> Lease::keep() {
  while (true) {
    const bool must_ask = session_.is_on_record() && Clock::now() > renewed_at() + kAskHoldersAfter;
    if (must_ask) ask_witnesses();
    co_await sleep_for(must_ask ? kRetryPause : kTick);
  }
}

void Lease::ask_witnesses() {
  const Time began = Clock::now();
  const std::vector<Witnesses> lists = session_.possible_witnesses();
  std::set<HolderId> asked;
  for (const Witnesses& list : lists) asked.insert(list.begin(), list.end());
  wire::TradeRevocations request;
  request.set_renewing(session_.id());
  // The term on top covers the question's journey.
  request.set_newer_than_s(to_seconds(began - context_.catalog.current_at() + kTerm));
  const auto answered = [this, began, lists, vouching = std::make_shared<std::set<HolderId>>()](
                            HolderId holder, const wire::RecentRevocations& answer) {
    if (vouched_at_ >= began) return;
    for (const wire::SignedRevocation& revocation : answer.revocations()) learn(revocation);
    if (answer.complete_for_s() > to_seconds(Clock::now() - renewed_at())) vouching->insert(holder);
    if (std::ranges::all_of(lists, [&](const Witnesses& list) { return is_half_of(list, *vouching); })) {
      if (!is_valid()) resumed_at_ = Clock::now();
      vouched_at_ = began;
    }
  };
  trade_revocations(context_, asked, std::move(request), kTerm, answered);
}

void Lease::learn(const wire::SignedRevocation& signed_revocation) {
  if (learned_.contains(signed_revocation.id())) return;
  const auto revocation = grants_.open<record::Revocation>(signed_revocation.grant());
  if (!learned_.insert(revocation.id()).second) return;
  if (revocation.has_holder()) context_.node.endpoint().revoke_holder(revocation.holder());
  session_.learn(revocation);
  context_.catalog.learn(revocation);
}

}  // namespace dlvr
