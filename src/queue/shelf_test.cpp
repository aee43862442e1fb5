#include "queue/shelf.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;

constexpr size_t kLarge = kLargeBrickBytes;

BrickKey key(BlockId block, Level level = 0) { return brick_of(BlockKey{{}, block}, level); }

void use(Shelf& shelf, BlockId block, Level level = 0, size_t bytes = kLarge) {
  if (!shelf.use(key(block, level))) shelf.offer(key(block, level), {nullptr, bytes});
}

TEST(Shelf, EvictsTheLeastRecentlyUsed) {
  Shelf shelf(3 * kLarge);
  for (const BlockId block : {1, 2, 3, 1, 4}) use(shelf, block);
  for (const BlockId block : {1, 2, 3, 4}) EXPECT_EQ(shelf.has(key(block)), block != 2) << block;
  EXPECT_THAT(shelf.large_bricks(2), ElementsAre(tag_of(key(1)), tag_of(key(4))));
}

TEST(Shelf, StaysWithinItsLimitAndKeepsTheCoarsestLevelLongest) {
  Shelf shelf(3 * kLarge);
  use(shelf, 1, kCoarsest);
  for (BlockId block = 0; block < 10; ++block) {
    for (Level level = 0; level < kCoarsest; ++level) {
      use(shelf, block, level);
      ASSERT_LE(shelf.used_bytes(), shelf.limit_bytes());
    }
  }
  EXPECT_TRUE(shelf.has(key(1, kCoarsest)));
}

TEST(Shelf, TheCoarsestLevelLeavesRoomForFinerOnes) {
  Shelf shelf(10 * kLarge);
  for (BlockId block = 0; block < 20; ++block) use(shelf, block, kCoarsest);
  use(shelf, 1);
  EXPECT_TRUE(shelf.has(key(1)));
}

TEST(Shelf, KeepsNothingThatIsLargerThanItsLimit) {
  Shelf shelf(1);
  use(shelf, 1);
  use(shelf, 1, kCoarsest);
  EXPECT_EQ(shelf.used_bytes(), 0);
}

TEST(Shelf, KeepsASmallFineBrickOnlyOnceItHasBeenReadOften) {
  Shelf shelf(kLarge);
  use(shelf, 1, kCoarsest, 100);
  for (int read = 1; read < Shelf::kReadsToKeep; ++read) use(shelf, 1, 0, 1000);
  EXPECT_EQ(shelf.used_bytes(), 100);
  use(shelf, 1, 0, 1000);
  EXPECT_EQ(shelf.used_bytes(), 1100);
}

}  // namespace
}  // namespace dlvr
