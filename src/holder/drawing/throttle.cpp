#include "holder/drawing/throttle.h"

#include <algorithm>
#include <ctime>
#include <thread>
#include <utility>

namespace dlvr {
namespace {

// It makes up for waking so much too late, and no more. A holder that had waited long for a core would otherwise run at
// full speed afterwards, and measure that.
constexpr Duration kLongestOversleep = std::chrono::microseconds(500);
// Before it looks whether a further slowdown has ended.
constexpr Duration kLongestSleep = std::chrono::milliseconds(100);

}  // namespace

// What is still owed when the further slowdown changes is paid at the new rate.
Time Throttle::charge(bool rested) {
  const std::scoped_lock lock(mutex_);
  const Duration used = std::max(process_cpu_time() - charged_cpu_, Duration::zero());
  charged_cpu_ += used;
  const Time now = Clock::now();
  const double further = further_, before = std::exchange(charged_further_, further);
  if (slowdown_ == 0 && further == 1) return paid_until_ = now;
  if (further != before && paid_until_ > now)
    paid_until_ = now + from_seconds(to_seconds(paid_until_ - now) * further / before);
  paid_until_ += from_seconds(to_seconds(used) * std::max(slowdown_, 1.0) * further);
  paid_until_ = std::max(paid_until_, rested ? now : now - kLongestOversleep);
  held_until_ = paid_until_;
  return paid_until_;
}

Throttle::Exemption::Exemption(Throttle& throttle) : throttle_(throttle), start_(cpu_time(CLOCK_THREAD_CPUTIME_ID)) {}

Throttle::Exemption::~Exemption() {
  const Duration used = cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_;
  const std::scoped_lock lock(throttle_.mutex_);
  // What another thread has already paid for is not given back, or its next work would be free.
  const Duration unpaid = std::max(throttle_.process_cpu_time() - throttle_.charged_cpu_, Duration::zero());
  throttle_.exempt_cpu_ = throttle_.exempt_cpu_.load() + std::min(used, unpaid);
}

void Throttle::resume() { charge(true); }

void Throttle::pace(Duration leeway) {
  const double further = further_;
  for (const Time until = charge(false) - leeway; Clock::now() < until;) {
    std::this_thread::sleep_until(further > 1 ? std::min(until, Clock::now() + kLongestSleep) : until);
    if (further_ != further) return pace(leeway);
  }
  const std::scoped_lock lock(mutex_);
  paid_until_ = std::max(paid_until_, Clock::now() - kLongestOversleep);
}

}  // namespace dlvr
