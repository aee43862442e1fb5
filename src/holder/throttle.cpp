#include "holder/throttle.h"

#include <algorithm>
#include <ctime>
#include <thread>

namespace dlvr {
namespace {

Duration process_cpu_time() {
  timespec used{};
  clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

}  // namespace

Time Throttle::charge(bool rested) {
  const double further = further_;
  const std::scoped_lock lock(mutex_);
  const Duration used = process_cpu_time() - charged_cpu_;
  charged_cpu_ += used;
  const Time now = Clock::now();
  if (slowdown_ == 0 && further == 1) return paid_until_ = now;
  paid_until_ += from_seconds(to_seconds(used) * std::max(slowdown_, 1.0) * further);
  if (rested) paid_until_ = std::max(paid_until_, now);
  return paid_until_;
}

void Throttle::resume() { charge(true); }

void Throttle::pace() { std::this_thread::sleep_until(charge(false)); }

}  // namespace dlvr
