#include "common/base/page_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>
#include <span>

namespace dlvr {
namespace {

constexpr size_t kMb = 1 << 20;

TEST(PagePool, BuffersOfOtherSizesReuseTheSamePages) {
  PagePool pool(64 * kMb);
  pool.give(pool.take(12 * kMb), 12 * kMb);
  const std::array thirds{pool.take(4 * kMb), pool.take(4 * kMb), pool.take(4 * kMb)};
  for (const int n : {0, 2, 1}) pool.give(thirds[n], 4 * kMb);
  pool.give(pool.take(12 * kMb), 12 * kMb);
  EXPECT_EQ(pool.fresh_bytes(), 12 * kMb);
  pool.give(pool.take(13 * kMb), 13 * kMb);
  EXPECT_EQ(pool.fresh_bytes(), 13 * kMb);
  EXPECT_EQ(pool.spare_bytes(), 13 * kMb);
}

TEST(PagePool, KeepsNoMoreThanItsLimit) {
  PagePool pool(8 * kMb);
  pool.give(pool.take(300 * kMb), 300 * kMb);
  EXPECT_EQ(pool.spare_bytes(), 8 * kMb);
  pool.trim_to(3 * kMb);
  EXPECT_EQ(pool.spare_bytes(), 3 * kMb);
  pool.set_limit(0);
  EXPECT_EQ(pool.spare_bytes(), 0);
  EXPECT_FALSE(pool.stock_up(kMb));
}

TEST(PagePool, ManyPiecesThatAreTooSmallMakeWayForFreshPages) {
  PagePool pool(600 * kMb);
  std::vector<void*> pieces(40);
  for (void*& piece : pieces) piece = pool.take(16 * kMb);
  for (size_t n = 0; n < pieces.size(); n += 2) pool.give(pieces[n], 16 * kMb);
  EXPECT_EQ(pool.spare_bytes(), 320 * kMb);
  pool.give(pool.take(100 * kMb), 100 * kMb);
  EXPECT_EQ(pool.spare_bytes(), 320 * kMb);
  for (size_t n = 1; n < pieces.size(); n += 2) pool.give(pieces[n], 16 * kMb);
}

TEST(PagePool, AStockServesOneLargeBuffer) {
  PagePool pool(64 * kMb);
  int steps = 0;
  while (pool.stock_up(10 * kMb)) ++steps;
  EXPECT_EQ(steps, 5);
  pool.give(pool.take(10 * kMb), 10 * kMb);
  EXPECT_EQ(pool.fresh_bytes(), 10 * kMb);
}

TEST(PagePool, BuffersNeverOverlap) {
  PagePool pool(3 * kMb);
  std::mt19937 random(1);
  std::array<std::span<int>, 12> held;
  constexpr size_t kApart = 1000;
  for (int turn = 0; turn < 1000; ++turn) {
    const int slot = static_cast<int>(random() % held.size());
    std::span<int>& buffer = held[slot];
    for (size_t n = 0; n < buffer.size(); n += kApart) ASSERT_EQ(buffer[n], slot);
    if (!buffer.empty()) pool.give(buffer.data(), buffer.size_bytes());
    const size_t count = 1 + random() % (kMb / 4);
    buffer = {static_cast<int*>(pool.take(count * sizeof(int))), count};
    for (size_t n = 0; n < count; n += kApart) buffer[n] = slot;
    ASSERT_LE(pool.spare_bytes(), 3 * kMb);
  }
  for (const std::span<int> buffer : held) pool.give(buffer.data(), buffer.size_bytes());
}

}  // namespace
}  // namespace dlvr
