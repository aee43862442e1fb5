#include "image/render/cells.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "image/render/cells.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "image/render/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Lane n covers from[n * kSide] to from[n * kSide + kSide].
template <int kSide, class Pick>
HWY_INLINE Floats merge_along_row(const float* from, Pick pick) {
  const auto row = [&](int n) { return pick(load(from + n * kLanes), load(from + n * kLanes + 1)); };
  return kLanes > 1 ? reduce_groups<kSide>(row, pick) : fold<kSide>(row, pick);
}

// Fills in a row of cells, of whose voxels only those from `first` up to `end` along x may have data.
template <int kSide, class Voxel>
void measure_row(const BrickVoxels& voxels, int y, int z, int first, int end, Cells& cells) {
  const int64_t width = voxels.box.size(0), height = voxels.box.size(1), depth = voxels.box.size(2);
  const int64_t room = (cells.box.size(0) + kLanes) * kSide + 1;
  thread_local std::vector<float> columns;
  columns.resize(2 * room);
  float *const lows = columns.data(), *const highs = lows + room;
  std::fill_n(lows, room, kInfinity), std::fill_n(highs, room, -kInfinity);
  int64_t rows[kSide + 1];
  unrolled<kSide + 1>([&](int n) { rows[n] = std::min<int64_t>(y * kSide + n, height - 1) * width; });
  const auto* values = reinterpret_cast<const Voxel*>(voxels.data());
  for (int64_t plane = z * kSide; plane < std::min<int64_t>(z * kSide + kSide + 1, depth); ++plane) {
    for (int x = first; x < end; x += kLanes) {
      const Voxel* from = values + plane * width * height + x;
      Floats low = load(lows + x), high = load(highs + x);
      unrolled<kSide + 1>([&](int n) {
        const Floats some = load(from + rows[n]);
        low = min_skipping_nan(some, low), high = max_skipping_nan(some, high);
      });
      store(low, lows + x), store(high, highs + x);
    }
  }
  store(splat(kInfinity), lows + end), store(splat(-kInfinity), highs + end);
  // Whole vectors reach into the next row of cells, which is yet to be filled in, or into the padding.
  for (int x = 0; x < cells.box.size(0); x += kLanes) {
    const int64_t cell = cells.box.offset({x, y, z});
    store(merge_along_row<kSide>(lows + x * kSide, Least()), &cells.lows[cell]);
    store(merge_along_row<kSide>(highs + x * kSide, Greatest()), &cells.highs[cell]);
  }
}

HWY_FLATTEN void measure_cell_row(const BrickVoxels& voxels, int y, int z, int first, int end, Cells& cells) {
  if (voxels.has_half_words) {
    (cells.shift == 1 ? measure_row<2, HalfWord> : measure_row<4, HalfWord>)(voxels, y, z, first, end, cells);
  } else {
    (cells.shift == 1 ? measure_row<2, float> : measure_row<4, float>)(voxels, y, z, first, end, cells);
  }
}

