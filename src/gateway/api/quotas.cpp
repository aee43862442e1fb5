#include "gateway/api/quotas.h"

#include <fmt/core.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

Tally take_one(const std::string& user, size_t& open, size_t most, const std::string& what) {
  if (!user.empty() && open >= most) {
    throw Fault(FaultKind::over_limit, "too_many_" + what,
                fmt::format("a user may have {} {} open on a gateway at once", most, what));
  }
  return Tally(open);
}

Fault too_many(const std::string& what, double per_s) {
  return {FaultKind::over_limit, "too_many_" + what,
          fmt::format("a user may ask a gateway for {} {} a second", per_s, what)};
}

void pay(Time& paid_until, double amount, const std::string& what, double per_s, Time now) {
  const Time next = std::max(paid_until, now) + from_seconds(amount / per_s);
  if (next > now + from_seconds(kBurstS)) throw too_many(what, per_s);
  paid_until = next;
}

}  // namespace

Tally Quotas::open_connection(const std::string& user) {
  return take_one(user, by_user_[user].connections, kMaxUserConnections, "connections");
}

Tally Quotas::open_stream(const std::string& user) {
  return take_one(user, by_user_[user].streams, kMaxUserStreams, "streams");
}

Tally Quotas::hold_unread(const std::string& user, size_t bytes) {
  size_t& own = by_user_[user].unread_bytes;
  if (own > 0 && own + bytes > kLeastUserUnreadBytes) {
    size_t all = bytes;
    for (const auto& [other, use] : by_user_) all += use.unread_bytes;
    if (all + own + bytes > kMaxUnreadBytes) {
      throw Fault(FaultKind::over_limit, "too_many_unread_bytes",
                  fmt::format("{} MiB of your answers wait in this gateway: read those first", own >> 20));
    }
  }
  return Tally(own, bytes);
}

void Quotas::count_frame(const std::string& user, Time now) {
  if (!user.empty()) pay(by_user_[user].frames_paid_until, 1, "frames", kUserFramesPerS, now);
}

void Quotas::count_filler(const std::string& user, size_t bytes, Time now) {
  if (!user.empty()) pay(by_user_[user].filler_paid_until, bytes, "bytes", kUserFillerBytesPerS, now);
}

Quotas::Charge Quotas::count_call(const std::string& user, size_t bytes, Time now) {
  if (user.empty()) return {};
  Use& use = by_user_[user];
  use.calls_paid_until = std::max(use.calls_paid_until, now) + from_seconds(1 / kUserCallsPerS);
  const Time calls_allowed_at = use.calls_paid_until - from_seconds(kBurstS);
  const Time bytes_allowed_at = use.bytes_paid_until - from_seconds(kBytesBurstS);
  count_bytes(user, bytes, now);
  Charge charge{.read_on_at = std::max(calls_allowed_at, bytes_allowed_at) - from_seconds(kOverdraftS)};
  if (bytes_allowed_at > now) charge.refusal = too_many("bytes", kUserBytesPerS);
  if (calls_allowed_at > now) charge.refusal = too_many("calls", kUserCallsPerS);
  return charge;
}

void Quotas::count_bytes(const std::string& user, size_t bytes, Time now) {
  if (user.empty()) return;
  Time& paid_until = by_user_[user].bytes_paid_until;
  paid_until = std::max(paid_until, now) + from_seconds(static_cast<double>(bytes) / kUserBytesPerS);
}

}  // namespace dlvr
