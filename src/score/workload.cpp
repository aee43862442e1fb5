#include "score/workload.h"

#include <algorithm>
#include <bit>

#include "volume/effort.h"

namespace dlvr {
namespace {

// The caster moves rays in packets, and pays for every lane while any has work. These were fitted to its counts.
constexpr float kOverhangPixels = 2.3f;      // How much wider packets make a block look.
constexpr float kStepOverhangPixels = 4.7f;  // The same for steps, as a packet's rays also enter and leave apart.
constexpr float kEndSamples = 2.2f;          // For each ray, beyond one a step.
constexpr float kCellOddsGain = 1.25f;       // A step at a tinted cell's edge is sampled too.
constexpr float kLeastReachVoxels = 0.2f;    // From a tinted value to a step that is blended with it.

constexpr float kPiecesPerStep = 1.15f;

constexpr Float4 kWayToCoarsest{0, 0.22f, 0.53f, 1};  // For the share of straddling cells, by level.

// How a block's volume and cells lie about one value. Lanes run by level.
struct Split {
  float share_below = 0;
  Float4 straddling{};
};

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

// The part of the straddling cells' volume that lies below the value. The rarer side has the smaller part.
float part_below(const Split& split, float total) {
  const float below = std::sqrt(split.share_below), above = std::sqrt(std::max(total - split.share_below, 1e-9f));
  return below / (below + above);
}

}  // namespace

Fullness fullness_of(const Summary& summary, const Palette& palette) {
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
  return {std::max(1 - clear_volume, 0.0f), std::bit_cast<std::array<float, kLevels>>(clamp_to_unit(1 - clear_cells))};
}

std::array<float, kLevels> predict_effort(const Footprint& footprint, const Fullness& fullness, float steps_per_edge) {
  const auto widened = [&](float pixels) {
    return (1 + pixels * footprint.pixel_size) * (1 + pixels * footprint.pixel_size);
  };
  const Float4 steps_by_level = steps_per_edge * Float4{1, 0.5f, 0.25f, 0.125f};
  const float lanes = footprint.rays * widened(kOverhangPixels);
  const Float4 samples = footprint.path * widened(kStepOverhangPixels) * steps_by_level + kEndSamples * lanes;

  const Float4 cells = std::bit_cast<Float4>(fullness.of_cells);
  const Float4 sampled = kCellOddsGain * cells / (1 + (kCellOddsGain - 1) * cells);
  const Float4 reach = footprint.pixel_size * steps_by_level + kLeastReachVoxels;
  const Float4 blended = fullness.of_volume + (sampled - fullness.of_volume) * reach / (1 + reach);

  constexpr float kPerClear = kEffortPerClearStep;
  Float4 per_sample{};
  for (Level level = 0; level < kLevels; ++level) {
    per_sample[level] = kPerClear + effort_per_spread_sample(footprint.pixel_size * steps_by_level[level]);
  }
  const Float4 total = std::bit_cast<Float4>(kEffortPerRay) * lanes + per_sample * samples * sampled +
                       (1 - kPerClear) * kPiecesPerStep * (samples - lanes) * blended;
  return std::bit_cast<std::array<float, kLevels>>(total);
}

}  // namespace dlvr
