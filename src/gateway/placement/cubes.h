#pragma once

#include <vector>

#include "common/volume/block_tree.h"
#include "common/volume/geometry.h"

namespace dlvr {

using CubeId = uint32_t;

// A timestep's blocks, cut into the aligned cubes that share their replicas. `edge` is in blocks.
//
// A tree with splits is cut into its largest subtrees of at most edge^3 leaves instead. Those that begin within one
// aligned run of so many ids are one cube, so a cube is a run of ids, and has fewer than twice as many.
class Cubes {
 public:
  Cubes(const BlockTree& tree, int edge);

  // With splits, a row.
  const IndexBox& grid() const { return grid_; }
  CubeId count() const { return static_cast<CubeId>(grid_.count()); }
  CubeId of(BlockId block) const;
  std::vector<BlockId> blocks_of(CubeId cube) const;

 private:
  BlockId run_length() const;

  BlockTree tree_;
  int edge_;
  IndexBox grid_;
};

// 2 where that leaves enough cubes to give each holder its share, and otherwise 1. Blocks of 64 MB stay single,
// since reading eight of them would take a disk longer than a frame has. With splits it may be up to 8, since an
// overview costs a task for each cube, and most leaves are smaller than a pixel.
int automatic_cluster_edge(const BlockTree& tree, size_t holders);

}  // namespace dlvr
