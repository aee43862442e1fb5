#include "gateway/access/lease.h"

#include "gateway/access/holder_quorum.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kRetryPause = 250ms;
constexpr Duration kTick = 50ms;
constexpr Duration kLapsedTick = 5ms;
// Enough for a renewal after a stall. A frame that was held so long can still be drawn by another gateway.
constexpr Duration kLongestHold = 500ms;

}  // namespace

Lease::Lease(Context& context, Session& session)
    : context_(context), session_(session), grants_(context.node.endpoint()) {
  spawn(context.node.loop(), keep());
}

const char* Lease::trouble() const {
  if (session_.has_lost_catalog()) return "the catalog has been restored or founded again: restart this gateway";
  if (!has_begun()) return "this gateway has not joined the catalog yet, or has been retired";
  if (!session_.is_on_record()) return "this gateway has been given up on, and must reach the catalog again";
  if (context_.is_hearing_deletions()) return "this gateway is asking the holders what was deleted";
  return "this gateway reaches neither the catalog nor half of the holders";
}

LeaseState::Inputs Lease::inputs() const {
  return {BootClock::now(), context_.catalog.current_at_boot_time(), session_.is_on_record(),
          session_.last_read_on_record()};
}

Async<> Lease::require(Time due) const {
  // Counted in turns, so that a stall of this process uses up none of the wait.
  for (int64_t turns_left = kLongestHold / kLapsedTick; !is_valid(); --turns_left) {
    if (session_.has_lost_catalog()) throw Etcd::restored();
    if (context_.is_hearing_deletions()) ++turns_left;  // That has its own end.
    if (turns_left == 0 || !has_begun() || Clock::now() >= due) throw Fault(FaultKind::unavailable, kCutOff, trouble());
    co_await sleep_for(kLapsedTick);
  }
}

// Rounds run side by side, so that one that is held up does not delay the next.
Async<> Lease::keep() {
  while (true) {
    const bool must_ask = state_.must_ask_witnesses(inputs());
    if (must_ask) ask_witnesses();
    co_await sleep_for(must_ask ? kRetryPause : kTick);
  }
}

void Lease::ask_witnesses() {
  const auto round = std::make_shared<LeaseState::Round>(BootClock::now(), session_.possible_witnesses());
  Witnesses asked;
  for (const Witnesses& list : round->lists) asked.insert(list.begin(), list.end());
  wire::TradeRevocations request;
  request.set_renewing(session_.id());
  // The term on top covers the question's journey.
  request.set_newer_than_s(to_seconds(round->began - context_.catalog.current_at_boot_time() + kTerm));
  const auto answered = [this, round](HolderId holder, const wire::RecentRevocations& answer) {
    if (state_.is_over(*round)) return;
    for (const wire::SignedRevocation& revocation : answer.revocations()) learn(revocation);
    state_.note_answer(*round, holder, answer.complete_for_s(), inputs());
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
