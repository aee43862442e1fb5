#include "image/render/colouring.h"

#include "image/render/block_precision.h"

namespace dlvr {
namespace {

constexpr Rgb kNoDataColour{0.5, 0.5, 0.5};

// Of a sample, its ratio to the origin, its logarithm, and a ramp's start.
constexpr double kRoundingsOfPlace = 8;

Transfer at_greatest_opacity(Transfer colours, const Transfer& transfer) {
  const double most = std::ranges::max(transfer.points, {}, &TransferPoint::opacity).opacity;
  for (TransferPoint& point : colours.points) point.opacity = most;
  colours.unit_length = transfer.unit_length;
  return colours;
}

}  // namespace

Colouring::Colouring(const View& view)
    : logarithmic(view.colour_by.value().colours.scale == Scale::log),
      optics_(at_greatest_opacity(view.colour_by.value().colours, view.transfer)) {
  const std::vector<TransferPoint>& points = optics_.curve.points;
  origin = logarithmic ? to_float(points.front().value) : optics_.centre;
  const auto place_of = [&](double value) { return logarithmic ? std::log(value / origin) : value - origin; };
  for (size_t n = 0; n < points.size(); ++n) {
    const TransferPoint &from = points[n], &to = optics_.curve.point_after(n + 1);
    const double start = place_of(from.value), end = place_of(to.value);
    const double per_width = &from == &to ? 0 : 1 / (end - start);
    const double slip = kRoundingsOfPlace * kFloatRounding * (std::max(-start, end) + (logarithmic ? 1 : 0));
    Ramp& ramp = ramps.emplace_back(to_float(start), to_float(per_width));
    for (int c = 0; c < 3; ++c) {
      ramp.colour[c] = from.colour[c], ramp.rise[c] = to.colour[c] - from.colour[c];
      fits_floats_ &= std::abs(ramp.rise[c]) * per_width * slip <= kMostRoundingError;
    }
    fits_floats_ &= fits_floats(from, to, optics_.curve.scale);
  }
  fits_floats_ &= !logarithmic || points.back().value / origin < 1e37;
}

Rgb Colouring::colour_at(const BoxSampler& sampler, const BoxToDraw& box, const Vec3& position) const {
  const double value = box.colour_brick ? sampler.value_in(*box.colour_brick, position) : NAN;
  return std::isnan(value) ? kNoDataColour : optics_.curve.colour_at(value);
}

Precision Colouring::precision_in(const Brick& brick, const IndexBox& voxels, const Rounding& rounding) const {
  // The vector kernel checks no colour sample against the edges of the data, so it gets only blocks that have none.
  Rounding strict = rounding;
  strict.shows_edges = strict.crowds_planes = true;
  const Sensitivity whole = optics_.sensitivities.over(brick.range.low, brick.range.high);
  return fits_floats_ ? precision_for(brick, voxels, optics_, whole, strict) : Precision::doubles;
}

}  // namespace dlvr
