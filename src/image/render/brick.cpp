#include "image/render/brick.h"

#include <algorithm>
#include <cstring>
#include <limits>
#include <utility>

#include "common/base/check.h"
#include "common/base/huge_pages.h"
#include "common/volume/left_out.h"
#include "image/render/caster.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "image/render/brick.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "image/render/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

struct Ranges {
  float *lows, *highs;
};

// out[n] covers in[n], in[n + stride] and so on, kMost in all, or `count` if that is fewer. `length` is at least a
// vector.
template <int kMost>
HWY_INLINE void merge(const float* lows, const float* highs, int64_t stride, int count, int64_t length, Ranges out) {
  int64_t offsets[kMost];
  unrolled<kMost>([&](int k) { offsets[k] = std::min(k, count - 1) * stride; });
  for (int64_t next = 0; next < length; next += kLanes) {
    const int64_t n = std::min(next, length - kLanes);
    auto low = splat(kInfinity), high = splat(-kInfinity);
    unrolled<kMost>([&](int k) {
      low = min_skipping_nan(load(lows + n + offsets[k]), low);
      high = max_skipping_nan(load(highs + n + offsets[k]), high);
    });
    store(low, out.lows + n);
    store(high, out.highs + n);
  }
}

// Lane n covers from[n * kSide] to from[n * kSide + kSide].
template <int kSide, class Pick>
HWY_INLINE Floats merge_along_row(const float* from, Pick pick) {
  const auto row = [&](int n) { return pick(load(from + n * kLanes), load(from + n * kLanes + 1)); };
  return kLanes > 1 ? reduce_groups<kSide>(row, pick) : fold<kSide>(row, pick);
}

// Merges planes, then rows, then neighbours in a row, so that the passes over the most values are the simplest.
template <int kSide>
void measure_cells_of(Brick& brick) {
  const IndexBox &box = brick.voxels.box, &cells = brick.cells;
  const int64_t width = box.size(0), area = width * box.size(1), row_room = (cells.size(0) + kLanes) * kSide + 1;
  std::vector<float> planes(2 * (area + row_room)), rows(2 * row_room * cells.size(1));
  const Ranges slab{planes.data(), planes.data() + area + row_room};
  const auto row_of = [&](int y) { return Ranges{&rows[2 * y * row_room], &rows[(2 * y + 1) * row_room]}; };
  for (int z = 0; z < cells.size(2); ++z) {
    const float* first = &brick.voxels.values[z * kSide * area];
    merge<kSide + 1>(first, first, area, box.size(2) - z * kSide, area, slab);
    for (int y = 0; y < cells.size(1); ++y) {
      const int64_t at = y * kSide * width;
      merge<kSide + 1>(slab.lows + at, slab.highs + at, width, box.size(1) - y * kSide,
                       std::max<int64_t>(width, kLanes), row_of(y));
      std::fill_n(row_of(y).lows + width, kSide - 1, kInfinity);
      std::fill_n(row_of(y).highs + width, kSide - 1, -kInfinity);
    }
    // Whole vectors spill into the next row of cells, which is written later, or into the padding.
    for (int y = 0; y < cells.size(1); ++y) {
      for (int x = 0; x < cells.size(0); x += kLanes) {
        const int64_t cell = cells.offset({x, y, z});
        store(merge_along_row<kSide>(row_of(y).lows + x * kSide, Least()), &brick.cell_lows[cell]);
        store(merge_along_row<kSide>(row_of(y).highs + x * kSide, Greatest()), &brick.cell_highs[cell]);
      }
    }
  }
}

HWY_FLATTEN void measure_cells(Brick& brick) {
  const int64_t count = brick.cells.count();
  brick.cell_lows.resize(count + kCellPadding);
  brick.cell_highs.resize(count + kCellPadding);
  brick.cell_shift == 1 ? measure_cells_of<2>(brick) : measure_cells_of<4>(brick);
  std::fill_n(&brick.cell_lows[count], kCellPadding, kInfinity);
  std::fill_n(&brick.cell_highs[count], kCellPadding, -kInfinity);
  Floats low = splat(kInfinity), high = splat(-kInfinity);
  for (int64_t n = 0; n < count; n += kLanes) {
    low = hn::Min(low, load(&brick.cell_lows[n])), high = hn::Max(high, load(&brick.cell_highs[n]));
  }
  brick.range = {hn::GetLane(hn::MinOfLanes(kFloats, low)), hn::GetLane(hn::MaxOfLanes(kFloats, high))};
}

