#pragma once

#include <atomic>
#include <ctime>
#include <mutex>

#include "common/base/machine.h"

namespace dlvr {

// Injected slowness: holds the whole process to a fraction of one core, by sleeping in proportion to the CPU time that
// it has used. Idle time earns no credit. Thread-safe.
class Throttle {
 public:
  // `slowdown` is 0 for none. `further` may change at any time.
  Throttle(double slowdown, const std::atomic<double>& further) : slowdown_(slowdown), further_(further) {}

  // The process's CPU clock, on which exempt work takes no time.
  Duration process_cpu_time() const { return cpu_time(CLOCK_PROCESS_CPUTIME_ID) - exempt_cpu_.load(); }

  // Call it before working, after a rest. What other threads used in the meantime is paid for from that rest.
  void resume();

  // Sleeps until all the CPU time used so far has been paid for, or all but the last `leeway` of it.
  void pace(Duration leeway = {});

  bool is_always_on() const { return slowdown_ > 0; }
  // Whether it has made any thread sleep since then.
  bool has_held_since(Time time) const { return held_until_.load() > time; }

  // While one lives, its thread's CPU time is not charged. For heartbeats, which are not to be slowed.
  class Exemption {
   public:
    explicit Exemption(Throttle& throttle);
    ~Exemption();
    Exemption(const Exemption&) = delete;

   private:
    Throttle& throttle_;
    const Duration start_;
  };

 private:
  Time charge(bool rested);

  const double slowdown_;
  const std::atomic<double>& further_;
  std::mutex mutex_;
  std::atomic<Duration> exempt_cpu_{};
  Duration charged_cpu_{};
  double charged_further_ = further_;
  Time paid_until_;
  std::atomic<Time> held_until_;
};

}  // namespace dlvr
