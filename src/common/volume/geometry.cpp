#include "common/volume/geometry.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "common/base/fault.h"

namespace dlvr {
namespace {

constexpr int32_t kMaxSide = 1 << 20;

int32_t divide_up(int32_t a, int32_t b) { return (a + b - 1) / b; }

void require(bool holds, const std::string& message) {
  if (!holds) throw Fault(FaultKind::bad_input, "bad_dataset", message);
}

}  // namespace

bool IndexBox::contains(const IndexBox& other) const {
  for (int axis = 0; axis < 3; ++axis) {
    if (other.low[axis] < low[axis] || other.high[axis] > high[axis]) return false;
  }
  return true;
}

IndexBox Geometry::grid() const {
  return {{}, {divide_up(shape[0], block), divide_up(shape[1], block), divide_up(shape[2], block)}};
}

IndexBox Geometry::cell_around(const Index3& at, int edge) const {
  IndexBox cell = grid();
  for (int axis = 0; axis < 3; ++axis) {
    cell.low[axis] = at[axis] / edge * edge;
    cell.high[axis] = std::min(cell.high[axis], cell.low[axis] + edge);
  }
  return cell;
}

IndexBox Geometry::voxels_of(const IndexBox& blocks, Level level, int margin) const {
  const int edge = block >> level;
  IndexBox voxels;
  for (int axis = 0; axis < 3; ++axis) {
    voxels.low[axis] = std::max(blocks.low[axis] * edge - margin, 0);
    voxels.high[axis] = std::min(blocks.high[axis] * edge + margin, divide_up(shape[axis], 1 << level));
  }
  return voxels;
}

Box Geometry::bounds_of(const IndexBox& blocks) const {
  const IndexBox voxels = voxels_of(blocks);
  Box bounds;
  for (int axis = 0; axis < 3; ++axis) {
    bounds.min[axis] = origin[axis] + spacing[axis] * voxels.low[axis];
    bounds.max[axis] = origin[axis] + spacing[axis] * voxels.high[axis];
  }
  return bounds;
}

void validate(const Geometry& geometry) {
  require(geometry.block >= 16 && geometry.block <= 256 && std::has_single_bit(static_cast<unsigned>(geometry.block)),
          "block must be 16, 32, 64, 128 or 256");
  for (int axis = 0; axis < 3; ++axis) {
    require(geometry.shape[axis] >= 1 && geometry.shape[axis] <= kMaxSide,
            fmt::format("shape must be from 1 to {} along each axis", kMaxSide));
    require(std::isfinite(geometry.origin[axis]), "origin must be finite");
    require(geometry.spacing[axis] > 0 && std::isfinite(geometry.spacing[axis] * geometry.shape[axis]),
            "spacing must be positive and finite");
  }
  require(geometry.grid().count() <= kMaxBlocksPerTimestep,
          fmt::format("shape and block give over {} blocks: use a larger block", kMaxBlocksPerTimestep));
}

}  // namespace dlvr
