#include "render/optics.h"

#include <algorithm>
#include <limits>

#include "render/caster.h"

namespace dlvr {
namespace {

// A float's sample is off by up to about 1e-5 of the values around it, mostly through its position. That shows only on
// a slope that is thinner than the first share of those values, and changes a step's depth faster than the second
// figure for each such share. Then it shows if either end of a step lies on it, or within the margin of it.
constexpr double kDelicateWidth = 0.02, kDelicateSteepness = 30, kDelicateMargin = 2e-3;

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
    slopes_.push_back({{to_float(a.value), to_float(b.value)},
                       to_float(b.value - a.value),
                       to_float(std::max(a.opacity, b.opacity)),
                       to_float(std::abs(b.opacity - a.opacity)),
                       to_float(colour_change)});
  });
}

void Optics::add(const OpticsPiece& piece) {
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

ReachableOptics Optics::reachable(const ValueRange& voxels, double step_length, double most_steps) const {
  const double depth_per_step = std::min(depth_per_length * step_length, 1e18);
  const ValueRange values = centred(voxels);
  ReachableOptics reachable{parts_within<OpticsPart>(parts_, values), static_cast<float>(depth_per_step)};
  for (const OpticsPart& part : reachable.parts) {
    reachable.most_opacity = std::max(reachable.most_opacity, part.most_opacity);
  }
  reachable.dense = reachable.most_opacity * depth_per_step * most_steps * kTimeRounding > kDenseDepth;
  for (const Slope& slope : parts_within<Slope>(slopes_, values)) {
    const auto [low, high] = slope.tinted;
    const double around = std::max(std::abs(low), std::min(values.high - high, low - values.low));
    const double change = depth_per_step * slope.opacity_change +
                          std::min(depth_per_step * slope.most_opacity, 1.0) * slope.colour_change;
    if (slope.width >= kDelicateWidth * around || change * around <= kDelicateSteepness * slope.width) continue;
    const ValueRange near{to_float(low - kDelicateMargin * around), to_float(high + kDelicateMargin * around)};
    if (reachable.delicate.empty() || !reachable.delicate.back().meets(near)) reachable.delicate.push_back(near);
    reachable.delicate.back().high = std::max(reachable.delicate.back().high, near.high);
  }
  return reachable;
}

std::shared_ptr<const Optics> make_optics(const Transfer& transfer) { return std::make_shared<Optics>(transfer); }

}  // namespace dlvr
