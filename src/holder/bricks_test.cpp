#include "holder/bricks.h"

#include <gtest/gtest.h>

#include <numeric>

#include "base/fault.h"
#include "store/faulty_disk.h"
#include "store/sample_blocks.h"

namespace dlvr {
namespace {

std::vector<BlockId> all_blocks() {
  std::vector<BlockId> blocks(kSampleGeometry.block_count());
  std::iota(blocks.begin(), blocks.end(), 0);
  return blocks;
}

// Blocks 1 to 4 are of one size.
class BrickCacheTest : public testing::Test {
 protected:
  BrickCacheTest() { batch.put_in(store); }

  Task task_for(BlockId block, Level level) const {
    return {.blocks = IndexBox::of(kSampleGeometry.block_at(block)),
            .levels = std::make_shared<const std::vector<Level>>(1, level),
            .fingerprints = {batch.keys[block].fingerprint}};
  }

  size_t bytes_of(BlockId block, Level level) {
    return memory_bytes(*make_brick(kSampleGeometry, store.read(batch.keys[block], level)));
  }

  std::shared_ptr<const Brick> use(BrickCache& cache, BlockId block, Level level = 0) const {
    return cache.scene_for(subject, task_for(block, level)).bricks.at(0);
  }

  bool is_kept(const BrickCache& cache, BlockId block, Level level = 0) const {
    return cache.cold_bytes(subject, task_for(block, level)) == 0;
  }

  const Subject subject{kSampleTimestep, kSampleGeometry};
  const SampleBatch batch{all_blocks()};
  Store store{std::make_shared<FaultyDisk>(), 0};
};

TEST_F(BrickCacheTest, ReadsEachLevelOnceAndLeavesOutWhatIsNotDrawn) {
  BrickCache cache(store, 1 << 30);
  const Task task{.blocks = {{1, 0, 0}, {4, 1, 1}},
                  .levels = std::make_shared<const std::vector<Level>>(std::vector<Level>{0, kMissing, 2}),
                  .fingerprints = {batch.keys[1].fingerprint, batch.keys[3].fingerprint}};
  EXPECT_GT(cache.cold_bytes(subject, task), 0);
  const Scene scene = cache.scene_for(subject, task);
  EXPECT_EQ(cache.cold_bytes(subject, task), 0);
  EXPECT_EQ(scene.bricks, (std::vector<std::shared_ptr<const Brick>>{use(cache, 1), nullptr, use(cache, 3, 2)}));
  EXPECT_EQ(cache.used_bytes(), bytes_of(1, 0) + bytes_of(3, 2));
  EXPECT_FALSE(is_kept(cache, 3, 0));
}

TEST_F(BrickCacheTest, EvictsTheLeastRecentlyUsed) {
  BrickCache cache(store, 3 * bytes_of(1, 0));
  for (const BlockId block : {1, 2, 3, 1, 4}) use(cache, block);
  for (const BlockId block : {1, 2, 3, 4}) EXPECT_EQ(is_kept(cache, block), block != 2) << block;
}

TEST_F(BrickCacheTest, StaysWithinItsLimitAndKeepsTheCoarsestLevelLongest) {
  const size_t limit_bytes = 3 * bytes_of(1, 0);
  BrickCache cache(store, limit_bytes);
  use(cache, 1, kCoarsest);
  for (const BlockId block : all_blocks()) {
    for (Level level = 0; level < kCoarsest; ++level) {
      use(cache, block, level);
      ASSERT_LE(cache.used_bytes(), limit_bytes);
    }
  }
  EXPECT_TRUE(is_kept(cache, 1, kCoarsest));
}

TEST_F(BrickCacheTest, StillDrawsWhatIsLargerThanItsLimit) {
  BrickCache cache(store, 1);
  EXPECT_NE(use(cache, 1), nullptr);
  EXPECT_EQ(cache.used_bytes(), 0);
}

TEST_F(BrickCacheTest, ForgetsWhatTheStoreDrops) {
  BrickCache cache(store, 1 << 30);
  use(cache, 1, 0);
  use(cache, 1, kCoarsest);
  store.drop(std::vector<ItemKey>{batch.keys[1]});
  EXPECT_EQ(cache.used_bytes(), 0);
  EXPECT_THROW(use(cache, 1), Fault);
}

TEST_F(BrickCacheTest, NeverServesAnotherUploadOfTheBlock) {
  BrickCache cache(store, 1 << 30);
  use(cache, 1);
  Task task = task_for(1, 0);
  task.fingerprints = {SampleBatch({1}, 1).keys[0].fingerprint};
  EXPECT_THROW(cache.scene_for(subject, task), Fault);
}

}  // namespace
}  // namespace dlvr
