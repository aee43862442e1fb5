#include "gateway/api/stall_meter.h"

#include <algorithm>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPeriod = 5ms, kUsualDelay = 2ms, kWatchLasts = 5s;
constexpr Duration kLongStall = 30ms, kLately = 2s;
// One stall is no starvation, however long.
constexpr Duration kLongestCounted = 125ms;
constexpr double kMemorySeconds = 0.4;

}  // namespace

Duration StallMeter::overdue(Time now) const {
  return next_look_ ? std::max(now - *next_look_ - kUsualDelay, Duration()) : Duration();
}

void StallMeter::watch() {
  asked_ = Clock::now();
  if (!next_look_) {
    next_look_ = asked_ + kPeriod;
    spawn(loop_, keep_looking());
  }
}

Duration StallMeter::lost() {
  watch();
  return lost_ + overdue(asked_);
}

bool StallMeter::has_lately_stalled() const {
  const Time now = Clock::now();
  return now < stalled_ + kLately || overdue(now) > kLongStall;
}

Async<> StallMeter::keep_looking() {
  for (Time now = Clock::now(); now < asked_ + kWatchLasts; next_look_ = now + kPeriod) {
    co_await sleep_for(next_look_.value_or(now) - now);
    now = Clock::now();
    lost_ += overdue(now);
    if (overdue(now) > kLongStall) stalled_ = now;
    const double lost_s = to_seconds(std::min(overdue(now), kLongestCounted)), all_s = lost_s + to_seconds(kPeriod);
    share_lost_ += (lost_s - share_lost_ * all_s) / kMemorySeconds;
  }
  next_look_.reset();
}

}  // namespace dlvr
