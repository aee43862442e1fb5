#include "gateway/schedule/held_orders.h"

#include <gtest/gtest.h>

#include "gateway/plan/test_fleet.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr double kBytesPerSecond = 10e6;
constexpr Duration kLead = 50ms;

class Holding : public testing::Test {
 protected:
  Holding() { link.set_peak(kBytesPerSecond); }

  // A hundred pieces that are all expected at once, and together take so long on the link. Gives those that go at once.
  size_t order(double link_seconds, Duration time_left = 10s) {
    std::vector<HeldOrders::Held> all(100, {.sharing = {.shares = {{}}, .finish = kTestStart + kLead}});
    for (HeldOrders::Held& one : all) one.bytes = link_seconds * kBytesPerSecond / 100;
    return held->sort_out(std::move(all), end = kTestStart + time_left, kTestStart).size();
  }

  int take_all(double bytes_out, Duration after) {
    int taken = 0;
    while (held->take(bytes_out, end, kTestStart + after)) ++taken;
    return taken;
  }

  LinkModel link;
  std::optional<HeldOrders> held{std::in_place, link, Priority::normal};
  Time end;
};

TEST_F(Holding, APassThatTheLinkCanCarryIsOrderedAtOnce) { EXPECT_EQ(order(0.09), 100); }

TEST_F(Holding, AnswersAreSpreadAtThePaceOfTheLink) {
  EXPECT_NEAR(order(2), 6, 1);
  EXPECT_NEAR(take_all(kBytesPerSecond, 1s), 50, 1);
  EXPECT_NEAR(take_all(kBytesPerSecond, 2s), 44, 1);
}

TEST_F(Holding, ALinkThatWouldRunDryGetsMoreBeforeItsTime) {
  order(2);
  EXPECT_FALSE(held->take(kBytesPerSecond, end, kTestStart));
  EXPECT_TRUE(held->take(0, end, kTestStart));
}

TEST_F(Holding, AllIsOrderedInTimeThoughTheEndMovesCloser) {
  const size_t at_once = order(2);
  end = kTestStart + 1s;
  EXPECT_EQ(at_once + take_all(kBytesPerSecond, 1s - 2 * kLead), 100);
}

TEST_F(Holding, OtherFramesCountOnWhatIsHeldUntilItsPassEnds) {
  order(2);
  EXPECT_NEAR(link.backlog_s(Priority::normal, kTestStart), 1.9, 0.1);
  held.reset();
  EXPECT_NEAR(link.backlog_s(Priority::normal, kTestStart), 0, 1e-6);
}

}  // namespace
}  // namespace dlvr
