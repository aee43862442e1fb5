#pragma once

#include "common/volume/geometry.h"

namespace dlvr {

// A box of one level's voxels.
struct LevelBox {
  // The voxels that a box in space meets. A flat box gets those that hold it, and the volume's far faces belong to its
  // last voxels. Throws a bad_input Fault that calls the box `what`, if it meets none.
  static LevelBox meeting(const Geometry& geometry, Level level, const Box& box, const char* what);

  // In space. A coarse level's last voxels may reach past the volume.
  Box bounds(const Geometry& geometry) const;
  size_t bytes() const { return voxels.count() * sizeof(float); }
  // Whether it has any voxels, and all of them lie in the volume.
  bool lies_in(const Geometry& geometry) const;
  // The blocks that it meets.
  IndexBox blocks(const Geometry& geometry) const;
  // Those of its voxels that are this block's own.
  LevelBox part_in(const Geometry& geometry, BlockId block) const;
  // Of the blocks that it meets, whole, at its level.
  size_t block_bytes(const Geometry& geometry) const;
  // Those below, each divided by `parts`.
  bool is_within_limits(const Geometry& geometry, size_t parts = 1) const;

  Level level = 0;
  IndexBox voxels;
};

// What one read may ask for. docs/api.md states these.
constexpr size_t kMaxBoxBytes = 64 << 20;
constexpr size_t kMaxBoxBlocks = 16'384;
constexpr size_t kMaxBoxBlockBytes = size_t{2} << 30;

}  // namespace dlvr
