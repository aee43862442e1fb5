#include "common/view/ray_sieve.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr double kSlackInRays = 0.02, kSlackOfSize = 1e-6, kSlackOfPlace = 1e-14;

}  // namespace

RaySieve::RaySieve(const View& view, StripeMask stripes)
    : camera_(view.camera),
      axes_(view.camera),
      rays_(view.rays()),
      stripes_(stripes),
      row_pitch_(2 * axes_.half_height / rays_.height),
      column_pitch_(row_pitch_ * view.ray_aspect()) {}

bool RaySieve::may_meet(const Box& box) const {
  const Vec3 half = 0.5 * (box.max - box.min), centre = box.min + half - camera_.position;
  const auto reach_along = [&](const Vec3& way) {
    double reach = 0;
    for (int axis = 0; axis < 3; ++axis) {
      const double slack = kSlackOfPlace * (std::abs(box.min[axis]) + std::abs(camera_.position[axis]));
      reach += std::abs(way[axis]) * (1 + kSlackOfSize) * half[axis] + slack;
    }
    return reach;
  };
  const bool is_perspective = camera_.lens == Lens::perspective;
  const double depth = is_perspective ? dot(centre, axes_.forward) : 1;
  const double thickness = is_perspective ? reach_along(axes_.forward) : 0;
  const double near = depth - thickness, far = depth + thickness;
  if (!(near > 0)) return true;
  // The first and the last of so many rays. A NaN leaves them all.
  const auto rays_along = [&](const Vec3& way, double pitch, int count) {
    const double middle = dot(centre, way), reach = reach_along(way), low = middle - reach, high = middle + reach;
    const double first = low / (low > 0 ? far : near) / pitch + (count - 1) / 2.0 - kSlackInRays;
    const double last = high / (high > 0 ? near : far) / pitch + (count - 1) / 2.0 + kSlackInRays;
    return std::pair(std::max(0.0, std::ceil(first)), std::min(count - 1.0, std::floor(last)));
  };
  const auto [left, right] = rays_along(axes_.right, column_pitch_, rays_.width);
  const auto [top, bottom] = rays_along(-1 * axes_.up, row_pitch_, rays_.height);
  if (left > right || top > bottom) return false;
  for (int stripe = static_cast<int>(top) / kStripeRows; stripe * kStripeRows <= bottom; ++stripe) {
    if (stripes_ & stripe_bit(stripe)) return true;
  }
  return false;
}

}  // namespace dlvr
