#include "holder/bricks.h"

#include <gtest/gtest.h>

#include "base/fault.h"
#include "render/brick.h"
#include "store/faulty_disk.h"
#include "store/sample_blocks.h"

namespace dlvr {
namespace {

class BrickReaderTest : public testing::Test {
 protected:
  BrickReaderTest() { batch.put_in(store); }

  Task task_for(BlockId block, Level level) const {
    return {.blocks = IndexBox::of(kSampleGeometry.block_at(block)),
            .levels = std::make_shared<const std::vector<Level>>(1, level),
            .fingerprints = {batch.keys[block].fingerprint}};
  }

  Scene scene_for(const Task& task) { return reader.scene_for({.subject = subject, .task = task}); }
  std::shared_ptr<const Brick> use(BlockId block, Level level = 0) {
    return scene_for(task_for(block, level)).bricks.at(0);
  }

  // Gives the last step.
  ReadStep read_in_steps(BlockId block, const std::function<void()>& between = [] {}) {
    const BrickKey key = brick_of(batch.keys[block], 0);
    const auto fetch = std::make_shared<Fetch>(key, kSampleGeometry, brick_bytes(kSampleGeometry, key));
    while (true) {
      ReadStep step{fetch, std::min<size_t>(1000, fetch->bytes - fetch->bytes_read)};
      reader.read(step);
      if (step.absent || step.loaded) return step;
      fetch->bytes_read += step.bytes;
      between();
    }
  }

  const std::shared_ptr<const Subject> subject = std::make_shared<const Subject>(kSampleTimestep, kSampleGeometry);
  const SampleBatch batch{{0, 1, 2, 3}};
  const std::shared_ptr<FaultyDisk> disk = std::make_shared<FaultyDisk>();
  Store store{disk, 0};
  Shelf shelf{1 << 30, 1}, tiny{1, 1};
  BrickReader reader{store, shelf};
};

TEST_F(BrickReaderTest, ReadsEachLevelOnceAndLeavesOutWhatIsNotDrawn) {
  const Scene scene =
      scene_for({.blocks = {{1, 0, 0}, {4, 1, 1}},
                 .levels = std::make_shared<const std::vector<Level>>(std::vector<Level>{0, kMissing, 2}),
                 .fingerprints = {batch.keys[1].fingerprint, batch.keys[3].fingerprint}});
  EXPECT_EQ(scene.bricks, (std::vector<std::shared_ptr<const Brick>>{use(1), nullptr, use(3, 2)}));
  EXPECT_EQ(shelf.used_bytes(), memory_bytes(*use(1)) + memory_bytes(*use(3, 2)));
}

TEST_F(BrickReaderTest, StillDrawsWhatIsLargerThanTheShelf) {
  EXPECT_NE(BrickReader(store, tiny).scene_for({.subject = subject, .task = task_for(1, 0)}).bricks.at(0), nullptr);
}

TEST_F(BrickReaderTest, ForgetsWhatTheStoreDrops) {
  use(1, 0);
  use(1, kCoarsest);
  store.drop(std::vector<ItemKey>{batch.keys[1]});
  EXPECT_EQ(shelf.used_bytes(), 0);
  EXPECT_THROW(use(1), Fault);
}

TEST_F(BrickReaderTest, NeverServesAnotherUploadOfTheBlock) {
  use(1);
  Task task = task_for(1, 0);
  task.fingerprints = {SampleBatch({1}, 1).keys[0].fingerprint};
  EXPECT_THROW(scene_for(task), Fault);
}

TEST_F(BrickReaderTest, StepsGiveTheSameBrickAsOneRead) {
  const ReadStep last = read_in_steps(1);
  ASSERT_TRUE(last.loaded);
  EXPECT_EQ(last.fetch->bytes_read + last.bytes, last.fetch->bytes);
  EXPECT_TRUE(std::ranges::equal(std::as_bytes(std::span(last.loaded->brick->voxels.values)),
                                 std::as_bytes(std::span(use(1)->voxels.values))));
}

TEST_F(BrickReaderTest, ACopyThatIsDroppedBetweenStepsIsAbsent) {
  EXPECT_TRUE(read_in_steps(1, [&] { store.drop(std::vector<ItemKey>{batch.keys[1]}); }).absent);
  EXPECT_EQ(store.usage().damaged_copies, 0);
}

TEST_F(BrickReaderTest, DamageInAnEarlyStepIsFoundAndTheCopyIsDropped) {
  const size_t start = PackTable{kSampleTimestep, kSampleGeometry, std::vector<PackItem>(4)}.voxels_offset();
  for (const std::string& name : disk->list()) {
    if (is_pack_name(name)) disk->open(name, OpenMode::update)->write(start, std::as_bytes(std::span("rot")));
  }
  const ReadStep last = read_in_steps(0);
  EXPECT_TRUE(last.absent && !last.loaded);
  EXPECT_FALSE(store.has(batch.keys[0]));
}

}  // namespace
}  // namespace dlvr
