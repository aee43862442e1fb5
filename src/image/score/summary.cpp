#include "image/score/summary.h"

#include <algorithm>
#include <bit>
#include <cfloat>

#include "image/score/cells.h"
#include "image/score/outliers.h"
#include "image/score/patches.h"
#include "image/score/probes.h"

namespace dlvr {
namespace {

constexpr double kLogByteStepsPerOctave = 12;
constexpr int kLogByteOfOne = 231;
constexpr float kLeastKneeShare = 0x1p-30f;  // Of the largest magnitude.

// Like asinh(value / knee), with a double's bits standing in for its logarithm.
double warp(double value, double knee) {
  return std::copysign(std::bit_cast<int64_t>(std::abs(value) + knee) - std::bit_cast<int64_t>(knee), value);
}

double unwarp(double warped, double knee) {
  const int64_t bits = std::bit_cast<int64_t>(knee) + static_cast<int64_t>(std::abs(warped));
  return std::copysign(std::bit_cast<double>(bits) - knee, warped);
}

float least_knee(const Summary& summary) { return std::max(-summary.min, summary.max) * kLeastKneeShare; }

void find_range(const Voxels& voxels, Summary& summary) {
  constexpr size_t kLanes = 16;  // Separate running extremes, which the compiler keeps in vectors.
  std::array<float, kLanes> low, high, positive;
  low.fill(INFINITY);
  positive.fill(INFINITY);
  high.fill(-INFINITY);
  const auto take = [&](size_t lane, float value) {
    const float finite_or_nan = value + (value - value);  // NOLINT(misc-redundant-expression)
    low[lane] = finite_or_nan < low[lane] ? finite_or_nan : low[lane];
    high[lane] = finite_or_nan > high[lane] ? finite_or_nan : high[lane];
    const float above_zero = value > 0 ? value : INFINITY;
    positive[lane] = above_zero < positive[lane] ? above_zero : positive[lane];
  };
  size_t n = 0;
  for (; n + kLanes <= voxels.values.size(); n += kLanes) {
    for (size_t lane = 0; lane < kLanes; ++lane) take(lane, voxels.values[n + lane]);
  }
  for (; n < voxels.values.size(); ++n) take(0, voxels.values[n]);
  summary.min = std::min(std::ranges::min(low), FLT_MAX);
  summary.max = std::max(std::ranges::max(high), -FLT_MAX);
  if (summary.max > 0) summary.least_positive = std::ranges::min(positive);
}

uint32_t count_no_data(const Voxels& voxels, const IndexBox& own) {
  uint32_t count = 0;
  for (int z = own.low[2]; z < own.high[2]; ++z) {
    for (int y = own.low[1]; y < own.high[1]; ++y) {
      const float* row = &voxels.values[voxels.box.offset({own.low[0], y, z})];
      for (int x = 0; x < own.size(0); ++x) count += !std::isfinite(row[x]);
    }
  }
  return count;
}

// Values of one sign are mostly drawn on a log scale, and values of both signs on a linear one.
float choose_knee(const Voxels& voxels, const Summary& summary) {
  constexpr size_t kSamples = 256;
  const float largest = std::max(-summary.min, summary.max);
  std::vector<float> sizes{largest};
  for (size_t n = 0; n < voxels.values.size(); n += voxels.values.size() / kSamples | 1) {
    if (std::isnormal(voxels.values[n])) sizes.push_back(std::abs(voxels.values[n]));
  }
  const auto ranked = [&](int part) {
    const auto chosen = sizes.begin() + std::ssize(sizes) / part;
    std::ranges::nth_element(sizes, chosen);
    return *chosen;
  };
  const float median = ranked(2), knee = summary.min < 0 && summary.max > 0 ? median : ranked(16);
  // A knee that will be raised does not shape the bands, so it is free to tell more of the voxels in the lowest.
  return std::max(knee, std::min(median, least_knee(summary)));
}

}  // namespace

LogByte to_log_byte(double value) {
  if (!(value > 0)) return LogByte{0};
  return static_cast<LogByte>(
      std::clamp(std::round(std::log2(value) * kLogByteStepsPerOctave) + kLogByteOfOne, 0., 255.));
}

const std::array<float, 256> kLogByteValues = [] {
  std::array<float, 256> values{};
  for (int byte = 1; byte < 256; ++byte) values[byte] = std::exp2((byte - kLogByteOfOne) / kLogByteStepsPerOctave);
  return values;
}();

std::array<int, kPatchKinds> PatchMap::counts() const {
  constexpr uint64_t kLowBits = 0x5555'5555'5555'5555;
  std::array<int, kPatchKinds> counts{};
  for (const uint64_t word : std::bit_cast<std::array<uint64_t, 2>>(packed_kinds)) {
    for (int kind = 0; kind < kPatchKinds; ++kind) {
      const uint64_t differences = word ^ kind * kLowBits;
      counts[kind] += std::popcount(~(differences | differences >> 1) & kLowBits);
    }
  }
  return counts;
}

double knee_of(const Summary& summary) {
  const float knee = std::max(summary.knee, least_knee(summary));
  return knee > 0 && knee <= FLT_MAX ? knee : 1;
}

std::array<double, kBands + 1> band_edges(const Summary& summary) {
  const double knee = knee_of(summary);
  const double low = warp(summary.min, knee), width = (warp(summary.max, knee) - low) / kBands;
  std::array<double, kBands + 1> edges{summary.min};
  for (int band = 1; band < kBands; ++band) {
    edges[band] = std::clamp<double>(unwarp(low + band * width, knee), summary.min, summary.max);
  }
  edges[kBands] = summary.max;
  return edges;
}

bool is_knee_raised(const Summary& summary) { return summary.knee <= least_knee(summary); }

float band_position(const Summary& summary, double value) {
  const double knee = knee_of(summary), low = warp(summary.min, knee);
  return kBands * (warp(value, knee) - low) / std::max(warp(summary.max, knee) - low, 1.0);
}

Summary summarize(const BlockTree& tree, BlockId block, const BlockLevels& levels) {
  const IndexBox own = tree.voxels_of(tree.leaf(block));
  Summary summary;
  find_range(levels[0], summary);
  summary.no_data = count_no_data(levels[0], own);
  if (!summary.has_data()) return summary;
  summary.knee = choose_knee(levels[0], summary);
  summary.outliers = find_outliers(levels[0], summary);
  cast_probes(levels, own, tree.geometry().block, summary);
  const auto edges = band_edges(summary);
  summary.straddling = {straddling_cells(levels[0], edges), straddling_cells(levels[3], edges)};
  summary.patches = map_patches(levels[0], own, tree.geometry().block, summary);
  return summary;
}

}  // namespace dlvr
