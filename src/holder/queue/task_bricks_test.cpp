#include "holder/queue/task_bricks.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;

// From above, with rays at x and y of 16, 48, 80 and 112.
const Subject kSubject{
    {}, {{128, 128, 128}, 64}, {4, 4, {{{64, 64, 300}}, {{64, 64, 0}}, {{0, 1, 0}}, Lens::orthographic, 128}}, 77};

Task task_of(std::vector<TreeRange> scenes, std::vector<Level> levels) {
  const size_t drawn = levels.size() - std::ranges::count(levels, kMissing);
  return {.scenes = std::move(scenes),
          .levels = std::make_shared<const std::vector<Level>>(std::move(levels)),
          .fingerprints = std::vector<Fingerprint>(drawn, 5),
          .stripes = 1};
}

TEST(TaskBricks, ABlocksPartsAtOneLevelShareABrickAndWantOnlyTheirOwnTiles) {
  const TreeRange parts{{{2, 0, 0}, {4, 2, 1}}, 1};
  const TaskBricks bricks = bricks_of(kSubject, task_of({parts}, {0, 2, 0, kMissing}));
  EXPECT_THAT(bricks.use_of_block, ElementsAre(0, 1, 0, TaskBricks::kNone));
  ASSERT_EQ(bricks.uses.size(), 2);
  EXPECT_EQ(bricks.uses[0].key, (BrickKey{.level = 0, .corner = 1, .fingerprint = 5}));
  EXPECT_EQ(bricks.uses[0].stored, TreeBox::block({1, 0, 0}));
  EXPECT_EQ(bricks.uses[0].drawn, (TreeRange{{{2, 0, 0}, {3, 2, 1}}, 1}));
  EXPECT_EQ(bricks.uses[1].drawn, TreeRange::of(parts.box_at({3, 0, 0})));
  EXPECT_EQ(bricks.uses[0].drawn_bytes, 2 * sizeof(float) * 32 * 32 * 32);
}

TEST(TaskBricks, ARegionServesWholeBlocksAndPartsFromOneBrick) {
  Task task = task_of({TreeRange::of({}), {IndexBox::of({2, 0, 0}), 1}}, {2, 2});
  task.region = 2;
  const TaskBricks bricks = bricks_of(kSubject, task);
  ASSERT_EQ(bricks.uses.size(), 1);
  EXPECT_EQ(bricks.uses[0].key, (BrickKey{.region = 2, .level = 2, .fingerprint = 77}));
  EXPECT_EQ(bricks.uses[0].drawn, (TreeRange{{{}, {3, 2, 2}}, 1}));
}

TEST(TaskBricks, LeavesBetweenTheRaysAreNotRead) {
  // Four leaves in a row, each 2 wide. The ray at (16, 48) runs between the second and the third.
  Task task = task_of({{{{6, 24, 0}, {10, 25, 1}}, 5, 5}}, {3, 3, 3, 3});
  task.ids = {10, 11, 12, 13};
  std::vector<BlockId> read;
  for (const BrickUse& use : bricks_of(kSubject, task).uses) read.push_back(use.key.corner);
  EXPECT_THAT(read, ElementsAre(11, 12));
}

}  // namespace
}  // namespace dlvr
