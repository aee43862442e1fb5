#include "gateway/placement/cubes.h"

#include <ranges>

namespace dlvr {

Cubes::Cubes(const BlockTree& tree, int edge) : tree_(tree), edge_(edge), grid_(tree.geometry().grid()) {
  for (int32_t& size : grid_.high) size = (size + edge - 1) / edge;
  if (!tree.is_uniform()) grid_.high = {static_cast<int32_t>(of(tree.leaf_count() - 1) + 1), 1, 1};
}

BlockId Cubes::run_length() const {
  const int edge = std::min(edge_, 64);  // That covers any tree.
  return edge * edge * edge;
}

CubeId Cubes::of(BlockId block) const {
  const TreeBox leaf = tree_.leaf(block);
  if (tree_.is_uniform())
    return static_cast<CubeId>(grid_.offset({leaf.at[0] / edge_, leaf.at[1] / edge_, leaf.at[2] / edge_}));
  BlockId first = block;
  for (int depth = leaf.depth - 1; depth >= 0; --depth) {
    const TreeBox subtree = leaf.ancestor(depth);
    const BlockId begin = tree_.id_of(subtree), past = begin + run_length();
    if (past < tree_.leaf_count() && subtree.contains(tree_.leaf(past))) break;
    first = begin;
  }
  return first / run_length();
}

std::vector<BlockId> Cubes::blocks_of(CubeId cube) const {
  if (!tree_.is_uniform()) {
    const auto near = std::views::iota(cube * run_length(), std::min((cube + 2) * run_length(), tree_.leaf_count()));
    const auto run = std::ranges::equal_range(near, cube, {}, [this](BlockId block) { return of(block); });
    return {run.begin(), run.end()};
  }
  const Geometry& geometry = tree_.geometry();
  const Index3 at = grid_.at(cube);
  const IndexBox box = geometry.cell_around({at[0] * edge_, at[1] * edge_, at[2] * edge_}, edge_);
  std::vector<BlockId> blocks(box.count());
  for (size_t i = 0; i < blocks.size(); ++i) blocks[i] = geometry.block_id(box.at(static_cast<int64_t>(i)));
  return blocks;
}

int automatic_cluster_edge(const BlockTree& tree, size_t holders) {
  constexpr size_t kCubesForEachHolder = 4;
  constexpr int kLargestBlock = 256, kMostEdge = 8, kMostVoxelsOfEdge = 192;
  const int block = tree.geometry().block;
  if (block == kLargestBlock) return 1;
  int edge = tree.is_uniform() ? 2 : std::clamp(kMostVoxelsOfEdge / block, 2, kMostEdge);
  while (edge > 1 && Cubes(tree, edge).count() < kCubesForEachHolder * std::max<size_t>(holders, kCopies)) --edge;
  return edge;
}

}  // namespace dlvr
