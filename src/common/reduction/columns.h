// A projection along an axis: one number for each column of voxels.
//
// A holder's result has, block after block, the block's id in 8 bytes and then a double for each of its columns: the
// weighted sum, or the extreme. For means, the columns' weights follow.
#pragma once

#include <span>

#include "common/reduction/reduction.h"
#include "common/reduction/reproducible_sum.h"

namespace dlvr {

// The box's face across the axis, one voxel thick. Its offsets are those of a picture, row by row.
inline IndexBox face_of(IndexBox box, int along) {
  box.low[along] = 0;
  box.high[along] = 1;
  return box;
}

inline bool takes_extremes(const wire::Columns& columns) {
  return columns.of() == wire::Columns::MAX || columns.of() == wire::Columns::MIN;
}

// Blocks may be added in any order, to the same bits.
class ColumnTotals {
 public:
  ColumnTotals() = default;
  explicit ColumnTotals(const wire::Reduction& reduction);

  // Throws the Fault for a malformed message, and may then have added a part.
  void add_packed(std::span<const std::byte> packed);

  size_t size() const { return face_.count(); }
  // Where no voxel counts, an integral is 0 and the others are NaN.
  std::vector<double> values() const;

 private:
  Geometry geometry_;
  LevelBox box_;
  wire::Columns columns_;
  IndexBox face_;
  std::vector<ReproducibleSum> sums_, weights_;  // These three are empty unless they are needed.
  std::vector<double> extremes_;
};

}  // namespace dlvr
