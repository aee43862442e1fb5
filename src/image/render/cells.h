// The range of values in each small cube of a brick. Rays skip the clear ones, and the rule for doubles reads them.
#pragma once

#include <functional>

#include "image/render/brick_voxels.h"
#include "image/render/pieces.h"
#include "image/rounding/sensitivity.h"

namespace dlvr {

// Arrays of cells can be read this far past their ends.
constexpr int kCellPadding = 16;

// Ranges that are known without a look at the voxels: one for each cube of 16, which holds for the next voxel beyond
// it too. It is empty if no voxel of the cube has data.
struct KnownRanges {
  static constexpr int kShift = 4;

  Index3 corner{};  // Of any cube.
  std::function<ValueRange(const Index3& voxel)> around;
};

// With a side of s = 1 << shift, cell c of an axis spans the brick's voxels from sc - lead to sc - lead + s. So its
// range holds every sample between them.
struct Cells {
  // Reads the voxels, but for those that `coarse` shows to have no data. The shift is 1 or 2, and there is no lead.
  static Cells measured(const BrickVoxels& voxels, int shift, const Cells* coarse);
  // `inner` is the part of the brick that the ranges are known for. The other voxels repeat its faces.
  static Cells known(const IndexBox& brick, const IndexBox& inner, const KnownRanges& ranges);

  // Those that samples among some voxels fall in. The brick must have those with a border around them.
  IndexBox around(const IndexBox& own) const;

  int shift = 0;
  Index3 lead{};
  Index3 first_voxel{};  // Of the brick.
  IndexBox box;
  PooledVector<float> lows, highs;
  ValueRange range{};
  Steepness steepness;
};

}  // namespace dlvr
