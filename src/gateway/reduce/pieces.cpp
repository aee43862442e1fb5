#include "gateway/reduce/pieces.h"

#include <algorithm>

namespace dlvr {
namespace {

int edge_to_make(const BlockTree& tree, int cluster_edge) {
  const int most_voxels = tree.is_uniform() ? 256 : 64;  // Each leaf has a margin of its own.
  int edge = std::clamp(most_voxels / tree.geometry().block, 1, cluster_edge);
  while (tree.is_uniform() && cluster_edge % edge != 0) --edge;
  return edge;
}

size_t cubed(size_t edge) { return edge * edge * edge; }

}  // namespace

Pieces::Pieces(const BlockTree& tree, int cluster_edge)
    : edge_(edge_to_make(tree, cluster_edge)), cubes_(tree, tree.is_uniform() ? edge_ : cluster_edge) {
  if (tree.is_uniform()) return;
  const size_t most_leaves = std::min<size_t>(2 * cubed(std::min(cluster_edge, 64)) - 1, tree.leaf_count());
  runs_each_ = (most_leaves + cubed(edge_) - 1) / cubed(edge_);
}

std::vector<BlockId> Pieces::blocks_of(CubeId piece) const {
  const std::vector<BlockId> all = cubes_.blocks_of(piece / runs_each_);
  const auto start_of = [&](size_t run) {
    return all.begin() + static_cast<ptrdiff_t>(std::min(run * cubed(edge_), all.size()));
  };
  return {start_of(piece % runs_each_), start_of(piece % runs_each_ + 1)};
}

}  // namespace dlvr
