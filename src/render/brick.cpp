#include "render/brick.h"

#include <algorithm>
#include <limits>

#include "base/check.h"
#include "render/caster.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "render/brick.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "render/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// For each x, the range over the rows that one row of cells spans.
template <class Tag>
void measure_columns(Tag tag, const Voxels& voxels, int cell_y, int cell_z, float* lows, float* highs) {
  const IndexBox& box = voxels.box;
  const int width = box.size(0), lanes = hn::Lanes(tag), y = cell_y * kCellSide, z = cell_z * kCellSide;
  const int rows = std::min(kCellSide + 1, box.size(1) - y), planes = std::min(kCellSide + 1, box.size(2) - z);
  const int64_t plane_size = int64_t{width} * box.size(1);
  for (int next = 0; next < width; next += lanes) {
    const int x = std::min(next, width - lanes);
    auto low = hn::Set(tag, kInfinity), high = hn::Set(tag, -kInfinity);
    for (int plane = 0; plane < planes; ++plane) {
      const float* first = &voxels.values[(z + plane) * plane_size + y * width + x];
      auto plane_low = hn::Set(tag, kInfinity), plane_high = hn::Set(tag, -kInfinity);
      for (int row = 0; row < rows; ++row) {
        const auto values = hn::LoadU(tag, first + row * width);
        plane_low = min_skipping_nan(values, plane_low), plane_high = max_skipping_nan(values, plane_high);
      }
      low = hn::Min(low, plane_low), high = hn::Max(high, plane_high);
    }
    hn::StoreU(low, tag, lows + x);
    hn::StoreU(high, tag, highs + x);
  }
}

void measure_cells(Brick& brick) {
  const int width = brick.voxels.box.size(0);
  std::vector<float> lows(width + kCellSide, kInfinity), highs(width + kCellSide, -kInfinity);
  float *cell_low = brick.cell_lows.data(), *cell_high = brick.cell_highs.data();
  for (int z = 0; z < brick.cells.size(2); ++z) {
    for (int y = 0; y < brick.cells.size(1); ++y) {
      if (width >= kLanes) {
        measure_columns(kFloats, brick.voxels, y, z, lows.data(), highs.data());
      } else {
        measure_columns(hn::CappedTag<float, kWindowSide>(), brick.voxels, y, z, lows.data(), highs.data());
      }
      for (int x = 0; x < width - 1; x += kCellSide) {
        *cell_low++ =
            std::min(std::min(std::min(lows[x], lows[x + 1]), std::min(lows[x + 2], lows[x + 3])), lows[x + 4]);
        *cell_high++ =
            std::max(std::max(std::max(highs[x], highs[x + 1]), std::max(highs[x + 2], highs[x + 3])), highs[x + 4]);
      }
    }
  }
  Floats low = splat(kInfinity), high = splat(-kInfinity);
  for (int64_t n = 0; n < brick.cells.count(); n += kLanes) {
    low = hn::Min(low, load(&brick.cell_lows[n])), high = hn::Max(high, load(&brick.cell_highs[n]));
  }
  brick.range = {hn::GetLane(hn::MinOfLanes(kFloats, low)), hn::GetLane(hn::MaxOfLanes(kFloats, high))};
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(measure_cells);

// The box with a border past each face of the volume that it touches, and at least a window wide.
IndexBox with_borders(const Geometry& geometry, const Voxels& voxels) {
  const IndexBox volume = geometry.voxels_of(geometry.grid(), voxels.level);
  IndexBox box = voxels.box;
  for (int axis = 0; axis < 3; ++axis) {
    if (box.low[axis] == 0) box.low[axis] -= kBorder;
    if (box.high[axis] == volume.high[axis]) box.high[axis] += kBorder;
    box.high[axis] = std::max(box.high[axis], box.low[axis] + kWindowSide);
  }
  return box;
}

Voxels repeat_faces(const Voxels& source, const IndexBox& box) {
  Voxels wide{source.level, box, {}};
  wide.values.reserve(box.count());
  const IndexBox& from = source.box;
  for (int z = box.low[2]; z < box.high[2]; ++z) {
    for (int y = box.low[1]; y < box.high[1]; ++y) {
      const float* row = &source.values[from.offset(
          {from.low[0], std::clamp(y, from.low[1], from.high[1] - 1), std::clamp(z, from.low[2], from.high[2] - 1)})];
      wide.values.insert(wide.values.end(), from.low[0] - box.low[0], row[0]);
      wide.values.insert(wide.values.end(), row, row + from.size(0));
      wide.values.insert(wide.values.end(), box.high[0] - from.high[0], row[from.size(0) - 1]);
    }
  }
  return wide;
}

}  // namespace

Brick::Brick(const Geometry& geometry, Voxels source) {
  DLVR_CHECK(source.box.count() > 0 && std::ssize(source.values) == source.box.count());
  const IndexBox box = with_borders(geometry, source);
  voxels = box == source.box ? std::move(source) : repeat_faces(source, box);
  for (int axis = 0; axis < 3; ++axis) cells.high[axis] = (box.size(axis) - 2) / kCellSide + 1;
  cell_lows.assign(cells.count() + kCellPadding, std::numeric_limits<float>::infinity());
  cell_highs.assign(cells.count() + kCellPadding, -std::numeric_limits<float>::infinity());
  HWY_DYNAMIC_DISPATCH(measure_cells)(*this);
}

std::shared_ptr<const Brick> make_brick(const Geometry& geometry, Voxels voxels) {
  return std::make_shared<Brick>(geometry, std::move(voxels));
}

size_t memory_bytes(const Brick& brick) {
  return sizeof(Brick) + sizeof(float) * (brick.voxels.values.capacity() + 2 * brick.cell_lows.size());
}

}  // namespace dlvr
#endif
