#include "image/render/block_precision.h"

#include <algorithm>
#include <limits>

namespace dlvr {
namespace {

// A step is at most a voxel long, so both its samples lie in a box of this many cells a side.
constexpr int kCellsPerStep = 2;
constexpr size_t kMostSteepBoxes = 256;
constexpr ValueRange kNoValues{std::numeric_limits<float>::infinity(), -std::numeric_limits<float>::infinity()};

IndexBox with_border(IndexBox box) {
  for (int axis = 0; axis < 3; ++axis) box.low[axis] -= kBorder, box.high[axis] += kBorder;
  return box;
}

ValueRange range_of(const Cells& all, const IndexBox& cells) {
  ValueRange range = kNoValues;
  for (int z = cells.low[2]; z < cells.high[2]; ++z) {
    for (int y = cells.low[1]; y < cells.high[1]; ++y) {
      const int64_t first = all.box.offset({cells.low[0], y, z});
      for (int64_t n = first; n < first + cells.size(0); ++n) {
        range = {std::min(range.low, all.lows[n]), std::max(range.high, all.highs[n])};
      }
    }
  }
  return range;
}

IndexBox voxels_of(const Brick& brick, IndexBox cells) {
  for (int axis = 0; axis < 3; ++axis) {
    cells.low[axis] = brick.voxels.box.low[axis] + (cells.low[axis] << brick.fine_cells().shift);
    cells.high[axis] = brick.voxels.box.low[axis] + (cells.high[axis] << brick.fine_cells().shift) + 1;
  }
  return cells;
}

// Of all that a step can reach, if one of its samples mixes a voxel of the brick with the next along an axis.
ValueRange range_around(const BrickVoxels& voxels, const Index3& at, int axis) {
  constexpr int kReach = 2;
  IndexBox near;
  for (int n = 0; n < 3; ++n) {
    near.low[n] = voxels.box.low[n] + std::max(at[n] - kReach + (n == axis), 0);
    near.high[n] = std::min(voxels.box.low[n] + at[n] + kReach + 1, voxels.box.high[n]);
  }
  ValueRange range = kNoValues;
  for (int z = near.low[2]; z < near.high[2]; ++z) {
    for (int y = near.low[1]; y < near.high[1]; ++y) {
      for (int x = near.low[0]; x < near.high[0]; ++x) {
        const float value = voxels.at({x, y, z});
        range = {std::min(range.low, value), std::max(range.high, value)};  // Both pass over NaN.
      }
    }
  }
  return range;
}

// Whether no two neighbours in some cells differ by more than a step can bear.
bool is_smooth(const Brick& brick, const IndexBox& cells, const Optics& optics, const Sensitivity& values,
               const Rounding& rounding) {
  const double most_change = rounding.most_change(values);
  // The steepest part of a peak is often too far from the values that show for one step to reach both.
  const auto is_steep = [&](const Index3& at, int axis, float one, float other) {
    if (!(values.change_between(one, other) > most_change)) return false;
    const ValueRange range = range_around(brick.voxels, at, axis);
    const Sensitivity near = optics.sensitivities.over(range.low, range.high);
    return near.change_between(one, other) > rounding.most_change(near);
  };
  const IndexBox& box = brick.voxels.box;
  const int64_t strides[] = {1, box.size(0), int64_t{box.size(0)} * box.size(1)};
  const VoxelPointer voxels = brick.voxels.values();
  Index3 first{}, last{};
  for (int axis = 0; axis < 3; ++axis) {
    first[axis] = cells.low[axis] << brick.fine_cells().shift;
    last[axis] = std::min(cells.high[axis] << brick.fine_cells().shift, box.size(axis) - 1);
  }
  for (Index3 at = first; at[2] <= last[2]; ++at[2]) {
    for (at[1] = first[1]; at[1] <= last[1]; ++at[1]) {
      for (at[0] = first[0]; at[0] <= last[0]; ++at[0]) {
        const int64_t n = at[0] + at[1] * strides[1] + at[2] * strides[2];
        for (int axis = 0; axis < 3; ++axis) {
          if (at[axis] < last[axis] && is_steep(at, axis, voxels[n], voxels[n + strides[axis]])) return false;
        }
      }
    }
  }
  return true;
}

// Values that lie far apart do no harm to each other, so a box that fails is tried in halves, and at last by voxels.
bool allows_cells(const Brick& brick, const IndexBox& cells, const Optics& optics, const Rounding& rounding,
                  std::vector<IndexBox>* steep) {
  const ValueRange range = range_of(brick.fine_cells(), cells);
  const Sensitivity values = optics.sensitivities.over(range.low, range.high);
  const double most_change = rounding.most_change(values);
  if (values.opacity == 0 || values.change_between(range.low, range.high) <= most_change) return true;
  if (most_change < 0) return false;
  const int axis = std::ranges::max({2, 1, 0}, {}, [&](int n) { return cells.size(n); });
  if (cells.size(axis) <= kCellsPerStep) {
    if (is_smooth(brick, cells, optics, values, rounding)) return true;
    if (steep) steep->push_back(voxels_of(brick, cells));
    return steep && steep->size() <= kMostSteepBoxes;
  }
  IndexBox lower = cells, upper = cells;
  upper.low[axis] = cells.low[axis] + cells.size(axis) / 2;
  lower.high[axis] = upper.low[axis] + kCellsPerStep - 1;
  return allows_cells(brick, lower, optics, rounding, steep) && allows_cells(brick, upper, optics, rounding, steep);
}

}  // namespace

Precision precision_for(const Brick& brick, const IndexBox& voxels, const Optics& optics, const Sensitivity& whole,
                        const Rounding& rounding, std::vector<IndexBox>* steep) {
  // No data drops a step whole, so however near a sample is to its edge, the side that it falls on shows.
  const bool edges_show = rounding.shows_edges && brick.has_no_data_in(with_border(voxels));
  if (edges_show && rounding.crowds_planes) return Precision::doubles;
  // Values that floats cannot draw at all could spoil the other rays of a beam.
  if (rounding.most_change(whole) < 0) steep = nullptr;
  const auto are_gentle = [&](const Cells& cells) {
    return whole.change_at(cells.steepness) <= rounding.most_change(whole);
  };
  const bool values_fit = are_gentle(brick.coarse_cells()) || are_gentle(brick.fine_cells()) ||
                          allows_cells(brick, brick.fine_cells().around(voxels), optics, rounding, steep);
  if (!values_fit) return Precision::doubles;
  return edges_show ? Precision::checked : Precision::floats;
}

}  // namespace dlvr
