#pragma once

#include "common/volume/block_tree.h"

namespace dlvr {

// The cells that a box meets in a grid that is 2^shift times as fine. `shift` may be negative. It knows no faces, so
// along an axis that is never refined, the result must be cut to the volume.
IndexBox rescaled(const IndexBox& box, int shift);

// Whether a refined dataset of this geometry could have the tier.
bool has_tier(const Geometry& geometry, int tier);

// The volume of a tier's voxel, as a share of one of tier 0.
double voxel_share(const Geometry& geometry, int tier);

// A box of one level's voxels. Its calls take the geometry of its tier.
struct LevelBox {
  // The voxels that a box in space meets. A flat box gets those that hold it, and the volume's far faces belong to its
  // last voxels. Throws a bad_input Fault that calls the box `what`, if it meets none.
  static LevelBox meeting(const Geometry& geometry, Level level, const Box& box, const char* what);

  // In space. A coarse level's last voxels may reach past the volume.
  Box bounds(const Geometry& geometry) const;
  // At most 2^62, though a deep tier can have more.
  size_t bytes() const;
  // Whether it has any voxels, and all of them lie in the volume.
  bool lies_in(const Geometry& geometry) const;
  // The blocks that it meets.
  IndexBox blocks(const Geometry& geometry) const;
  // Those of its voxels that are this block's own. The block is of its tier.
  LevelBox part_in(const BlockTree& tree, BlockId block) const;
  // Of the blocks that it meets, whole, at its level.
  size_t block_bytes(const Geometry& geometry) const;
  // Those below, each divided by `parts`.
  bool is_within_limits(const Geometry& geometry, size_t parts = 1) const;

  Level level = 0;
  IndexBox voxels;
  int tier = 0;
};

// What an upload of the leaf has.
LevelBox with_margin(const BlockTree& tree, BlockId leaf);

// What one read may ask for. docs/api.md states these.
constexpr size_t kMaxBoxBytes = 64 << 20;
constexpr size_t kMaxBoxBlocks = 16'384;
constexpr size_t kMaxBoxBlockBytes = size_t{2} << 30;

}  // namespace dlvr
