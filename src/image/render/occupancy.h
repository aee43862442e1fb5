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

  // A word for each cell. Bit x + 3y + 9z tells whether anything is tinted from that cell to the one (x, y, z) further.
  PooledVector<int32_t> words;
  const Cells& cells;
  bool has_clear_cells = false;  // Without any, nothing else here may be used.
};

}  // namespace dlvr
