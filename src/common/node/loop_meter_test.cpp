#include "common/node/loop_meter.h"

#include <gtest/gtest.h>

#include <thread>

#include "common/base/machine.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

TEST(RecentLongest, ForgetsEachPeakInTurn) {
  RecentLongest longest;
  const Time start;
  longest.note(1ms, start);
  longest.note(9ms, start + 1s);
  longest.note(5ms, start + 10s);
  EXPECT_EQ(longest.at(start + 15s), 9ms);
  EXPECT_EQ(longest.at(start + 17s), 5ms);
  EXPECT_EQ(longest.at(start + 26s), 0ms);
}

Async<> compute_and_block(asio::io_context& loop) {
  co_await sleep_for(1ms);
  for (const Duration end = cpu_time(CLOCK_THREAD_CPUTIME_ID) + 20ms; cpu_time(CLOCK_THREAD_CPUTIME_ID) < end;) {
  }
  std::this_thread::sleep_for(200ms);
  co_await sleep_for(1ms);
  loop.stop();
}

TEST(LoopMeter, CountsComputingAsAStepAndBlockingOnlyAsDelay) {
  asio::io_context loop;
  Metrics metrics;
  LoopMeter meter(loop, metrics);
  spawn(loop, compute_and_block(loop));
  meter.run();
  const auto value = [text = metrics.text()](const std::string& name) {
    return std::stod(text.substr(text.find('\n' + name) + 1 + name.size()));
  };
  EXPECT_GE(value("dlvr_loop_longest_step_seconds"), 0.02);
  EXPECT_LT(value("dlvr_loop_longest_step_seconds"), 0.2);
  EXPECT_GE(value("dlvr_loop_longest_delay_seconds"), 0.2);
}

}  // namespace
}  // namespace dlvr
