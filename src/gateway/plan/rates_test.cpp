#include "gateway/plan/rates.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

void teach(RateBook& book, Style style, double bytes_per_pixel) {
  book.meet(style);
  for (int task = 0; task < 500; ++task) book.observe(style, 0, 0, {1e6, 1e6, bytes_per_pixel * 1e5, 1e5});
}

double bytes_per_pixel(const RateBook& book, Style style) { return (*book.of(style))[0][0].bytes_per_pixel.factor(); }

TEST(RateBook, KeepsStylesApartAndStartsANewOneBetweenThem) {
  RateBook book;
  teach(book, 1, 0.5);
  teach(book, 2, 3);
  book.meet(3);
  EXPECT_NEAR(bytes_per_pixel(book, 1), 0.5, 0.1);
  EXPECT_NEAR(bytes_per_pixel(book, 2), 3, 0.1);
  EXPECT_NEAR(bytes_per_pixel(book, 3), 1.8, 0.3);
}

TEST(RateBook, AStylesViewsTeachWhatItsRaysLose) {
  RateBook book;
  book.meet(1);
  book.meet(2);
  for (int view = 0; view < 4; ++view) book.observe_ray_error(1, 6);
  EXPECT_NEAR(book.of(1)->ray_error, 6, 0.5);
  EXPECT_EQ(book.of(2)->ray_error, 1);
}

TEST(RateBook, AStyleThatFollowsACostlyOneLearnsItsFinestLevelFromTheOthers) {
  RateBook book;
  book.meet(1);
  for (int task = 0; task < 2000; ++task) book.observe(1, 0, task % kLevels, {30e6, 1e6, 1e5, 1e5});
  book.meet(2);
  ASSERT_GT((*book.of(2))[0][0].effort.factor(), 20);
  for (Level level = kLevels - 1; level > 0; --level) {
    for (int task = 0; task < 100; ++task) book.observe(2, 0, level, {1e6, 1e6, 1e5, 1e5});
  }
  EXPECT_LT((*book.of(2))[0][0].effort.factor(), 10);
}

TEST(RateBook, AStylesBytesAtOneGridTellOfThoseAtAnother) {
  RateBook book;
  teach(book, 1, 0.23);
  EXPECT_NEAR((*book.of(1))[4][1].bytes_per_pixel.factor() / first_rates()[4][1].bytes_per_pixel.factor(), 0.1, 0.02);
}

TEST(RateBook, ForgetsTheStylesThatHaveLongestGoneUnused) {
  RateBook book;
  teach(book, 1, 0.5);
  teach(book, 2, 3);
  for (Style style = 3; style < 1000; ++style) {
    book.meet(style);
    book.meet(2);
  }
  EXPECT_GT(bytes_per_pixel(book, 1), 1.5);
  EXPECT_NEAR(bytes_per_pixel(book, 2), 3, 0.1);
}

}  // namespace
}  // namespace dlvr
