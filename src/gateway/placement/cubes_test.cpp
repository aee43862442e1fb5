#include "gateway/placement/cubes.h"

#include <gtest/gtest.h>

#include "common/volume/test_trees.h"

namespace dlvr {
namespace {

void expect_whole_subtrees(const BlockTree& tree, int edge) {
  const Cubes cubes(tree, edge);
  const size_t most = edge * edge * edge;
  BlockId next = 0;
  for (CubeId cube = 0; cube < cubes.count(); ++cube) {
    const std::vector<BlockId> blocks = cubes.blocks_of(cube);
    ASSERT_FALSE(blocks.empty());
    ASSERT_LT(blocks.size(), 2 * most);
    for (const BlockId block : blocks) {
      ASSERT_EQ(block, next++);
      ASSERT_EQ(cubes.of(block), cube);
      const std::vector<BlockId> near =
          tree.leaves_in(tree.leaf(block).ancestor(std::max(tree.leaf(block).depth - 1, 0)));
      ASSERT_TRUE(near.size() > most || cubes.of(near.front()) == cubes.of(near.back()));
    }
  }
  ASSERT_EQ(next, tree.leaf_count());
}

TEST(Cubes, CutATreeIntoRunsOfWholeSubtrees) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const PlainTree plain = random_tree(seed);
    const BlockTree tree = BlockTree::parse(plain.geometry, plain.split);
    if (!tree.is_uniform()) expect_whole_subtrees(tree, 1 + static_cast<int>(seed % 5));
  }
}

TEST(Cubes, AreAsLargeAsLeavesEachHolderItsShare) {
  const PlainTree plain({{32, 32, 32}, 32}, [](const PlainLeaf& block) { return block.tier < 5; });
  const BlockTree tree = BlockTree::parse(plain.geometry, plain.split);
  EXPECT_EQ(automatic_cluster_edge(tree, 6), 6);
  EXPECT_EQ(automatic_cluster_edge(tree, 600), 2);
  EXPECT_EQ(automatic_cluster_edge(tree, 2000), 1);
}

}  // namespace
}  // namespace dlvr
