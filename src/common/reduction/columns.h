// A projection: one number for each column of voxels along an axis, or for each ray of a plane.
//
// A holder's result has runs of pixels, which may overlap. Each is a PixelRun and then a double for each pixel: one
// block's weighted sum, or its extreme. For means, the weights follow. Along an axis, sums count in voxels of the
// picture's tier.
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

// The pixels that a reduction is for.
IndexBox picture_of(const wire::Reduction& reduction);

// For a projection along another axis: has its picture run from `low` to `high` along this one, in every tier's box.
void frame_columns(wire::Reduction& reduction, int axis, int32_t low, int32_t high);

// A picture is made in parts of at most so many pixels a side.
constexpr int kPartSide = 1024;

struct PixelRun {
  uint32_t offset = 0, count = 0;
};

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

  size_t size() const { return size_; }
  // Where no voxel counts, an integral is 0 and the others are NaN.
  std::vector<double> values() const;

 private:
  size_t size_ = 0;
  double factor_ = 1;                            // From an integral's or an extreme's total to its value.
  std::vector<ReproducibleSum> sums_, weights_;  // These three are empty unless they are needed.
  std::vector<double> extremes_;
};

}  // namespace dlvr
