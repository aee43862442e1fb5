#include "holder/drawing/throttle.h"

#include <gtest/gtest.h>

#include <csignal>
#include <ctime>
#include <thread>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

double cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void burn(double seconds) {
  for (const double start = cpu_seconds(); cpu_seconds() < start + seconds;) continue;
}

// The share of one core that some paced work got. A busy machine can only lower it.
double share_of_a_core(Throttle& throttle, int threads = 1) {
  const Time start = Clock::now();
  throttle.resume();
  const double start_cpu_s = cpu_seconds();
  std::vector<std::jthread> workers;
  workers.reserve(threads);
  for (int n = 0; n < threads; ++n) workers.emplace_back([] { burn(0.02); });
  workers.clear();
  const double used_s = cpu_seconds() - start_cpu_s;
  throttle.pace();
  return used_s / to_seconds(Clock::now() - start);
}

// So great that 20 ms of work would be paid for with over half a minute of sleep.
constexpr double kCrushingSlowdown = 2000;

Duration time_to_pace(Throttle& throttle) {
  const Time start = Clock::now();
  throttle.pace();
  return Clock::now() - start;
}

TEST(Throttle, HoldsTheWholeProcessToItsShareOfACore) {
  const std::atomic<double> further = 1;
  Throttle throttle(10, further);
  EXPECT_LE(share_of_a_core(throttle), 0.1);
  EXPECT_LE(share_of_a_core(throttle, 3), 0.1);
}

TEST(Throttle, IdleTimeEarnsNoCredit) {
  const std::atomic<double> further = 1;
  Throttle throttle(10, further);
  throttle.resume();
  std::this_thread::sleep_for(300ms);
  EXPECT_LE(share_of_a_core(throttle), 0.1);
}

// A signal's handler keeps the sleeper from waking, as a busy machine would.
TEST(Throttle, WakingLateEarnsNoCredit) {
  const std::atomic<double> further = 1;
  Throttle throttle(20, further);
  const auto handler_before = std::signal(SIGUSR1, [](int) { sleep(1); });
  throttle.resume();
  burn(0.02);
  {
    const std::jthread other([sleeper = pthread_self()] {
      std::this_thread::sleep_for(100ms);
      pthread_kill(sleeper, SIGUSR1);
    });
    throttle.pace();
  }
  const Time start = Clock::now();
  burn(0.02);
  throttle.pace();
  EXPECT_GE(Clock::now() - start, 300ms);
  std::signal(SIGUSR1, handler_before);
}

TEST(Throttle, AFurtherSlowdownMultipliesAndAlsoSlowsAnUnslowedHolder) {
  std::atomic<double> further = 1;
  Throttle slowed(2, further), unslowed(0, further);
  slowed.resume();
  unslowed.resume();
  further = 5;
  EXPECT_LE(share_of_a_core(slowed), 0.1);
  EXPECT_LE(share_of_a_core(unslowed), 0.2);
}

TEST(Throttle, AFurtherSlowdownThatEndsLeavesNoDebt) {
  std::atomic<double> further = 1;
  Throttle throttle(2, further);
  throttle.resume();
  further = kCrushingSlowdown;
  burn(0.02);
  const std::jthread healer([&] {
    while (!throttle.has_held_since(Clock::now() + 30s)) std::this_thread::yield();
    further = 1;
  });
  EXPECT_LT(time_to_pace(throttle), 20s);
}

TEST(Throttle, ExemptWorkIsNotPaidFor) {
  std::atomic<double> further = 1;
  Throttle throttle(0, further);
  throttle.resume();
  further = kCrushingSlowdown;
  {
    const Throttle::Exemption exemption(throttle);
    burn(0.02);
  }
  EXPECT_LT(time_to_pace(throttle), 20s);
}

}  // namespace
}  // namespace dlvr
