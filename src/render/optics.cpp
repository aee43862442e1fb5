#include "render/optics.h"

#include <algorithm>
#include <limits>

#include "render/caster.h"

namespace dlvr {
namespace {

// A float's sample is off by up to about 1e-5 of the values around it, mostly through its position. That shows only on
// a slope that is thinner than the first share of those values, and changes a step's depth faster than the second
// figure for each such share. Then it shows if either end of a step lies on it, or within the margin of it.
constexpr double kDelicateWidth = 0.01, kDelicateSteepness = 30, kDelicateMargin = 2e-3;

template <class Part>
std::span<const Part> parts_within(const std::vector<Part>& parts, const ValueRange& values) {
  const auto first =
      std::ranges::partition_point(parts, [&](const Part& part) { return part.tinted.high < values.low; });
  return {first, std::find_if(first, parts.end(), [&](const Part& part) { return part.tinted.low > values.high; })};
}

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
  if (const auto shell = pieces_.empty() ? std::nullopt : as_shell(pieces_.back(), piece)) {
    pieces_.pop_back();
    shells_.push_back(*shell);
  } else {
    pieces_.push_back(piece);
  }
}

bool Optics::tints(const ValueRange& voxels) const {
  return std::ranges::any_of(tinted,
                             [values = centred(voxels)](const ValueRange& range) { return range.meets(values); });
}

ReachableOptics Optics::reachable(const ValueRange& voxels, double depth_per_step) const {
  const ValueRange values = centred(voxels);
  ReachableOptics reachable{parts_within(pieces_, values), parts_within(shells_, values)};
  for (const OpticsPiece& piece : reachable.pieces)
    reachable.most_opacity = std::max(reachable.most_opacity, piece.most_opacity);
  for (const Shell& shell : reachable.shells)
    reachable.most_opacity = std::max(reachable.most_opacity, shell.most_opacity);
  for (const Slope& slope : parts_within(slopes_, values)) {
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
