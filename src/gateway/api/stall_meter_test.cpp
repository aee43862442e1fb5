#include "gateway/api/stall_meter.h"

#include <gtest/gtest.h>

#include <thread>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

TEST(StallMeter, AStallCountsBeforeTheLoopHasComeRoundAndAfterwards) {
  asio::io_context loop;
  StallMeter stalls(loop);
  EXPECT_FALSE(stalls.has_lately_stalled());
  const Duration before = stalls.lost();
  loop.run_for(10ms);
  std::this_thread::sleep_for(100ms);
  EXPECT_TRUE(stalls.spoils(before, 200ms));
  EXPECT_TRUE(stalls.has_lately_stalled());
  loop.run_for(10ms);
  EXPECT_GE(stalls.lost() - before, 90ms);
  EXPECT_FALSE(stalls.spoils(before, 1h));
}

}  // namespace
}  // namespace dlvr