// An empty or constant cell can give a share of NaN.
void sum_up(Cells& cells) {
  const Floats zero = hn::Zero(kFloats);
  Floats lowest = splat(kInfinity), highest = splat(-kInfinity), difference = zero, share = zero;
  for (int64_t n = 0, count = cells.box.count(); n < count; n += kLanes) {
    const Floats low = load(&cells.lows[n]), high = load(&cells.highs[n]);
    lowest = hn::Min(lowest, low), highest = hn::Max(highest, high);
    difference = max_skipping_nan(high - low, difference);
    share = max_skipping_nan((high - low) / hn::Abs(hn::Max(hn::Max(low, hn::Neg(high)), zero)), share);
  }
  const auto most = [](Floats values) { return hn::GetLane(hn::MaxOfLanes(kFloats, values)); };
  cells.range = {-most(hn::Neg(lowest)), most(highest)};
  cells.steepness = {most(difference), most(share)};
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(measure_cell_row);
HWY_EXPORT(sum_up);

Cells empty_cells(const IndexBox& brick, int shift, const Index3& lead) {
  Cells cells{shift, lead, brick.low};
  for (int axis = 0; axis < 3; ++axis) cells.box.high[axis] = ((brick.size(axis) - 2 + lead[axis]) >> shift) + 1;
  cells.lows.resize(cells.box.count() + kCellPadding), cells.highs.resize(cells.lows.size());
  std::fill(cells.lows.end() - kCellPadding, cells.lows.end(), INFINITY);
  std::fill(cells.highs.end() - kCellPadding, cells.highs.end(), -INFINITY);
  return cells;
}

// Along x, the voxels that may have data in a row of fine cells.
std::pair<int, int> span_with_data(const Cells& coarse, const Cells& fine, int y, int z, int width) {
  const auto coarse_of = [&](int axis, int cell) {
    return std::min(((cell << fine.shift) + coarse.lead[axis]) >> coarse.shift, coarse.box.high[axis] - 1);
  };
  int first = coarse.box.size(0), last = -1;
  for (int plane = coarse_of(2, z); plane <= coarse_of(2, z + 1); ++plane) {
    for (int row = coarse_of(1, y); row <= coarse_of(1, y + 1); ++row) {
      const float* lows = &coarse.lows[coarse.box.offset({0, row, plane})];
      for (int x = 0; x < coarse.box.size(0); ++x) {
        if (lows[x] < INFINITY) first = std::min(first, x), last = std::max(last, x);
      }
    }
  }
  if (last < first) return {};
  return {std::max((first << coarse.shift) - coarse.lead[0], 0),
          std::min(((last + 1) << coarse.shift) - coarse.lead[0] + 1, width)};
}

}  // namespace

Cells Cells::measured(const BrickVoxels& voxels, int shift, const Cells* coarse) {
  Cells cells = empty_cells(voxels.box, shift, {});
  const int width = voxels.box.size(0);
  for (int z = 0; z < cells.box.size(2); ++z) {
    for (int y = 0; y < cells.box.size(1); ++y) {
      const auto [first, end] = coarse ? span_with_data(*coarse, cells, y, z, width) : std::pair(0, width);
      HWY_DYNAMIC_DISPATCH(measure_cell_row)(voxels, y, z, first, end, cells);
    }
  }
  HWY_DYNAMIC_DISPATCH(sum_up)(cells);
  return cells;
}

Cells Cells::known(const IndexBox& brick, const IndexBox& inner, const KnownRanges& ranges) {
  constexpr int kSide = 1 << KnownRanges::kShift;
  Index3 lead{};
  for (int axis = 0; axis < 3; ++axis) lead[axis] = (brick.low[axis] - ranges.corner[axis]) & (kSide - 1);
  Cells cells = empty_cells(brick, KnownRanges::kShift, lead);
  const auto voxel_of = [&](int axis, int cell) {
    return std::clamp(brick.low[axis] + cell * kSide - lead[axis], inner.low[axis], inner.high[axis] - 1);
  };
  for (int z = 0, n = 0; z < cells.box.size(2); ++z) {
    for (int y = 0; y < cells.box.size(1); ++y) {
      for (int x = 0; x < cells.box.size(0); ++x, ++n) {
        const auto [low, high] = ranges.around({voxel_of(0, x), voxel_of(1, y), voxel_of(2, z)});
        cells.lows[n] = low <= high ? low : INFINITY, cells.highs[n] = low <= high ? high : -INFINITY;
      }
    }
  }
  HWY_DYNAMIC_DISPATCH(sum_up)(cells);
  return cells;
}

IndexBox Cells::around(const IndexBox& own) const {
  IndexBox cells;
  for (int axis = 0; axis < 3; ++axis) {
    const int before = first_voxel[axis] + kBorder - lead[axis];
    cells.low[axis] = (own.low[axis] - before) >> shift;
    cells.high[axis] = ((own.high[axis] - before) >> shift) + 1;
  }
  return cells;
}

}  // namespace dlvr
#endif
