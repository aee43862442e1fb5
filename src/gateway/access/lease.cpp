#include "gateway/access/lease.h"

#include "catalog/records/keys.h"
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

}  // namespace

Lease::Lease(Context& context) : context_(context), grants_(context.node.endpoint()) {
  spawn(context.node.loop(), register_gateway());
  spawn(context.node.loop(), keep());
}

bool Lease::has_begun() const {
  const Catalog& catalog = context_.catalog;
  return catalog.directory().gateway_urls.contains(context_.node.config().name) && catalog.current_at() >= retired_at_;
}

Async<> Lease::require() const {
  // Counted in turns, so that a stall of this process uses up none of the wait.
  for (int64_t turns_left = kLongestHold / kLapsedTick; !is_valid(); --turns_left) {
    if (turns_left == 0 || !has_begun()) throw Fault(FaultKind::unavailable, kCutOff, kLapsedMessage);
    co_await sleep_for(kLapsedTick);
  }
}

Async<> Lease::register_gateway() {
  const NodeConfig& config = context_.node.config();
  const std::function plan = [&](const Directory& directory, Txn& txn) {
    const auto known = directory.gateway_urls.find(config.name);
    if (known != directory.gateway_urls.end() && known->second == config.gateway.url) return;
    txn.puts.push_back({keys::kGateways + config.name, config.gateway.url});
  };
  while (true) {
    try {
      co_await context_.catalog.edit(plan);
      co_return;
    } catch (const Fault&) {  // NOLINT(bugprone-empty-catch): the catalog logs its own outages.
    }
    co_await sleep_for(kRetryPause);
  }
}

// Rounds run side by side, so that one that is held up does not delay the next.
Async<> Lease::keep() {
  while (true) {
    const bool must_ask = has_begun() && Clock::now() > renewed_at() + kAskHoldersAfter;
    if (must_ask) spawn(context_.node.loop(), ask_holders());
    co_await sleep_for(must_ask ? kRetryPause : kTick);
  }
}

Async<> Lease::ask_holders() {
  const Time began = Clock::now();
  wire::TradeRevocations request;
  // The term on top covers the question's journey.
  request.set_newer_than_s(to_seconds(began - context_.catalog.current_at() + kTerm));
  const std::function counts = [this](const wire::RecentRevocations& answer) {
    for (const wire::SignedRevocation& revocation : answer.revocations()) learn(revocation);
    return answer.complete_for_s() > to_seconds(Clock::now() - renewed_at());
  };
  const bool vouched = co_await ask_holder_quorum(context_, std::move(request), Quorum::half, kTerm, counts);
  if (vouched) vouched_at_ = std::max(vouched_at_, began);
}

void Lease::learn(const wire::SignedRevocation& signed_revocation) {
  if (learned_.contains(signed_revocation.id())) return;
  const auto revocation = grants_.open<record::Revocation>(signed_revocation.grant());
  if (!learned_.insert(revocation.id()).second) return;
  if (revocation.has_holder()) context_.node.endpoint().revoke(revocation.holder());
  if (revocation.gateway() == context_.node.config().name) retired_at_ = Clock::now();
  context_.catalog.learn(revocation);
}

}  // namespace dlvr
