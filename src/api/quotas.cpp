#include "api/quotas.h"

#include <fmt/core.h>

#include "base/fault.h"

namespace dlvr {
namespace {

Tally take_one(const std::string& user, size_t& open, size_t most, const std::string& what) {
  if (!user.empty() && open >= most) {
    throw Fault(FaultKind::over_limit, "too_many_" + what,
                fmt::format("a user may have {} {} open on a gateway at once", most, what));
  }
  return Tally(open);
}

void pay(const std::string& user, Time& paid_until, Time now, double per_s, const std::string& what) {
  if (user.empty()) return;
  const Time next = std::max(paid_until, now) + from_seconds(1 / per_s);
  if (next > now + from_seconds(kBurstS)) {
    throw Fault(FaultKind::over_limit, "too_many_" + what,
                fmt::format("a user may ask a gateway for {} {} a second", per_s, what));
  }
  paid_until = next;
}

}  // namespace

Tally Quotas::open_connection(const std::string& user) {
  return take_one(user, by_user_[user].connections, kMaxUserConnections, "connections");
}

Tally Quotas::open_stream(const std::string& user) {
  return take_one(user, by_user_[user].streams, kMaxUserStreams, "streams");
}

Tally Quotas::open_stranger(const std::string& address) {
  if (strangers_.size() > 2 * size_t{kMaxConnections}) {
    std::erase_if(strangers_, [](const auto& entry) { return entry.second == 0; });
  }
  size_t& open = strangers_[address];
  if (open >= kMaxStrangers) {
    throw Fault(FaultKind::over_limit, "too_many_connections", address + " has too many connections without a token");
  }
  return Tally(open);
}

void Quotas::count_call(const std::string& user, Time now) {
  pay(user, by_user_[user].calls_paid_until, now, kUserCallsPerS, "calls");
}

void Quotas::count_frame(const std::string& user, Time now) {
  pay(user, by_user_[user].frames_paid_until, now, kUserFramesPerS, "frames");
}

}  // namespace dlvr
