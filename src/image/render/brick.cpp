#include "image/render/brick.h"

#include <algorithm>
#include <cstring>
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

// The voxels of a part that each cell has along one axis, counted from the part's first.
template <int kSide>
struct CellSpans {
  CellSpans(const Brick& brick, const IndexBox& part, int axis)
      : lead(part.low[axis] - brick.voxels.box.low[axis]),
        length(part.size(axis)),
        first_cell(std::max(lead - 1, 0) / kSide),
        end_cell(std::min((lead + length - 1) / kSide + 1, brick.cells.high[axis])) {}

  int first(int cell) const { return std::max(cell * kSide - lead, 0); }
  int count(int cell) const { return std::min(cell * kSide + kSide + 1 - lead, length) - first(cell); }

  int lead, length, first_cell, end_cell;
};

// Merges planes, then rows, then neighbours in a row, so that the passes over the most values are the simplest.
template <int kSide>
void widen_cells_of(Brick& brick, const Voxels& part) {
  const CellSpans<kSide> ys(brick, part.box, 1), zs(brick, part.box, 2);
  const int64_t width = part.box.size(0), area = width * part.box.size(1);
  const int64_t row_room = (brick.cells.size(0) + kLanes) * kSide + 1,
                all_rows = row_room * (ys.end_cell - ys.first_cell);
  thread_local std::vector<float> planes, row_lows, row_highs;
  planes.resize(2 * (area + row_room));
  row_lows.assign(all_rows, kInfinity), row_highs.assign(all_rows, -kInfinity);
  const Ranges slab{planes.data(), planes.data() + area + row_room};
  const auto row_of = [&, first = Ranges{row_lows.data(), row_highs.data()}](int y) {
    return Ranges{first.lows + (y - ys.first_cell) * row_room, first.highs + (y - ys.first_cell) * row_room};
  };
  for (int z = zs.first_cell; z < zs.end_cell; ++z) {
    const float* first = &part.values[zs.first(z) * area];
    merge<kSide + 1>(first, first, area, zs.count(z), std::max<int64_t>(area, kLanes), slab);
    for (int y = ys.first_cell; y < ys.end_cell; ++y) {
      const int64_t at = ys.first(y) * width;
      merge<kSide + 1>(slab.lows + at, slab.highs + at, width, ys.count(y), std::max<int64_t>(width, kLanes),
                       row_of(y));
      store(splat(kInfinity), row_of(y).lows + width), store(splat(-kInfinity), row_of(y).highs + width);
    }
    // Whole vectors reach into the next row of cells, or into the padding, and leave them as they are.
    for (int x = 0; x < brick.cells.size(0); x += kLanes) {
      for (int y = ys.first_cell; y < ys.end_cell; ++y) {
        const int64_t cell = brick.cells.offset({x, y, z});
        float *const lows = &brick.cell_lows[cell], *const highs = &brick.cell_highs[cell];
        store(hn::Min(merge_along_row<kSide>(row_of(y).lows + x * kSide, Least()), load(lows)), lows);
        store(hn::Max(merge_along_row<kSide>(row_of(y).highs + x * kSide, Greatest()), load(highs)), highs);
      }
    }
  }
}

// Makes the cells' ranges take in a part of whole rows. A vector can be read from the start of each of its planes.
HWY_FLATTEN void widen_cells(Brick& brick, const Voxels& part) {
  brick.cell_shift == 1 ? widen_cells_of<2>(brick, part) : widen_cells_of<4>(brick, part);
}

