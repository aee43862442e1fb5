#include "schedule/inlet.h"

#include <gtest/gtest.h>

#include "plan/test_fleet.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// Earlier frames expect 10 MB, and a floor takes 2 MB.
class BookedInlet : public testing::Test {
 protected:
  BookedInlet() {
    fleet.link.set_peak(10e6);
    fleet.link.pending_bytes = 10e6;
    fleet.note_arrival({1, floor.bytes}, true, kTestStart);
  }

  bool enter(FrameId frame, Duration time) { return inlet.enter(frame, floor, kTestStart + time, kTestStart); }

  const PassPlan floor{.finish = kTestStart + 100ms, .bytes = 2e6};
  FleetModel fleet;
  Inlet inlet{fleet};
};

TEST_F(BookedInlet, AFrameWaitsForRoomButNotPastItsLatestStart) {
  ASSERT_TRUE(enter(1, 1500ms));
  EXPECT_EQ(fleet.link.waiting_bytes, floor.bytes);
  EXPECT_FALSE(inlet.is_turn(1, kTestStart + 1000ms));
  EXPECT_TRUE(inlet.is_turn(1, kTestStart + 1200ms));
  fleet.link.pending_bytes = 1e6;
  EXPECT_TRUE(inlet.is_turn(1, kTestStart));
  inlet.leave(1);
  EXPECT_EQ(fleet.link.waiting_bytes, 0);
}

TEST_F(BookedInlet, NoFrameWaitsWithAShortLimitOrOnAWideLink) {
  EXPECT_FALSE(enter(1, 300ms));
  fleet.link.set_peak(100e6);
  fleet.link.pending_bytes = 100e6;
  EXPECT_FALSE(enter(2, 1500ms));
}

}  // namespace
}  // namespace dlvr
