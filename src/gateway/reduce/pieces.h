#pragma once

#include "gateway/placement/cubes.h"

namespace dlvr {

// A holder makes blocks in memory, so the cubes that are placed whole are cut into pieces: smaller cubes, or in a tree
// with splits, runs of leaves. Some of the latter are empty.
class Pieces {
 public:
  Pieces(const BlockTree& tree, int cluster_edge);

  int edge() const { return edge_; }  // In blocks. A run has up to its cube.
  CubeId count() const { return cubes_.count() * runs_each_; }
  std::vector<BlockId> blocks_of(CubeId piece) const;

 private:
  int edge_;
  Cubes cubes_;
  CubeId runs_each_ = 1;
};

}  // namespace dlvr
