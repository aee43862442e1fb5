#include "image/render/optics.h"

#include <algorithm>
#include <limits>

#include "image/render/caster.h"

namespace dlvr {
namespace {

constexpr float kLargest = std::numeric_limits<float>::max();

float first_float_above(double value) {
  const float nearest = to_float(value);
  return nearest > value ? nearest : std::nextafter(nearest, kLargest);
}

}  // namespace

Optics::Optics(const Transfer& transfer) : curve(transfer), centre(centre_of(transfer)), sensitivities(transfer) {
  for (const OpticsPiece& piece : cut_into_pieces(curve, centre)) add(piece);
  const size_t count = curve.points.size();
  for (size_t n = 0; n <= count; ++n) {
    if (curve.is_clear(n)) continue;
    // Empty space often holds exactly the value at which opacity starts to rise.
    if (n == 0 || curve.is_clear(n - 1))
      tinted.push_back({n > 0 ? first_float_above(curve.points[n - 1].value) : -kLargest, 0});
    tinted.back().high = n < count ? -first_float_above(-curve.points[n].value) : kLargest;
  }
}

void Optics::add(const OpticsPiece& piece) {
  const OpticsPiece* before = parts_.empty() ? nullptr : std::get_if<OpticsPiece>(&parts_.back().shape);
  if (const auto shell = before ? as_shell(*before, piece) : std::nullopt) {
    parts_.back() = {shell->tinted, {1, 0}, shell->most_opacity, *shell};
  } else {
    parts_.push_back({piece.tinted, piece.covered, piece.most_opacity, piece});
  }
}

bool Optics::tints(const ValueRange& voxels) const {
  return std::ranges::any_of(tinted, [&](const ValueRange& range) { return range.meets(voxels); });
}

bool Optics::tints_all(const ValueRange& voxels) const {
  return std::ranges::any_of(
      tinted, [&](const ValueRange& range) { return range.low <= voxels.low && voxels.high <= range.high; });
}

ReachableOptics Optics::reachable(const Brick& brick, double step_length) const {
  const auto [low, high] = with_overshoot(brick.range.low, brick.range.high);
  ReachableOptics reachable{parts_within(parts_, {to_float(low - centre), to_float(high - centre)}),
                            to_float(sensitivities.depth_per_length() * step_length)};
  for (const OpticsPart& part : reachable.parts) {
    reachable.most_opacity = std::max(reachable.most_opacity, part.most_opacity);
  }
  return reachable;
}

std::shared_ptr<const Optics> make_optics(const Transfer& transfer) { return std::make_shared<Optics>(transfer); }

}  // namespace dlvr
