#include "image/score/cells.h"

#include <algorithm>

namespace dlvr {
namespace {

// Widens each range to take in the row's voxel, unless that is NaN.
void widen(std::span<float> lows, std::span<float> highs, const float* row) {
  for (size_t x = 0; x < lows.size(); ++x) {
    const float value = row[x];
    lows[x] = value < lows[x] ? value : lows[x];
    highs[x] = value > highs[x] ? value : highs[x];
  }
}

}  // namespace

// A cell reaches from its corner to kVoxelsPerCell further along each axis.
std::array<LogByte, kBands> straddling_cells(const Voxels& voxels, const std::array<double, kBands + 1>& edges) {
  std::array<float, kBands> thresholds;
  std::copy_n(edges.begin(), kBands, thresholds.begin());
  const IndexBox& box = voxels.box;
  IndexBox cells;
  for (int axis = 0; axis < 3; ++axis) cells.high[axis] = std::max(1, (box.size(axis) + 1) / kVoxelsPerCell);
  const auto end_of = [&](int axis, int start) { return std::min(start + kVoxelsPerCell + 1, box.size(axis)); };
  std::array<int, kBands> counts{};
  std::vector<float> lows(box.size(0)), highs(box.size(0));
  for (int first_z = 0; first_z < kVoxelsPerCell * cells.high[2]; first_z += kVoxelsPerCell) {
    for (int first_y = 0; first_y < kVoxelsPerCell * cells.high[1]; first_y += kVoxelsPerCell) {
      std::ranges::fill(lows, INFINITY);
      std::ranges::fill(highs, -INFINITY);
      for (int z = first_z; z < end_of(2, first_z); ++z) {
        for (int y = first_y; y < end_of(1, first_y); ++y)
          widen(lows, highs, &voxels.values[box.offset({box.low[0], box.low[1] + y, box.low[2] + z})]);
      }
      for (int first_x = 0; first_x < kVoxelsPerCell * cells.high[0]; first_x += kVoxelsPerCell) {
        float low = INFINITY, high = -INFINITY;
        for (int x = first_x; x < end_of(0, first_x); ++x) {
          low = std::min(low, lows[x]);
          high = std::max(high, highs[x]);
        }
        for (int band = 0; band < kBands; ++band) counts[band] += (low <= thresholds[band]) & (high > thresholds[band]);
      }
    }
  }
  std::array<LogByte, kBands> shares;
  std::ranges::transform(counts, shares.begin(), [&](double count) { return to_log_byte(count / cells.count()); });
  return shares;
}

}  // namespace dlvr
