#include "gateway/reduce/pieces.h"

#include <gtest/gtest.h>

#include "common/volume/test_trees.h"

namespace dlvr {
namespace {

// Gives how many of them are not empty.
size_t expect_each_block_once(const BlockTree& tree, int cluster_edge) {
  const Pieces pieces(tree, cluster_edge);
  const Cubes placed(tree, cluster_edge);
  std::vector<int> times(tree.leaf_count());
  size_t filled = 0;
  for (CubeId piece = 0; piece < pieces.count(); ++piece) {
    const std::vector<BlockId> blocks = pieces.blocks_of(piece);
    filled += blocks.empty() ? 0 : 1;
    EXPECT_LE(std::ssize(blocks), pieces.edge() * pieces.edge() * pieces.edge());
    for (const BlockId block : blocks) {
      ++times[block];
      EXPECT_EQ(placed.of(block), placed.of(blocks.front()));
    }
  }
  EXPECT_EQ(std::ranges::count(times, 1), tree.leaf_count());
  return filled;
}

TEST(Pieces, HaveEachBlockOnceAndLieWithinAPlacedCube) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    const PlainTree plain = random_tree(seed);
    expect_each_block_once(BlockTree::parse(plain.geometry, plain.split), 1 + static_cast<int>(seed % 8));
    expect_each_block_once(plain.geometry, 1 + static_cast<int>(seed % 8));
  }
}

TEST(Pieces, OfAMeshAreLargeWhateverItsCubesEdge) {
  const PlainTree plain({{16, 16, 16}, 16}, [](const PlainLeaf& block) { return block.tier < 4; });
  const BlockTree tree = BlockTree::parse(plain.geometry, plain.split);
  for (int edge = 4; edge <= 8; ++edge) EXPECT_EQ(expect_each_block_once(tree, edge), 4096 / 64);
}

}  // namespace
}  // namespace dlvr
