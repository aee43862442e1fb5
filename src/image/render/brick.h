// Voxels as the kernel reads them, with the range of values in each small cell.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "common/volume/voxels.h"
#include "image/render/pieces.h"
#include "image/rounding/sensitivity.h"

namespace dlvr {

// The side of the cube of voxels that a tight packet of rays loads at once. No brick is smaller.
constexpr int kWindowSide = 4;

// Arrays of cells can be read this far past their ends.
constexpr int kCellPadding = 16;

// A brick's voxels in parts, each small enough to be made and measured within a core's own cache.
struct BrickSource {
  struct Part {
    IndexBox box;  // Of whole rows.
    bool is_left_out = false;
  };

  std::vector<Part> parts;
  std::function<void(Voxels&)> read;  // Fills in a part's values.
};

class Brick {
 public:
  Brick(const Geometry& geometry, Voxels source);
  // `target` has the level, the box that the parts fill, and memory to reuse, of any size.
  Brick(const Geometry& geometry, Voxels target, const BrickSource& source);

  // Reads a small brick once, in order: memory delivers it several times as fast that way as to rays that ask for it.
  void warm() const;

  // The cells that samples among some voxels fall in. The brick must have those with a border around them.
  IndexBox cells_around(const IndexBox& own) const;

  // Voxels that were left out do not count. The first call reads them all.
  bool has_no_data() const;
  bool has_no_data_in(const IndexBox& box) const;

  // A voxel past a face of the volume repeats the one before it, so that sampling never has to clamp. NaN stands
  // for infinities too. Reused memory may go on past the box's last value.
  Voxels voxels;
  // With a side of s = 1 << cell_shift, cell c of an axis spans the voxels from sc to sc + s, so it holds all that a
  // sample between them reads.
  int cell_shift = 0;
  IndexBox cells;
  std::vector<float> cell_lows, cell_highs;
  ValueRange range{};
  Steepness steepness;  // As far as the cells tell.

 private:
  void take(const Geometry& geometry, Voxels source);
  void clear_cells();
  void find_range();

  mutable std::once_flag searched_;
  mutable bool has_no_data_ = false;
};

}  // namespace dlvr
