#include "common/reduction/sightlines.h"

#include <algorithm>

#include "common/protocol/convert.h"

namespace dlvr {

Sightlines::Sightlines(const wire::Reduction& reduction, int tier)
    : half_depth_(reduction.columns().plane().depth() / 2) {
  const wire::PicturePlane& plane = reduction.columns().plane();
  require_wire(plane.centre_size() == 3 && plane.normal_size() == 3 && plane.sides_size() == 2 && half_depth_ >= 0,
               "plane");
  window.high[2] = 1;
  for (int n = 0; n < 2; ++n) {
    const wire::PicturePlane::Side& side = plane.sides(n);
    require_wire(
        side.direction_size() == 3 && side.low() >= 0 && side.low() < side.high() && side.high() <= side.pixels(),
        "plane");
    window.low[n] = side.low();
    window.high[n] = side.high();
    middle_[n] = (side.pixels() - 1) / 2.0;
  }
  const Geometry geometry = geometry_of(reduction, tier), finest = geometry_of(reduction, finest_tier(reduction));
  reach = half_depth_ > 0 ? half_depth_ : 1;
  for (int axis = 0; axis < 3; ++axis) {
    const double spacing = geometry.spacing[axis] * (1 << reduction.level());
    for (int n = 0; n < 2; ++n) {
      const wire::PicturePlane::Side& side = plane.sides(n);
      const double pixel = side.length() / side.pixels();
      (n == 0 ? across : upward)[axis] = side.direction(axis) * pixel / spacing;
      measures_[n][axis] = side.direction(axis) * spacing / pixel;
    }
    measures_[2][axis] = plane.normal(axis) * spacing;
    along[axis] = half_depth_ > 0 ? plane.normal(axis) / spacing : 0;
    centre_[axis] = (plane.centre(axis) - geometry.origin[axis]) / spacing;
    start[axis] = centre_[axis] - middle_[0] * across[axis] - middle_[1] * upward[axis];
    // It is the same length in every tier, and a power of two scales without rounding, so all tiers agree on the side.
    const double grazing =
        std::max(kGrazing, 0x1p-48 * finest.shape[axis]) * (finest.spacing[axis] / geometry.spacing[axis]);
    if (along[axis] == 0) start[axis] += grazing;
  }
}

bool Sightlines::is_resolvable() const {
  constexpr double kMost = 1e10;
  const std::array vectors{centre_, start, across, upward, measures_[0], measures_[1]};
  return std::ranges::all_of(vectors, [](const Vec3& vector) { return dot(vector, vector) < kMost * kMost; }) &&
         std::ranges::all_of(along, [](double step) { return step == 0 || std::isnormal(1 / step); }) &&
         std::ranges::all_of(measures_[2], [](double step) { return std::isfinite(step); });
}

IndexBox Sightlines::pixels_meeting(const IndexBox& voxels) const {
  constexpr double kSlack = 1e-3;  // Of a voxel, for all rounding.
  Vec3 middle{}, half{};
  for (int n = 0; n < 3; ++n) {
    for (int axis = 0; axis < 3; ++axis) {
      middle[n] += measures_[n][axis] * (voxels.low[axis] + voxels.size(axis) / 2.0 - centre_[axis]);
      half[n] += std::abs(measures_[n][axis]) * (voxels.size(axis) / 2.0 + kSlack);
    }
  }
  if (std::abs(middle[2]) > half[2] + half_depth_) return {};
  IndexBox pixels = window;
  for (int n = 0; n < 2; ++n) {
    const auto first_from = [&](double place) {
      return static_cast<int32_t>(std::ceil(std::clamp<double>(middle_[n] + place, window.low[n], window.high[n])));
    };
    pixels.low[n] = first_from(middle[n] - half[n]);
    pixels.high[n] = first_from(middle[n] + half[n]);
  }
  return pixels;
}

}  // namespace dlvr