// An empty or constant cell can give a share of NaN.
void sum_up_cells(Brick& brick) {
  const Floats zero = hn::Zero(kFloats);
  Floats lowest = splat(kInfinity), highest = splat(-kInfinity), difference = zero, share = zero;
  for (int64_t n = 0, count = brick.cells.count(); n < count; n += kLanes) {
    const Floats low = load(&brick.cell_lows[n]), high = load(&brick.cell_highs[n]);
    lowest = hn::Min(lowest, low), highest = hn::Max(highest, high);
    difference = max_skipping_nan(high - low, difference);
    share = max_skipping_nan((high - low) / hn::Abs(hn::Max(hn::Max(low, hn::Neg(high)), zero)), share);
  }
  const auto most = [](Floats values) { return hn::GetLane(hn::MaxOfLanes(kFloats, values)); };
  brick.range = {-most(hn::Neg(lowest)), most(highest)};
  brick.steepness = {most(difference), most(share)};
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

HWY_EXPORT(widen_cells);
HWY_EXPORT(sum_up_cells);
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

Brick::Brick(const Geometry& geometry, Voxels source) { take(geometry, std::move(source)); }

Brick::Brick(const Geometry& geometry, Voxels target, const BrickSource& source) {
  const IndexBox inner = target.box, box = with_borders(geometry, target);
  reserve_huge(target.values, box.count());
  if (source.parts.size() == 1) {
    target.values.resize(inner.count());
    source.read(target);
    take(geometry, std::move(target));
    return;
  }
  voxels = {target.level, box, std::move(target.values)};
  if (std::ssize(voxels.values) < box.count()) voxels.values.resize(box.count());
  clear_cells();
  const std::vector<float> left_out(size_t{1} * box.size(0) * box.size(1), kLeftOut);
  thread_local Voxels part;
  for (const auto& [own, is_left_out] : source.parts) {
    IndexBox bordered = own;
    for (int axis = 0; axis < 3; ++axis) {
      if (own.low[axis] == inner.low[axis]) bordered.low[axis] = box.low[axis];
      if (own.high[axis] == inner.high[axis]) bordered.high[axis] = box.high[axis];
    }
    if (!is_left_out) {
      part.box = own;
      part.values.resize(own.count());
      source.read(part);
      if (bordered != own) repeat_faces(part, bordered);
      part.values.resize(bordered.count() + kCellPadding);
      HWY_DYNAMIC_DISPATCH(widen_cells)(*this, part);
    }
    const int64_t area = int64_t{bordered.size(0)} * bordered.size(1);
    for (Index3 at = bordered.low; at[2] < bordered.high[2]; ++at[2]) {
      const float* plane = is_left_out ? left_out.data() : &part.values[bordered.offset(at)];
      std::copy_n(plane, area, &voxels.values[box.offset(at)]);
    }
  }
  find_range();
}

void Brick::take(const Geometry& geometry, Voxels source) {
  DLVR_CHECK(source.box.count() > 0 && std::ssize(source.values) == source.box.count());
  const IndexBox box = with_borders(geometry, source);
  voxels = std::move(source);
  if (box != voxels.box) repeat_faces(voxels, box);
  clear_cells();
  HWY_DYNAMIC_DISPATCH(widen_cells)(*this, voxels);
  find_range();
}

// Smaller cells skip more, but take a quarter of the voxels' memory. That only pays for small, coarse bricks, which are
// drawn often, and in which a cell is many pixels wide.
void Brick::clear_cells() {
  cell_shift = voxels.level > 0 && voxels.box.count() <= kSmallBrickVoxels ? 1 : 2;
  for (int axis = 0; axis < 3; ++axis) cells.high[axis] = ((voxels.box.size(axis) - 2) >> cell_shift) + 1;
  cell_lows.assign(cells.count() + kCellPadding, INFINITY);
  cell_highs.assign(cells.count() + kCellPadding, -INFINITY);
}

void Brick::find_range() {
  HWY_DYNAMIC_DISPATCH(sum_up_cells)(*this);
  if (range.low > -INFINITY && range.high < INFINITY) return;
  std::ranges::replace_if(voxels.values, [](float value) { return std::isinf(value); }, NAN);
  clear_cells();
  HWY_DYNAMIC_DISPATCH(widen_cells)(*this, voxels);
  HWY_DYNAMIC_DISPATCH(sum_up_cells)(*this);
}

void Brick::warm() const {
  if (voxels.box.count() > kSmallBrickVoxels) return;
  constexpr size_t kPerLine = 64 / sizeof(float);
  const volatile float* values = voxels.values.data();
  for (size_t n = 0, count = voxels.box.count(); n < count; n += kPerLine) [[maybe_unused]]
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
