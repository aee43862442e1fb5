// Which cells of a brick a transfer function tints.
#pragma once

#include <cstdint>

#include "image/render/brick.h"
#include "image/render/optics.h"

namespace dlvr {

// One look-up answers for any box of up to this many cells a side.
constexpr int kOccupancyReach = 3;

class Occupancy {
 public:
  Occupancy(const Cells& of_cells, const Optics& optics);

  // Whether a sample among some voxels may be tinted.
  bool tints(const IndexBox& voxels) const;
  // The same in the box of cells with these two corners.
  bool tints_between(const Index3& one, const Index3& other) const {
    const auto [x, y, z] =
        Index3{std::abs(one[0] - other[0]), std::abs(one[1] - other[1]), std::abs(one[2] - other[2])};
    const Index3 low{std::min(one[0], other[0]), std::min(one[1], other[1]), std::min(one[2], other[2])};
    return std::max({x, y, z}) >= kOccupancyReach || (words[cells.box.offset(low)] >> (x + 3 * y + 9 * z) & 1);
  }

  // A word for each cell. Bit x + 3y + 9z tells whether anything is tinted from that cell to the one (x, y, z) further.
  PooledVector<int32_t> words;
  const Cells& cells;
  bool has_clear_cells = false;  // Without any, nothing else here may be used.
};

}  // namespace dlvr
