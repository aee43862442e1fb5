#pragma once

#include <array>
#include <span>
#include <vector>

#include "common/volume/block_tree.h"

namespace dlvr {

// A stored level keeps this many of its neighbours' voxels on every side, for interpolation across faces.
constexpr int kBorder = 1;

// A box of one level's voxels, x fastest.
struct Voxels {
  Level level = 0;
  IndexBox box;  // In that level's voxels, counted from the volume's corner.
  std::vector<float> values;

  float at(const Index3& voxel) const { return values[box.offset(voxel)]; }
};

// Level L covers tree.voxels_of(the block, L, kBorder).
using BlockLevels = std::array<Voxels, kLevels>;

// `upload` covers tree.voxels_of(the block, 0, kUploadMargin).
BlockLevels make_levels(const BlockTree& tree, BlockId block, std::span<const float> upload);

// Copies the voxels that both boxes hold.
void copy_overlap(const IndexBox& from_box, std::span<const float> from, const IndexBox& to_box, std::span<float> to);

}  // namespace dlvr
