#include "image/score/cells.h"

#include <algorithm>
#include <cstring>

#include "image/score/lanes.h"

namespace dlvr {
namespace {

// The least and the greatest of the voxels from `corner` to kVoxelsPerCell further along each axis.
std::pair<float, float> range_of_cell(const Voxels& voxels, const Index3& corner) {
  static_assert(kVoxelsPerCell == 4, "two overlapping vectors make a cell's row");
  const int64_t row = voxels.box.size(0), plane = row * voxels.box.size(1);
  const float* first = &voxels.values[voxels.box.offset(corner)];
  const auto reach = [&](int axis) { return std::min(kVoxelsPerCell, voxels.box.high[axis] - 1 - corner[axis]); };
  Float4 low = Float4{} + INFINITY, high = -low;
  for (int z = 0; z <= reach(2); ++z) {
    for (int y = 0; y <= reach(1); ++y) {
      const float* v = first + y * row + z * plane;
      Float4 left, right;
      if (reach(0) == kVoxelsPerCell) {
        std::memcpy(&left, v, sizeof left);
        std::memcpy(&right, v + 1, sizeof right);
      } else {
        left = right = Float4{v[0], v[std::min(1, reach(0))], v[std::min(2, reach(0))], v[reach(0)]};
      }
      low = smaller(left, smaller(right, low));
      high = larger(left, larger(right, high));
    }
  }
  return {std::min({low[0], low[1], low[2], low[3]}), std::max({high[0], high[1], high[2], high[3]})};
}

}  // namespace

std::array<LogByte, kBands> straddling_cells(const Voxels& voxels, const std::array<double, kBands + 1>& edges) {
  std::array<float, kBands> thresholds;
  std::copy_n(edges.begin(), kBands, thresholds.begin());
  IndexBox cells;
  for (int axis = 0; axis < 3; ++axis) cells.high[axis] = std::max(1, (voxels.box.size(axis) + 1) / kVoxelsPerCell);
  std::array<int, kBands> counts{};
  for (int64_t n = 0; n < cells.count(); ++n) {
    Index3 corner = cells.at(n);
    for (int axis = 0; axis < 3; ++axis) corner[axis] = voxels.box.low[axis] + kVoxelsPerCell * corner[axis];
    const auto [low, high] = range_of_cell(voxels, corner);
    for (int band = 0; band < kBands; ++band) counts[band] += (low <= thresholds[band]) & (high > thresholds[band]);
  }
  std::array<LogByte, kBands> shares;
  std::ranges::transform(counts, shares.begin(), [&](double count) { return to_log_byte(count / cells.count()); });
  return shares;
}

}  // namespace dlvr
