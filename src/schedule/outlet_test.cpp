#include "schedule/outlet.h"

#include <gtest/gtest.h>

#include "plan/test_fleet.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A PNG takes 100 ms on this link.
class NarrowOutlet : public testing::Test {
 protected:
  NarrowOutlet() { fleet.link.set_peak(10.0 * Outlet::png_bytes(view)); }

  Outlet::Ticket reserve(FrameId frame, Duration due) {
    outlet.reserve({kTestStart + due, frame}, view, {});
    return {kTestStart + due, frame};
  }
  Time finish(const Outlet::Ticket& ticket) const { return outlet.latest_finish(ticket, view, {}); }
  void put(const Outlet::Ticket& ticket, bool final) {
    outlet.put(ticket, {ticket.frame, final, std::string(Outlet::png_bytes(view), 0)});
  }

  const View view{.width = 100, .height = 100};
  FleetModel fleet;
  Outlet outlet{fleet};
};

TEST_F(NarrowOutlet, FramesThatFallDueTogetherGetSlotsOneAfterAnother) {
  const auto first = reserve(1, 2000ms), second = reserve(2, 2010ms), third = reserve(3, 2020ms);
  EXPECT_NEAR(to_seconds(finish(second) - finish(first)), 0.1, 1e-3);
  EXPECT_NEAR(to_seconds(finish(third) - finish(second)), 0.1, 1e-3);

  const Time before = finish(first);
  reserve(4, 9000ms);
  EXPECT_EQ(finish(first), before);
  outlet.release(second);
  EXPECT_NEAR(to_seconds(finish(first) - before), 0.1, 1e-3);
}

TEST_F(NarrowOutlet, PngsLeaveOneAtATimeAndTheMostPressingFirst) {
  const auto sent = reserve(1, 9000ms), patient = reserve(2, 6000ms), pressing = reserve(3, 1000ms);
  put(sent, true);
  ASSERT_TRUE(outlet.take(kTestStart));
  put(patient, true);
  put(pressing, true);
  EXPECT_FALSE(outlet.take(kTestStart + 50ms));
  EXPECT_EQ(outlet.take(kTestStart + 100ms).value_or(Outlet::Png()).frame, 3);
  EXPECT_FALSE(outlet.take(kTestStart + 150ms));
  EXPECT_EQ(outlet.take(kTestStart + 200ms).value_or(Outlet::Png()).frame, 2);
}

TEST_F(NarrowOutlet, ALargePatientPngCostsOthersNothingAndGivesWayUntilItsOwnSlot) {
  const auto pressing = reserve(1, 2000ms);
  const Time alone = finish(pressing);
  const View large{.width = 400, .height = 400};
  const Outlet::Ticket patient{kTestStart + 60s, 2};
  outlet.reserve(patient, large, {});
  EXPECT_EQ(finish(pressing), alone);

  outlet.put(patient, {patient.frame, true, std::string(Outlet::png_bytes(large), 0)});
  EXPECT_FALSE(outlet.take(kTestStart + 1s));
  outlet.release(pressing);
  reserve(3, 58s);
  EXPECT_FALSE(outlet.take(kTestStart + 57s));
  EXPECT_TRUE(outlet.take(outlet.latest_finish(patient, large, {}) + 20ms));
}

TEST_F(NarrowOutlet, APngOfTheSameSizeKeepsOutOfAnEarlierFramesSlotToo) {
  const auto pressing = reserve(1, 2000ms), patient = reserve(2, 9000ms);
  for (const bool final : {false, true}) {
    put(patient, final);
    EXPECT_FALSE(outlet.take(finish(pressing) - 50ms));
  }
  EXPECT_TRUE(outlet.take(finish(pressing) - 110ms));
}

TEST_F(NarrowOutlet, AFinalPictureTakesThePlaceOfItsPreviewWhicheverIsMadeFirst) {
  for (const bool final_first : {false, true}) {
    const Time now = kTestStart + final_first * 1s;
    put(reserve(1, 2000ms), final_first);
    put(reserve(1, 2000ms), !final_first);
    EXPECT_TRUE(outlet.take(now).value_or(Outlet::Png()).final);
    EXPECT_FALSE(outlet.take(now + 500ms));
  }
}

TEST_F(NarrowOutlet, ALaggingLoopEndsDrawingSoonerUntilItHasRecovered) {
  const auto ticket = reserve(1, 2000ms);
  const Time calm = finish(ticket);
  outlet.note_tick(1s, kTestStart);
  EXPECT_FALSE(outlet.is_lagging()) << "one stall is no overload";
  for (int tick = 0; tick < 10; ++tick) outlet.note_tick(80ms, kTestStart);
  EXPECT_TRUE(outlet.is_lagging());
  EXPECT_LT(finish(ticket), calm - 160ms);
  outlet.fade(20s);
  EXPECT_FALSE(outlet.is_lagging());
  EXPECT_EQ(finish(ticket), calm);
}

}  // namespace
}  // namespace dlvr
