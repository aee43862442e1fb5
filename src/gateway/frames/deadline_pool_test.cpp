#include "gateway/frames/deadline_pool.h"

#include <gmock/gmock.h>

#include <future>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

TEST(DeadlinePool, APressingPictureGoesBetweenTheBandsOfALargeOne) {
  DeadlinePool pool(1);
  std::vector<int> order;
  std::promise<void> done;
  const Time soon = Time() + 2s, later = Time() + 600s;
  pool.post(later, [&] {
    pool.for_each(later, 3, [&](int band) {
      order.push_back(band);
      if (band == 0) pool.post(soon, [&] { pool.for_each(soon, 2, [&](int own) { order.push_back(10 + own); }); });
    });
    done.set_value();
  });
  done.get_future().wait();
  EXPECT_THAT(order, testing::ElementsAre(0, 10, 11, 1, 2));
}

}  // namespace
}  // namespace dlvr
