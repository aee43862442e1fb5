#include "gateway/frames/order_pacer.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class OrderPacerTest : public testing::Test {
 protected:
  void add(HolderId holder, Duration on_link, int number) {
    ASSERT_TRUE(pacer.holds(holder, on_link));
    pacer.add(holder, on_link, [this, number] { sent.push_back(number); });
  }
  void run_for(Duration time) {
    for (const Time end = now + time; now < end; now += 5ms) pacer.release(pngs_sent_by, now);
  }

  OrderPacer pacer;
  std::vector<int> sent;
  Time now = Time() + 1h, pngs_sent_by;
};

TEST_F(OrderPacerTest, LargeOrdersLeaveMostOfTheLinkToAPngAndTakeAllOfItAfterwards) {
  for (int holder = 0; holder < 18; ++holder) add(holder, 40ms, holder);
  pngs_sent_by = now + 600ms;
  run_for(500ms);
  EXPECT_EQ(sent.size(), 3);
  run_for(100ms + 16 * 40ms + 200ms);
  EXPECT_EQ(sent.size(), 18);
}

TEST_F(OrderPacerTest, ASmallMessageWaitsOnlyForItsOwnHoldersLargeOne) {
  EXPECT_FALSE(pacer.holds(0, 1ms));
  add(0, 100ms, 1);
  add(1, 100ms, 2);
  add(1, 0ms, 3);
  add(0, 0ms, 4);
  run_for(5ms);
  EXPECT_THAT(sent, ElementsAre(1, 4));
  EXPECT_FALSE(pacer.holds(0, 1ms));
  run_for(100ms);
  EXPECT_THAT(sent, ElementsAre(1, 4, 2, 3));
}

TEST_F(OrderPacerTest, NothingOfAClosedConnectionGoesToTheNext) {
  add(0, 100ms, 1);
  pacer.forget(0);
  run_for(1s);
  EXPECT_THAT(sent, ElementsAre());
  EXPECT_FALSE(pacer.holds(0, 0ms));
}

}  // namespace
}  // namespace dlvr
