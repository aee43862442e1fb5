#include "tools/source/refined_volume.h"

#include <gtest/gtest.h>

#include "common/base/fault.h"
#include "common/base/hash.h"
#include "common/base/parallel.h"
#include "common/volume/test_trees.h"

namespace dlvr {
namespace {

// A third of the voxels have no data, and so have some whole leaves.
float value_of(BlockId leaf, int64_t offset) {
  const uint64_t dice = scramble(uint64_t{leaf} << 32 | offset);
  return leaf % 7 == 3 ? NAN : dice % 3 == 0 ? -INFINITY : static_cast<float>(dice % 1000);
}

void read_leaf(BlockId leaf, const LeafTree& /*tree*/, std::span<float> values) {
  for (int64_t n = 0; n < std::ssize(values); ++n) values[n] = value_of(leaf, n);
}

// Looks at every leaf.
float field_at(const PlainTree& tree, int tier, const Index3& at) {
  const auto refined_axes = static_cast<int>(3 - std::ranges::count(tree.geometry.shape, 1));
  double sum = 0, volume = 0;
  for (BlockId id = 0; id < tree.leaves.size(); ++id) {
    const IndexBox& voxels = tree.leaves[id].voxels;
    const int finer = tree.leaves[id].tier - tier;
    if (finer <= 0) {
      const Index3 holder{at[0] >> -finer, at[1] >> -finer, at[2] >> -finer};
      if (voxels.contains(IndexBox::of(holder))) return value_of(id, voxels.offset(holder));
      continue;
    }
    IndexBox within;
    for (int axis = 0; axis < 3; ++axis) {
      within.low[axis] = std::max(at[axis] << finer, voxels.low[axis]);
      within.high[axis] = std::max(within.low[axis], std::min((at[axis] + 1) << finer, voxels.high[axis]));
    }
    for (int64_t n = 0; n < within.count(); ++n) {
      const double value = value_of(id, voxels.offset(within.at(n))), weight = std::ldexp(1, -finer * refined_axes);
      if (std::isfinite(value)) sum += weight * value, volume += weight;
    }
  }
  return static_cast<float>(sum / volume);
}

TEST(RefinedVolume, HasEachTiersFieldAroundEveryLeafHoweverLittleItKeeps) {
  for (const uint64_t seed : {0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 11, 12}) {
    PlainTree shape = random_tree(seed);
    shape.geometry.block = 16;
    std::mt19937_64 random(seed);
    int splits = 12;
    const PlainTree tree(shape.geometry, [&](const PlainLeaf& /*block*/) { return random() % 3 == 0 && splits-- > 0; });
    const LeafTree leaves(tree.geometry, tree.split);
    ASSERT_EQ(leaves.leaf_count(), tree.leaves.size());
    const RefinedVolume volume(leaves, read_leaf, seed % 2 == 0 ? 1e9 : 1e5);
    for_each_in_parallel(6, 3, [&](size_t n) {
      std::mt19937_64 dice(n);
      const BlockId id = dice() % leaves.leaf_count();
      const int tier = tree.leaves[id].tier;
      IndexBox box = tree.leaves[id].voxels;
      EXPECT_EQ(leaves.voxels_of(leaves.leaf(id)), box);
      for (int axis = 0; axis < 3; ++axis) {
        box.low[axis] = std::max(box.low[axis] - kUploadMargin, 0);
        box.high[axis] = std::min(box.high[axis] + kUploadMargin, leaves.geometry(tier).shape[axis]);
      }
      const Voxels read = read_voxels(volume, box, tier);
      for (int tries = 0; tries < 100; ++tries) {
        const Index3 at = box.at(static_cast<int64_t>(dice() % box.count()));
        const float wanted = field_at(tree, tier, at);
        EXPECT_TRUE(std::isfinite(wanted) ? read.at(at) == wanted : !std::isfinite(read.at(at))) << seed << " " << id;
      }
    });
  }
}

TEST(LeafTree, RefusesDigitsThatAreNoTree) {
  for (const char* split : {"1", "00", "2", "1000"}) EXPECT_THROW(LeafTree({{16, 16, 16}, 16}, split), Fault) << split;
}

}  // namespace
}  // namespace dlvr
