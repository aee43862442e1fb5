#include "image/score/exact_share.h"

#include <algorithm>
#include <optional>

#include "image/score/workload.h"

namespace dlvr {
namespace {

// A surface is straddled by the cells in a layer that is this many voxels thick, over all its directions.
constexpr double kStraddledVoxels = 1.5 * kVoxelsPerCell;

// The probes can miss a band that has less of a block than this.
constexpr double kLeastShare = 1e-3;

// Both fitted. A block's steepest neighbours against the mean of its steepest band. Means miss sharp jumps and lone
// peaks, so those neighbours also get a least share of the block's whole range, by level. Coarse levels blur both.
constexpr double kSteepestOverMean = 3;
constexpr std::array<double, kLevels> kLeastShareOfRange{1. / 8, 1. / 30, 1. / 100, 1. / 300};
// The range of a block with a longer edge than this says less about its neighbours, by the square of their ratio.
constexpr double kFittedBlockEdge = 32;

// Sensitivity::change_between neighbours at level 0, on average over the band in which it is greatest.
double mean_change(const Summary& summary, const SensitivityTable& table) {
  const auto edges = band_edges(summary);
  const auto straddling = [&](int edge) {
    return from_log_byte(summary.straddling[0][std::clamp(edge, 1, kBands - 1)]);
  };
  double most = 0;
  for (int band = 0; band < kBands; ++band) {
    // A band's volume is its area times its thickness.
    const double area = (straddling(band) + straddling(band + 1)) / (2 * kStraddledVoxels);
    const double low = edges[band], high = edges[band + 1], volume = from_log_byte(summary.share[band]) + kLeastShare;
    most = std::max(most, table.over(low, high).change_between(low, high) * area / volume);
  }
  return most;
}

}  // namespace

ExactShares::ExactShares(const Geometry& geometry, const View& view, const SensitivityTable& table, uint32_t layers)
    : table_(table),
      rule_(geometry, view, table, layers),
      weight_of_range_(std::pow(std::min(kFittedBlockEdge / geometry.block, 1.0), 2)) {
  for (Level level = 0; level < kLevels; ++level) {
    const IndexBox scene = geometry.cell_around({}, scene_edge(geometry.block, level));
    spans_[level] = span_of(geometry, geometry.voxels_of(scene, level, kBorder), level);
    tube_shares_[level] = std::pow(std::min(2 * rule_.tube_radius(spans_[level]) / block_length(geometry), 1.0), 2);
  }
}

Float4 ExactShares::of(const Index3& block, const Summary& summary, const Sensitivity& values, float rays) const {
  const RoundingRule::Leeway leeway = rule_.leeway_in(block);
  Float4 in_tubes = chances(leeway, summary, values);
  if (sum_of(in_tubes) == 0) return in_tubes;
  if (rule_.pixels_near_axis() < rays) {
    const Float4 off_axes = chances(rule_.off_axes(leeway), summary, values);
    in_tubes = off_axes + static_cast<float>(rule_.pixels_near_axis() / rays) * (in_tubes - off_axes);
  }
  const Float4 beyond = chances(rule_.beyond_tubes(leeway), summary, values);
  return beyond + tube_shares_ * (in_tubes - beyond);
}

Float4 ExactShares::chances(const RoundingRule::Leeway& leeway, const Summary& summary,
                            const Sensitivity& values) const {
  const double of_range = values.change_between(summary.min, summary.max);
  std::optional<double> per_voxel;
  Float4 shares{};
  for (Level level = 0; level < kLevels; ++level) {
    const Rounding rounding = rule_.at(leeway, level, spans_[level]);
    const double most_change = rounding.most_change(values);
    if (!(most_change > 0) || (rounding.crowds_planes && summary.no_data > 0)) {
      shares[level] = 1;
    } else if (of_range > most_change) {
      if (!per_voxel) per_voxel = kSteepestOverMean * mean_change(summary, table_);
      // Nothing stands behind a sketch that proves too costly, so for its level all of the range counts.
      const double jump = (level == kCoarsest ? 1 : weight_of_range_) * of_range;
      const double steepest = std::clamp(*per_voxel * (1 << level), kLeastShareOfRange[level] * jump, of_range);
      // It is an even chance where the estimate just reaches the limit. Many ordinary blocks fail the stricter rule for
      // samples that are not scattered, so there it is taken as certain.
      const bool is_certain = !rounding.is_scattered && std::max(jump, steepest) > most_change;
      shares[level] = is_certain ? 1 : std::clamp(0.5 + std::log2(steepest / most_change) / 3, 0.0, 1.0);
    }
  }
  return shares;
}

}  // namespace dlvr
