#pragma once

#include <vector>

#include "common/volume/geometry.h"

namespace dlvr {

using CubeId = uint32_t;

// A timestep's blocks, cut into the aligned cubes that share their replicas.
class Cubes {
 public:
  Cubes(const Geometry& geometry, int edge);

  const IndexBox& grid() const { return grid_; }
  CubeId count() const { return static_cast<CubeId>(grid_.count()); }
  CubeId of(BlockId block) const;
  std::vector<BlockId> blocks_of(CubeId cube) const;

 private:
  Geometry geometry_;
  int edge_;
  IndexBox grid_;
};

// 2 where that leaves enough cubes to give each holder its share, and otherwise 1. Blocks of 64 MB stay single,
// since reading eight of them would take a disk longer than a frame has.
int automatic_cluster_edge(const Geometry& geometry, size_t holders);

}  // namespace dlvr
