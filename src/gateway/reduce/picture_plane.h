// Where the picture of a projection along any direction, or of a slice, lies. docs/reductions.md describes the keys.
#pragma once

#include "common/protocol/json.h"
#include "common/reduction/reduction.h"

namespace dlvr {

class PlaneRequest {
 public:
  static constexpr std::array kKeys{"up", "centre", "width", "pixels", "depth"};

  // Whether a projection asks for more than a pixel for each column of voxels.
  static bool is_in(const JsonField& request);

  // Throws a bad_input Fault that names the key.
  PlaneRequest(const JsonField& request, bool is_slice);

  // Sets its plane. What was left out suits the reduction's box. Throws a Fault if no such picture can be made.
  // Unless their number is given, pixels are as wide as the tier's voxels. The leaves in the box are of `coarsest` and
  // finer tiers.
  void place_in(wire::Reduction& reduction, std::optional<int> tier, int coarsest) const;

 private:
  Vec3 normal_{};
  std::array<Vec3, 2> sides_{};  // To the right, and up.
  std::optional<Vec3> centre_;
  std::optional<std::array<double, 2>> lengths_, pixels_;
  bool keeps_proportion_ = false;  // Only the longer side has that many pixels.
  double depth_ = 0;
};

}  // namespace dlvr
