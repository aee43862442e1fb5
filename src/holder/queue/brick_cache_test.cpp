#include "holder/queue/brick_cache.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;

constexpr size_t kLarge = 4 * kLargeBrickBytes;

BrickKey key(BlockId block, Level level = 0) { return brick_of(BlockKey{{}, block}, level); }

bool has(const BrickCache& cache, const BrickKey& brick) { return cache.find(brick, BrickForm::coded).has_value(); }

void use(BrickCache& cache, BlockId block, Level level = 0, size_t bytes = kLarge) {
  cache.note_use(key(block, level));
  if (!has(cache, key(block, level))) cache.offer(key(block, level), BrickForm::coded, {nullptr, bytes, true});
}

TEST(BrickCache, EvictsTheLeastUsedAndOfThoseTheOldest) {
  BrickCache cache(3 * kLarge);
  for (const BlockId block : {1, 2, 3, 1, 4}) use(cache, block);
  for (const BlockId block : {1, 2, 3, 4}) EXPECT_EQ(has(cache, key(block)), block != 2) << block;
  EXPECT_THAT(cache.large_bricks(2), ElementsAre(tag_of(key(1)), tag_of(key(4))));
}

TEST(BrickCache, CountsTheUsesOfSmallBricksOnceItIsFull) {
  BrickCache cache(3000);
  for (const BlockId block : {1, 2, 3, 1, 4}) {
    cache.note_use(key(block));
    if (!has(cache, key(block))) cache.offer(key(block), BrickForm::coded, {nullptr, 1000});
  }
  for (const BlockId block : {1, 2, 3, 4}) EXPECT_EQ(has(cache, key(block)), block != 2) << block;
}

TEST(BrickCache, AScanLeavesWhatIsHotUntilThatHasLongBeenUnused) {
  BrickCache cache(3 * kLarge);
  for (int n = 0; n < 4; ++n) use(cache, 0);
  for (BlockId block = 1; block < 3000; ++block) {
    use(cache, block);
    ASSERT_LE(cache.used_bytes(), cache.limit_bytes());
    ASSERT_TRUE(block > 100 || has(cache, key(0)));
  }
  EXPECT_FALSE(has(cache, key(0)));
}

TEST(BrickCache, KeepsTheCoarsestLevelLongerButNotAgainstHotterBricks) {
  BrickCache cache(2 * kLarge);
  for (const BlockId block : {1, 2}) use(cache, block, kCoarsest);
  use(cache, 3);
  EXPECT_FALSE(has(cache, key(3)));
  for (int n = 0; n < 5; ++n) use(cache, 3);
  EXPECT_TRUE(has(cache, key(3)));
}

TEST(BrickCache, KeepsNothingThatIsLargerThanItsLimit) {
  BrickCache cache(kLarge);
  use(cache, 1);
  use(cache, 2, kCoarsest, kLarge + 1);
  EXPECT_TRUE(has(cache, key(1)));
  EXPECT_EQ(cache.used_bytes(), kLarge);
}

TEST(BrickCache, KeepsABrickDecodedOnlyIfItIsHotAndThatSavesMoreThanTheTilesItDisplaces) {
  BrickCache cache(2 * kLarge);
  use(cache, 1);
  EXPECT_FALSE(cache.wants_decoded(key(1), kLarge));
  for (int n = 0; n < 10; ++n) use(cache, 1);
  EXPECT_TRUE(cache.wants_decoded(key(1), kLarge));
  use(cache, 2);
  cache.set_decoding_cost(0.25);
  EXPECT_TRUE(cache.wants_decoded(key(1), kLarge));
  cache.set_decoding_cost(0.01);
  EXPECT_FALSE(cache.wants_decoded(key(1), kLarge));
}

}  // namespace
}  // namespace dlvr
