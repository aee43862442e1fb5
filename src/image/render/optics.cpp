#include "image/render/optics.h"

#include <algorithm>
#include <limits>

#include "image/render/caster.h"

namespace dlvr {
namespace {

// A float's sample is off by up to about 1e-5 of the values around it, mostly through its position. That shows on a
// slope that is thinner than the first share of those values, and changes a step's depth faster than the second figure
// for each such share.
constexpr double kDelicateWidth = 0.02, kDelicateSteepness = 30;
// On a wider slope it shows only at the foot, where a step's opacity hangs on how far it reaches in. Few steps end
// there, so it takes a greater steepness. The foot reaches to where a step has the second figure's depth.
constexpr double kDelicateFootSteepness = 200, kOpaqueDepth = 16;

// Samples among larger voxels are hardly ever subnormal, unless they are zero.
constexpr float kTinyVoxel = 0x1p-90f;

// Of a stretch as long as a time's rounding can be. Rounding is mostly far less, and then moves a pixel by under 0.2 of
// a level.
constexpr double kDenseDepth = 2e-3;

}  // namespace

Optics::Optics(const Transfer& transfer)
    : curve(transfer), depth_per_length(curve.opacity_unit / transfer.unit_length) {
  for (const OpticsPiece& piece : cut_into_pieces(curve)) add(piece);
  curve.for_each_slope([&](const TransferPoint& a, const TransferPoint& b) {
    double colour_change = 0;
    for (int c = 0; c < 3; ++c) colour_change = std::max(colour_change, std::abs(b.colour[c] - a.colour[c]));
    const double width = b.value - a.value, foot = a.opacity < b.opacity ? a.value : b.value;
    slopes_.push_back({{to_float(a.value), to_float(b.value)},
                       width,
                       to_float(std::max(a.opacity, b.opacity)),
                       to_float(std::abs(b.opacity - a.opacity)),
                       to_float(colour_change),
                       to_float(foot),
                       curve.logarithmic ? (foot + curve.centre) * curve.log_ratio(a.value, b.value) : width});
  });
}

void Optics::add(const OpticsPiece& piece) {
  if (piece.end - piece.start < kLeastResolvedWidth) {
    unresolved_ = {unresolved_ ? unresolved_->low : piece.start - kLeastResolvedWidth, piece.end + kLeastResolvedWidth};
  }
  if (!tinted.empty() && std::nextafter(tinted.back().high, std::numeric_limits<float>::max()) == piece.start) {
    tinted.back().high = piece.tinted.high;
  } else {
    tinted.push_back(piece.tinted);
  }
  const OpticsPiece* before = parts_.empty() ? nullptr : std::get_if<OpticsPiece>(&parts_.back().shape);
  if (const auto shell = before ? as_shell(*before, piece) : std::nullopt) {
    parts_.back() = {shell->tinted, {1, 0}, shell->most_opacity, *shell};
  } else {
    parts_.push_back({piece.tinted, piece.covered, piece.most_opacity, piece});
  }
}

bool Optics::tints(const ValueRange& voxels) const {
  return std::ranges::any_of(tinted,
                             [values = centred(voxels)](const ValueRange& range) { return range.meets(values); });
}

bool Optics::tints_all(const ValueRange& voxels) const {
  return std::ranges::any_of(tinted, [values = centred(voxels)](const ValueRange& range) {
    return range.low <= values.low && values.high <= range.high;
  });
}

ReachableOptics Optics::reachable(const Brick& brick, double step_length, double most_steps) const {
  const double depth_per_step = std::min(depth_per_length * step_length, 1e18);
  const ValueRange values = centred(brick.range);
  ReachableOptics reachable{parts_within<OpticsPart>(parts_, values), static_cast<float>(depth_per_step)};
  for (const OpticsPart& part : reachable.parts) {
    reachable.most_opacity = std::max(reachable.most_opacity, part.most_opacity);
  }
  const double most_depth = reachable.most_opacity * depth_per_step;
  reachable.dense = most_depth * most_steps * kTimeRounding > kDenseDepth;
  reachable.delicate = find_delicate(values, depth_per_step, most_depth);
  const auto is_tiny = [](float value) { return value != 0 && std::abs(value) < kTinyVoxel; };
  if (unresolved_ && unresolved_->meets(values) && std::ranges::any_of(brick.voxels.values, is_tiny)) {
    reachable.unresolved = unresolved_;
  }
  return reachable;
}

std::vector<DelicateRange> Optics::find_delicate(const ValueRange& values, double depth_per_step,
                                                 double most_depth) const {
  const float share = to_float((most_depth + std::min(most_depth, 1.0)) / kDelicateSteepness);
  const auto size_at = [&](float value) -> double {
    return std::max(std::abs(value), std::min(values.high - value, value - values.low));
  };
  std::vector<DelicateRange> ranges;
  const auto add_range = [&](float low, float high) {
    const double size = size_at(low);
    if (ranges.empty() || low - ranges.back().high > 2 * kDelicateMargin * size) ranges.push_back({{low, high}, share});
    DelicateRange& range = ranges.back();
    range.high = std::max(range.high, high);
    if (size > std::abs(low)) range.least_size = std::max(range.least_size, to_float(size));
  };
  for (const Slope& slope : parts_within<Slope>(slopes_, values)) {
    const double size = size_at(slope.tinted.low), depth_change = depth_per_step * slope.opacity_change;
    if (slope.width < kDelicateWidth * size) {
      const double change = depth_change + std::min(depth_per_step * slope.most_opacity, 1.0) * slope.colour_change;
      if (change * size > kDelicateSteepness * slope.width) add_range(slope.tinted.low, slope.tinted.high);
      continue;
    }
    // A step's change of value may be as large as the brick's whole range.
    const double rise = depth_change / slope.foot_width, range = double{values.high} - values.low;
    const double steepness = std::max(rise * size_at(slope.foot), std::min(depth_change, rise * range));
    if (!(steepness > kDelicateFootSteepness)) continue;
    const double reach = kOpaqueDepth / rise;
    add_range(std::max(slope.tinted.low, to_float(slope.foot - reach)),
              std::min(slope.tinted.high, to_float(slope.foot + reach)));
  }
  return ranges;
}

std::shared_ptr<const Optics> make_optics(const Transfer& transfer) { return std::make_shared<Optics>(transfer); }

}  // namespace dlvr
