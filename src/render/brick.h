// Voxels as the kernel reads them, with the range of values in each small cell.
#pragma once

#include <vector>

#include "render/optics.h"
#include "volume/voxels.h"

namespace dlvr {

// Cell c of an axis spans the voxels from 4c to 4c + 4, so it holds all that a sample between them reads.
constexpr int kCellShift = 2;
constexpr int kCellSide = 1 << kCellShift;

// The side of the cube of voxels that a tight packet of rays loads at once. No brick is smaller.
constexpr int kWindowSide = 4;

// Arrays of cells can be read this far past their ends.
constexpr int kCellPadding = 16;

class Brick {
 public:
  Brick(const Geometry& geometry, Voxels source);

  // A voxel past a face of the volume repeats the one before it, so that sampling never has to clamp.
  Voxels voxels;
  IndexBox cells;
  std::vector<float> cell_lows, cell_highs;
  ValueRange range{};
};

}  // namespace dlvr
