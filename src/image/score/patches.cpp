#include "image/score/patches.h"

#include <algorithm>

namespace dlvr {
namespace {

constexpr IndexBox kPatchGrid{{}, {kPatchesPerEdge, kPatchesPerEdge, kPatchesPerEdge}};

constexpr int kRounds = 8;

// Positions among the bands.
struct BandRange {
  float low = 0, high = 0;

  float distance_to(const BandRange& other) const {
    return (low - other.low) * (low - other.low) + (high - other.high) * (high - other.high);
  }
};

// A patch past the volume's faces repeats the last voxels before them.
BandRange range_of_patch(const Voxels& voxels, const IndexBox& own, int edge, const Index3& patch,
                         const Summary& summary) {
  IndexBox box;
  for (int axis = 0; axis < 3; ++axis) {
    box.low[axis] = std::min(own.low[axis] + edge * patch[axis], own.high[axis] - 1);
    box.high[axis] = std::min(box.low[axis] + edge, own.high[axis]);
  }
  float low = summary.max, high = summary.min;
  for (int z = box.low[2]; z < box.high[2]; ++z) {
    for (int y = box.low[1]; y < box.high[1]; ++y) {
      const float* row = &voxels.values[voxels.box.offset({box.low[0], y, z})];
      for (int x = 0; x < box.size(0); ++x) {
        if (!std::isfinite(row[x])) continue;
        low = std::min(low, row[x]);
        high = std::max(high, row[x]);
      }
    }
  }
  return {band_position(summary, low), band_position(summary, high)};
}

}  // namespace

// The kinds are found by k-means.
PatchMap map_patches(const Voxels& voxels, const IndexBox& own, int block_edge, const Summary& summary) {
  std::array<BandRange, kPatches> ranges;
  for (int n = 0; n < kPatches; ++n)
    ranges[n] = range_of_patch(voxels, own, block_edge / kPatchesPerEdge, kPatchGrid.at(n), summary);
  const auto [lowest, highest] =
      std::ranges::minmax(ranges, {}, [](const BandRange& range) { return range.low + range.high; });
  std::array<BandRange, kPatchKinds> centres;
  for (int kind = 0; kind < kPatchKinds; ++kind) {
    const float part = kind / (kPatchKinds - 1.0f);
    centres[kind] = {std::lerp(lowest.low, highest.low, part), std::lerp(lowest.high, highest.high, part)};
  }

  PatchMap map;
  for (int round = 0; round < kRounds; ++round) {
    std::array<BandRange, kPatchKinds> sums{};
    std::array<int, kPatchKinds> counts{};
    map.packed_kinds = {};
    for (int n = 0; n < kPatches; ++n) {
      const int kind = std::ranges::min_element(
                           centres, {}, [&](const BandRange& centre) { return centre.distance_to(ranges[n]); }) -
                       centres.begin();
      map.packed_kinds[n / 4] |= kind << (n % 4 * 2);
      sums[kind] = {sums[kind].low + ranges[n].low, sums[kind].high + ranges[n].high};
      ++counts[kind];
    }
    for (int kind = 0; kind < kPatchKinds; ++kind) {
      if (counts[kind] > 0) centres[kind] = {sums[kind].low / counts[kind], sums[kind].high / counts[kind]};
    }
  }
  for (int kind = 0; kind < kPatchKinds; ++kind) {
    map.lows[kind] = std::lround(centres[kind].low * PatchMap::kStepsPerBand);
    map.highs[kind] = std::lround(centres[kind].high * PatchMap::kStepsPerBand);
  }
  return map;
}

}  // namespace dlvr
