#include "image/score/workload.h"

#include <algorithm>
#include <bit>

#include "common/volume/effort.h"
#include "common/volume/keys.h"

namespace dlvr {
namespace {

// The caster moves rays in packets, and pays for every lane while any has work. These were fitted to its counts.
constexpr float kOverhangPixels = 2.8f;      // How much wider beams make a block look.
constexpr float kStepOverhangPixels = 5.8f;  // The same for steps, as a beam's rays also enter and leave apart.
constexpr float kMeanOutlineArea = 1.5f;     // Of a cube, in faces.
constexpr float kEndSteps = 1.3f;            // For each ray, as faces cut its steps.
constexpr float kCellOddsGain = 1.25f;       // A step at a tinted cell's edge is sampled too.
constexpr float kLeastReachVoxels = 0.2f;    // From a tinted value to a step that is blended with it.

// A beam's step reaches this share of a cell's range of values, where its rays coincide and where they are a voxel
// apart.
constexpr float kNarrowBeamRange = 0.16f, kWideBeamRange = 0.72f;
constexpr float kLeastPiecesPerStep = 1.15f;
constexpr float kCostOfSkipping = 0.2f;  // A clear step in double precision, against one that is sampled.

// Level 0 is drawn in cubes of this many blocks a side, each from its own brick. The others are drawn from regions,
// where a ray goes through many blocks in one go, unless blocks that are left out come between.
constexpr int kFinestCubeEdge = 2;
constexpr float kStartsAmongGaps = 0.27f;

constexpr Float4 kWayToCoarsest{0, 0.22f, 0.53f, 1};  // For the share of straddling cells, by level.

// The part of the straddling cells' volume that lies below the value. The rarer side has the smaller part.
float part_below(const Split& split, float total) {
  const float below = std::sqrt(split.share_below), above = std::sqrt(std::max(total - split.share_below, 1e-9f));
  return below / (below + above);
}

Float4 slopes_per_cell(const Summary& summary, const BandOptics& optics) {
  float finest = 0, coarsest = 0;
  for (int band = 1; band < kBands; ++band) {
    const float slopes = (optics.slopes[band - 1] + optics.slopes[band]) / 2;  // Around the band's lower edge.
    finest += slopes * from_log_byte(summary.straddling[0][band]);
    coarsest += slopes * from_log_byte(summary.straddling[1][band]);
  }
  return finest + kWayToCoarsest * (coarsest - finest);
}

std::array<float, kLevels> effort_of_surfaces(const Footprint& footprint, const Fullness& fullness,
                                              const SceneLayout& layout) {
  constexpr Float4 kCellsPerStep{0.375f, 0.6f, 0.75f, 0.75f};
  // Rays that have met an opaque surface skip the rest of their scene. That is more at coarse levels. Fitted.
  constexpr Float4 kShareNotSkipped{0.78f, 0.62f, 0.55f, 0.5f};
  const Float4 steps = footprint.path * layout.steps_per_edge;
  const Float4 of_rays =
      float{kEffortPerSurfaceRay} * layout.aims_per_block + float{kEffortPerSurfaceCrossing} * layout.starts_per_block;
  const Float4 of_steps = float{kEffortPerSurfaceCell} * kCellsPerStep +
                          float{kEffortPerExactStep} * std::bit_cast<Float4>(fullness.of_cells);
  const float of_hits = float{kEffortPerSurfaceHit} * footprint.path * fullness.hits;
  return std::bit_cast<std::array<float, kLevels>>((layout.has_opaque_surface ? kShareNotSkipped : Float4{} + 1) *
                                                   (footprint.rays * of_rays + steps * of_steps + of_hits));
}

}  // namespace

Split split_at(const Summary& summary, double value) {
  Split split;
  if (value < summary.min) return split;
  const float position = value < summary.max ? band_position(summary, value) : kBands;
  const int band = std::min<int>(position, kBands - 1);
  const float part = position - band;
  for (int n = 0; n < band; ++n) split.share_below += from_log_byte(summary.share[n]);
  split.share_below += part * from_log_byte(summary.share[band]);
  const auto straddling = [&](const std::array<LogByte, kBands>& shares) {
    return std::lerp(from_log_byte(shares[band]), band + 1 < kBands ? from_log_byte(shares[band + 1]) : 0.0f, part);
  };
  const float finest = straddling(summary.straddling[0]), coarsest = straddling(summary.straddling[1]);
  split.straddling = finest + kWayToCoarsest * (coarsest - finest);
  return split;
}

Fullness fullness_of(const Summary& summary, const Palette& palette, const BandOptics& optics) {
  float clear_volume = 0;
  Float4 clear_cells{};
  for (const Interval& gap : palette.gaps()) {
    if (gap.high < summary.min || gap.low > summary.max) continue;
    const Split low = split_at(summary, gap.low), high = split_at(summary, gap.high);
    const float total = split_at(summary, HUGE_VAL).share_below, share = (high.share_below - low.share_below) / total;
    if (!(share > 0)) continue;
    clear_volume += share;
    clear_cells += share * clamp_to_unit(1 - low.straddling * ((1 - part_below(low, total)) / share)) *
                   clamp_to_unit(1 - high.straddling * (part_below(high, total) / share));
  }
  using ByLevel = std::array<float, kLevels>;
  return {std::max(1 - clear_volume, 0.0f), std::bit_cast<ByLevel>(clamp_to_unit(1 - clear_cells)),
          std::bit_cast<ByLevel>(slopes_per_cell(summary, optics))};
}

Fullness Fullness::times(float factor) const {
  // As odds, so that a full block stays full.
  const auto scaled = [=](float share) {
    return std::min(factor * share / (1 + std::min(factor - 1, 0.0f) * share), 1.0f);
  };
  Fullness part{.of_volume = scaled(of_volume), .hits = factor * hits};
  for (Level level = 0; level < kLevels; ++level) {
    part.of_cells[level] = scaled(of_cells[level]);
    part.slopes_per_cell[level] = factor * slopes_per_cell[level];
  }
  return part;
}

float predict_seen(const Footprint& footprint, const Fullness& fullness, int block_edge, bool is_part) {
  constexpr int kTileLevel = 2;  // A cell of this level is as large as a tile.
  const float met = footprint.path * footprint.pixel_size * footprint.pixel_size;
  const float side =
      (is_part ? 2 : 1) * (std::cbrt(met) + static_cast<float>(kVoxelsPerCell << kTileLevel) / block_edge);
  return (side < 1 ? side * side * side : 1) * fullness.of_cells[kTileLevel];
}

int scene_edge(int block, Level level) { return level == 0 ? kFinestCubeEdge : region_edge(block, level); }

SceneLayout::SceneLayout(const Geometry& geometry, const IndexBox& unclipped, bool has_gaps, bool has_regions)
    : block_edge(geometry.block) {
  const float blocks_across = std::cbrt(1.0f * unclipped.size(0) * unclipped.size(1) * unclipped.size(2));
  const float clipped = unclipped == geometry.grid() ? 0 : 1 / blocks_across;
  const float restarts = has_gaps ? kStartsAmongGaps : 0;
  for (Level level = 0; level < kLevels; ++level) {
    steps_per_edge[level] = block_length(geometry) / std::ranges::min(geometry.spacing) / (1 << level);
    aims_per_block[level] =
        std::clamp(1.0f / scene_edge(geometry.block, has_regions ? level : 0) + clipped, 1 / blocks_across, 1.0f);
    starts_per_block[level] = level == 0 || !has_regions ? 1 : std::min(aims_per_block[level] + restarts, 1.0f);
  }
}

std::array<float, kLevels> predict_effort(const Footprint& footprint, const Fullness& fullness, Float4 exact_share,
                                          const SceneLayout& layout) {
  if (layout.has_surfaces) return effort_of_surfaces(footprint, fullness, layout);
  // A block that the clip box cuts looks smaller than its distance says.
  const float pixels_across = std::max(std::sqrt(footprint.rays / kMeanOutlineArea), 1.0f);
  const auto widened = [&](float pixels) { return (1 + pixels / pixels_across) * (1 + pixels / pixels_across); };
  const Float4 steps_by_level = layout.steps_per_edge;
  const float lanes = footprint.rays * widened(kOverhangPixels);
  const Float4 starts = layout.starts_per_block * lanes;
  const Float4 steps = footprint.path * widened(kStepOverhangPixels) * steps_by_level + kEndSteps * lanes;

  const Float4 cells = std::bit_cast<Float4>(fullness.of_cells);
  const Float4 sampled = kCellOddsGain * cells / (1 + (kCellOddsGain - 1) * cells);
  const Float4 reach = footprint.pixel_size * steps_by_level + kLeastReachVoxels;
  const Float4 blended = fullness.of_volume + (sampled - fullness.of_volume) * reach / (1 + reach);

  constexpr float kPerClear = kEffortPerClearStep;
  Float4 in_beams{}, spread{}, range{};
  for (Level level = 0; level < kLevels; ++level) {
    const float pitch = footprint.pixel_size * steps_by_level[level];
    in_beams[level] = effort_share_in_beams(pitch), spread[level] = effort_per_spread_sample(pitch);
    range[level] = std::lerp(kNarrowBeamRange, kWideBeamRange, std::min(pitch, 2.0f));
  }
  const Float4 slopes = range * std::bit_cast<Float4>(fullness.slopes_per_cell);
  const Float4 pieces = larger(kLeastPiecesPerStep * blended, blended + slopes);
  const Float4 total = float{kEffortPerRay} * layout.aims_per_block * lanes + float{kEffortPerCrossing} * starts +
                       (kPerClear * in_beams + spread) * (steps + starts) * sampled +
                       (1 - kPerClear) * in_beams * steps * pieces + layout.effort_of_colour * steps * blended;

  // At least one ray is counted, since the survey can lose its way among very flat cells.
  const Float4 exact_steps = std::max(footprint.path, 1.0f) * steps_by_level + footprint.rays;
  const Float4 with_opacity = (fullness.of_volume + cells) / 2;
  const Float4 exact = float{kEffortPerExactCrossing} * footprint.rays +
                       (float{kEffortPerExactStep} * (kCostOfSkipping + (1 - kCostOfSkipping) * sampled) +
                        float{kEffortPerExactMean} * with_opacity) *
                           exact_steps;
  // Absurdly flat cells overflow. They are drawn in double precision, so a NaN there stands for a vast effort.
  const Float4 vast = Float4{} + 1e30f;
  const Float4 mixed = (1 - exact_share) * smaller(larger(total, Float4{}), vast) + exact_share * smaller(exact, vast);
  return std::bit_cast<std::array<float, kLevels>>(mixed);
}

}  // namespace dlvr
