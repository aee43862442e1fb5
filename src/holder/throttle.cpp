#include "holder/throttle.h"

#include <algorithm>
#include <ctime>
#include <thread>

namespace dlvr {

Duration cpu_time(clockid_t clock) {
  timespec used{};
  clock_gettime(clock, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

Time Throttle::charge(bool rested) {
  const std::scoped_lock lock(mutex_);
  const Duration used = std::max(cpu_time(CLOCK_PROCESS_CPUTIME_ID) - charged_cpu_, Duration::zero());
  charged_cpu_ += used;
  const Time now = Clock::now();
  if (!is_on()) return paid_until_ = now;
  paid_until_ += from_seconds(to_seconds(used) * factor());
  if (rested) paid_until_ = std::max(paid_until_, now);
  return paid_until_;
}

Throttle::Exemption::Exemption(Throttle& throttle) : throttle_(throttle), start_(cpu_time(CLOCK_THREAD_CPUTIME_ID)) {}

Throttle::Exemption::~Exemption() {
  const Duration used = cpu_time(CLOCK_THREAD_CPUTIME_ID) - start_;
  const std::scoped_lock lock(throttle_.mutex_);
  throttle_.charged_cpu_ += used;
}

void Throttle::resume() { charge(true); }

void Throttle::pace(Duration leeway) { std::this_thread::sleep_until(charge(false) - leeway); }

}  // namespace dlvr
