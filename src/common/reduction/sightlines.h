// The parallel rays of a projection along any direction, one through each pixel's centre.
#pragma once

#include "common/reduction/reduction.h"

namespace dlvr {

// Places are in one tier's voxels at the level, and distances along a ray in the dataset's units.
class Sightlines {
 public:
  // In the finest voxels. A ray that runs this near to a face lies in it, and a shorter way through a voxel does not
  // count.
  static constexpr double kGrazing = 1e-9;

  // Throws the Fault for a malformed message.
  Sightlines(const wire::Reduction& reduction, int tier);

  // Whether doubles can tell its voxels apart, and its pixels.
  bool is_resolvable() const;
  // Those of `window` whose rays may meet the voxels.
  IndexBox pixels_meeting(const IndexBox& voxels) const;

  // A pixel's ray is (start + row * upward) + column * across + t * along, where |t| <= reach.
  // A slice's rays stand still.
  Vec3 start{}, across{}, upward{}, along{};
  double reach = 0;
  IndexBox window;  // Columns, rows, and one layer.

 private:
  Vec3 centre_{};
  std::array<Vec3, 3> measures_{};  // What a step of one voxel adds to the column, the row and t.
  std::array<double, 2> middle_{};  // The centre's column and row.
  double half_depth_ = 0;
};

}  // namespace dlvr
