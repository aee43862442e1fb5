#include "common/volume/leaf_cut.h"

#include <gtest/gtest.h>

#include "common/base/hash.h"
#include "common/volume/test_trees.h"

namespace dlvr {
namespace {

float value_at(int tier, const Index3& voxel) {
  const uint64_t dice = scramble(scramble(scramble(voxel[0] + (uint64_t{1} << 32) * tier) + voxel[1]) + voxel[2]);
  return dice % 3 == 0 ? NAN : static_cast<float>(dice % 1000);
}

// The contract's definitions, voxel by voxel.
class PlainField {
 public:
  explicit PlainField(const PlainTree& tree) : tree_(tree) {}

  float voxel(int tier, Level level, const Index3& at) const {
    const IndexBox cube = tree_.cube(tier, at, 1 << level).voxels;
    double sum = 0, count = 0;
    for (int64_t n = 0; n < cube.count(); ++n) {
      if (const float value = of_tier(tier, cube.at(n)); !std::isnan(value)) sum += value, ++count;
    }
    return count > 0 ? static_cast<float>(sum / count) : NAN;
  }

 private:
  float of_tier(int tier, const Index3& at) const {
    double sum = 0, volume = 0;
    for (const PlainLeaf& leaf : tree_.leaves) {
      const int up = std::max(tier - leaf.tier, 0);
      const IndexBox cube =
          tree_.cube(leaf.tier, {at[0] >> up, at[1] >> up, at[2] >> up}, 1 << (leaf.tier + up - tier)).voxels;
      const IndexBox part = overlap(cube, leaf.voxels);
      const double each = std::pow(tree_.geometry.shape[2] == 1 ? 4 : 8, -leaf.tier);
      for (int64_t n = 0; n < part.count(); ++n) {
        if (const float value = value_at(leaf.tier, part.at(n)); !std::isnan(value))
          sum += value * each, volume += each;
      }
    }
    return volume > 0 ? static_cast<float>(sum / volume) : NAN;
  }

  const PlainTree& tree_;
};

std::vector<float> pasted(const PlainTree& plain, const LevelBox& box, bool is_reversed) {
  const BlockTree tree = BlockTree::parse(plain.geometry, plain.split);
  std::vector<BlockId> leaves = leaves_meeting(tree, box);
  if (is_reversed) std::ranges::reverse(leaves);
  std::vector<float> cuts, values(box.voxels.count(), -1);
  for (const BlockId leaf : leaves) {
    const LeafCut cut(tree, leaf, box);
    const int tier = plain.leaves[leaf].tier;
    Voxels stored{.box = cut.source()};
    for (int64_t n = 0; n < stored.box.count(); ++n) {
      const Index3 at = stored.box.at(n);
      stored.values.push_back(cut.level() == 0 ? value_at(tier, at) : PlainField(plain).voxel(tier, cut.level(), at));
    }
    cut.append(stored, cuts);
  }
  BoxPaste paste(tree, box, values);
  std::span<const float> rest = cuts;
  for (const BlockId leaf : leaves) paste.add(leaf, rest);
  paste.finish();
  EXPECT_TRUE(rest.empty());
  return values;
}

TEST(LeafCut, GivesEachTiersFieldInAnyOrder) {
  for (int seed = 0; seed < 48; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Geometry geometry{{21, 17, seed % 3 == 0 ? 1 : 3}, 16};
    const Vec3 point = random_point(geometry.bounds_of(geometry.grid()), random);
    const PlainTree plain(geometry, [&](const PlainLeaf& block) {
      return block.tier < 6 && std::ranges::equal(block.bounds.min, point, std::less_equal()) &&
             std::ranges::equal(point, block.bounds.max, std::less());
    });
    const int tier = seed / 4 % 8;
    const Geometry grid = BlockTree(geometry).geometry(tier);
    const Vec3 reach = (seed % 4 < 2 ? 2.0 : 3.0) * grid.spacing;
    LevelBox box = LevelBox::meeting(grid, static_cast<Level>(seed % 4), {point - reach, point + reach}, "box");
    box.tier = tier;
    const std::vector<float> values = pasted(plain, box, false), again = pasted(plain, box, true);
    ASSERT_TRUE(std::ranges::equal(std::as_bytes(std::span(values)), std::as_bytes(std::span(again))));
    for (int64_t n = 0; n < box.voxels.count(); ++n) {
      const float expected = PlainField(plain).voxel(tier, box.level, box.voxels.at(n));
      ASSERT_TRUE(values[n] == expected || (std::isnan(values[n]) && std::isnan(expected)))
          << values[n] << " " << expected;
    }
  }
}

}  // namespace
}  // namespace dlvr
