#include "image/score/summary.h"

#include <algorithm>
#include <bit>
#include <cfloat>

#include "image/score/cells.h"
#include "image/score/extent.h"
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

// Also counts the block's own voxels without data.
void note_range(const Voxels& voxels, const Extent& finite, const IndexBox& own, Summary& summary) {
  summary.min = std::min(finite.low(), FLT_MAX);
  summary.max = std::max(finite.high(), -FLT_MAX);
  if (summary.max > 0)
    summary.least_positive = summary.min > 0 ? summary.min : extent_of(voxels, voxels.box, Extent(FLT_TRUE_MIN)).low();
  if (finite.count() < voxels.box.count()) summary.no_data = own.count() - extent_of(voxels, own).count();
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
  const Extent finite = extent_of(levels[0], levels[0].box);
  note_range(levels[0], finite, own, summary);
  if (!summary.has_data()) return summary;
  summary.knee = choose_knee(levels[0], summary);
  summary.outliers = find_outliers(levels[0], finite.count(), summary);
  cast_probes(levels, own, tree.geometry().block, summary);
  const auto edges = band_edges(summary);
  summary.straddling = {straddling_cells(levels[0], edges), straddling_cells(levels[3], edges)};
  summary.patches = map_patches(levels[0], own, tree.geometry().block, summary);
  return summary;
}

}  // namespace dlvr