bool any_is_no_data(const float* values, int64_t count) {
  int64_t n = 0;
  for (; n + kLanes <= count; n += kLanes) {
    const Floats some = load(values + n);
    const auto left_out = hn::BitCast(kWords, some) == hn::Set(kWords, kLeftOutBits);
    if (!hn::AllFalse(kFloats, hn::AndNot(hn::RebindMask(kFloats, left_out), hn::IsNaN(some)))) return true;
  }
  return std::any_of(values + n, values + count,
                     [](float value) { return std::isnan(value) && std::bit_cast<uint32_t>(value) != kLeftOutBits; });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(measure_cells);
HWY_EXPORT(any_is_no_data);

// 64 a side and a border, which about fill a core's own cache.
constexpr int64_t kSmallBrickVoxels = 66 * 66 * 66;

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

// In place, so a source with room to spare takes no fresh memory.
void repeat_faces(Voxels& voxels, const IndexBox& box) {
  const IndexBox from = std::exchange(voxels.box, box);
  reserve_huge(voxels.values, box.count());
  voxels.values.resize(box.count());
  float* const values = voxels.values.data();
  const int width = box.size(0), lead = from.low[0] - box.low[0], length = from.size(0);
  const auto row_at = [&](int y, int z) { return values + box.offset({box.low[0], y, z}); };
  // Rows only move up, so the last goes first.
  for (int z = from.high[2] - 1; z >= from.low[2]; --z) {
    for (int y = from.high[1] - 1; y >= from.low[1]; --y) {
      float* const row = row_at(y, z);
      std::memmove(row + lead, values + from.offset({from.low[0], y, z}), length * sizeof(float));
      std::fill_n(row, lead, row[lead]);
      std::fill(row + lead + length, row + width, row[lead + length - 1]);
    }
  }
  for (int z = box.low[2]; z < box.high[2]; ++z) {
    for (int y = box.low[1]; y < box.high[1]; ++y) {
      const float* nearest =
          row_at(std::clamp(y, from.low[1], from.high[1] - 1), std::clamp(z, from.low[2], from.high[2] - 1));
      if (nearest != row_at(y, z)) std::copy_n(nearest, width, row_at(y, z));
    }
  }
}

}  // namespace

Brick::Brick(const Geometry& geometry, Voxels source) {
  DLVR_CHECK(source.box.count() > 0 && std::ssize(source.values) == source.box.count());
  const IndexBox box = with_borders(geometry, source);
  voxels = std::move(source);
  if (box != voxels.box) repeat_faces(voxels, box);
  // Smaller cells skip more, but take a quarter of the voxels' memory. That only pays for small, coarse bricks, which
  // are drawn often, and in which a cell is many pixels wide.
  cell_shift = voxels.level > 0 && box.count() <= kSmallBrickVoxels ? 1 : 2;
  for (int axis = 0; axis < 3; ++axis) cells.high[axis] = ((box.size(axis) - 2) >> cell_shift) + 1;
  HWY_DYNAMIC_DISPATCH(measure_cells)(*this);
  if (range.low < -std::numeric_limits<float>::max() || range.high > std::numeric_limits<float>::max()) {
    std::ranges::replace_if(voxels.values, [](float value) { return std::isinf(value); }, NAN);
    HWY_DYNAMIC_DISPATCH(measure_cells)(*this);
  }
}

void Brick::warm() const {
  if (voxels.box.count() > kSmallBrickVoxels) return;
  constexpr size_t kPerLine = 64 / sizeof(float);
  const volatile float* values = voxels.values.data();
  for (size_t n = 0, count = voxels.values.size(); n < count; n += kPerLine) [[maybe_unused]]
    const float read = values[n];
}

bool Brick::has_no_data() const {
  std::call_once(searched_, [&] {
    has_no_data_ = HWY_DYNAMIC_DISPATCH(any_is_no_data)(voxels.values.data(), voxels.box.count());
  });
  return has_no_data_;
}

bool Brick::has_no_data_in(const IndexBox& box) const {
  if (!has_no_data()) return false;
  for (int z = box.low[2]; z < box.high[2]; ++z) {
    for (int y = box.low[1]; y < box.high[1]; ++y) {
      const float* row = &voxels.values[voxels.box.offset({box.low[0], y, z})];
      if (HWY_DYNAMIC_DISPATCH(any_is_no_data)(row, box.size(0))) return true;
    }
  }
  return false;
}

IndexBox Brick::cells_around(const IndexBox& own) const {
  IndexBox around;
  for (int axis = 0; axis < 3; ++axis) {
    around.low[axis] = (own.low[axis] - kBorder - voxels.box.low[axis]) >> cell_shift;
    around.high[axis] = ((own.high[axis] - kBorder - voxels.box.low[axis]) >> cell_shift) + 1;
  }
  return around;
}

std::shared_ptr<const Brick> make_brick(const Geometry& geometry, Voxels voxels) {
  return std::make_shared<Brick>(geometry, std::move(voxels));
}

size_t memory_bytes(const Brick& brick) {
  return sizeof(Brick) + sizeof(float) * (brick.voxels.values.capacity() + 2 * brick.cell_lows.size());
}

}  // namespace dlvr
#endif
