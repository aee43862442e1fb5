#include "gateway/placement/cubes.h"

namespace dlvr {

Cubes::Cubes(const Geometry& geometry, int edge) : geometry_(geometry), edge_(edge), grid_(geometry.grid()) {
  for (int32_t& size : grid_.high) size = (size + edge - 1) / edge;
}

CubeId Cubes::of(BlockId block) const {
  const Index3 at = geometry_.block_at(block);
  return static_cast<CubeId>(grid_.offset({at[0] / edge_, at[1] / edge_, at[2] / edge_}));
}

std::vector<BlockId> Cubes::blocks_of(CubeId cube) const {
  const Index3 at = grid_.at(cube);
  const IndexBox box = geometry_.cell_around({at[0] * edge_, at[1] * edge_, at[2] * edge_}, edge_);
  std::vector<BlockId> blocks(box.count());
  for (size_t i = 0; i < blocks.size(); ++i) blocks[i] = geometry_.block_id(box.at(static_cast<int64_t>(i)));
  return blocks;
}

int automatic_cluster_edge(const Geometry& geometry, size_t holders) {
  constexpr size_t kCubesForEachHolder = 4;
  constexpr int kLargestBlock = 256;
  if (geometry.block == kLargestBlock) return 1;
  return Cubes(geometry, 2).count() >= kCubesForEachHolder * std::max<size_t>(holders, kCopies) ? 2 : 1;
}

}  // namespace dlvr
