#include "image/composite/allowance.h"

#include <algorithm>
#include <cmath>

#include "common/view/margin.h"

namespace dlvr {
namespace {

// Rays that lie this far apart are measured, and shares run evenly between them. That softens a box's outline.
constexpr int kMeasuredPitch = 32, kColumnsApart = kMeasuredPitch / kQuadSide;
// So much is shared evenly, for the boxes that those rays miss.
constexpr double kEvenPart = 0.1;

}  // namespace

Allowances::Allowances(const NearZero& near, std::span<const TreeRange> scenes, uint32_t layers)
    : is_even_(scenes.empty()),
      rays_(near.geometry(), near.view()),
      box_(rays_.drawn()),
      levels_(packing_margin(near.view().fewer_rays.has_value())),
      pixels_across_(1.0 * near.view().width / near.view().rays().width),
      pixels_down_(1.0 * near.view().height / near.view().rays().height) {
  const Geometry& geometry = near.geometry();
  const IndexBox grid = geometry.grid();
  even_share_ = 1.0 / (layers > 0 ? layers : grid.size(0) + grid.size(1) + grid.size(2) - 2);
  for (int axis = 0; axis < 3; ++axis) {
    if (geometry.shape[axis] == 1) continue;  // It is never divided.
    double low = HUGE_VAL, high = 0;
    for (const TreeRange& scene : scenes) {
      const double edge = std::ldexp(geometry.block, -scene.depth);
      low = std::min(low, edge * scene.places.low[axis]);
      high = std::max(high, edge * scene.places.high[axis]);
    }
    box_.min[axis] = std::max(box_.min[axis], low);
    box_.max[axis] = std::min(box_.max[axis], high);
  }
}

double Allowances::share_of_ray(int x, int y) const {
  if (is_even_) return even_share_;
  const VoxelRay ray = rays_.through(x * pixels_across_, y * pixels_down_);
  const RaySpan whole = rays_.span_in(ray, rays_.drawn()), own = rays_.span_in(ray, box_);
  if (whole.to <= whole.from) return even_share_;
  return kEvenPart * even_share_ + (1 - kEvenPart) * (own.to - own.from) / (whole.to - whole.from);
}

StripeAllowance Allowances::of(const Stripe& stripe) const {
  const int row = stripe.index * kStripeRows + kStripeRows / 2, top = row - row % kMeasuredPitch;
  const auto measure = [&](int column) {
    const int x = column / kColumnsApart * kMeasuredPitch;
    return std::lerp(share_of_ray(x, top), share_of_ray(x, top + kMeasuredPitch), 1.0 * (row - top) / kMeasuredPitch);
  };
  StripeAllowance allowance{static_cast<float>(levels_), std::vector<float>(stripe.quads.size() / kQuadsPerColumn)};
  int column = stripe.first_column;
  double left = 0, right = measure(column);
  for (float& share : allowance.shares) {
    if (column == stripe.first_column || column % kColumnsApart == 0)
      left = right, right = measure(column + kColumnsApart);
    share = static_cast<float>(left + (right - left) * (column++ % kColumnsApart + 0.5) / kColumnsApart);
  }
  return allowance;
}

}  // namespace dlvr
