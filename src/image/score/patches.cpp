#include "image/score/patches.h"

#include <algorithm>

#include "image/score/extent.h"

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

// A patch past the volume's faces repeats the last voxels before them. Row by row through the block, since a patch's
// own rows are too short for the processor to read ahead.
std::array<BandRange, kPatches> ranges_of_patches(const Voxels& voxels, const IndexBox& own, int edge,
                                                  const Summary& summary) {
  const auto side = [&](int axis, int patch) {
    const int low = std::min(own.low[axis] + edge * patch, own.high[axis] - 1);
    return std::pair(low, std::min(low + edge, own.high[axis]));
  };
  std::array<BandRange, kPatches> ranges;
  for (int first = 0; first < kPatches; first += kPatchesPerEdge) {
    const auto [low_y, high_y] = side(1, kPatchGrid.at(first)[1]);
    const auto [low_z, high_z] = side(2, kPatchGrid.at(first)[2]);
    std::vector<Extent> extents(kPatchesPerEdge);
    for (int z = low_z; z < high_z; ++z) {
      for (int y = low_y; y < high_y; ++y) {
        for (int n = 0; n < kPatchesPerEdge; ++n) {
          const auto [low_x, high_x] = side(0, n);
          extents[n].add(std::span(voxels.values).subspan(voxels.box.offset({low_x, y, z}), high_x - low_x));
        }
      }
    }
    for (int n = 0; n < kPatchesPerEdge; ++n) {
      ranges[first + n] = {band_position(summary, std::min(summary.max, extents[n].low())),
                           band_position(summary, std::max(summary.min, extents[n].high()))};
    }
  }
  return ranges;
}

}  // namespace

// The kinds are found by k-means.
PatchMap map_patches(const Voxels& voxels, const IndexBox& own, int block_edge, const Summary& summary) {
  const auto ranges = ranges_of_patches(voxels, own, block_edge / kPatchesPerEdge, summary);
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
