#include "image/render/occupancy.h"

#include <algorithm>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "image/render/occupancy.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "image/render/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Adds to each word what the next two along one axis know. Words that wrap round an edge are never asked about.
template <int kShift>
void reach_along(int32_t* words, int64_t count, int64_t stride) {
  for (int64_t n = 0; n < count; n += kLanes) {
    const Ints one = load(words + n), two = one | load(words + n + stride), three = two | load(words + n + 2 * stride);
    store(one | hn::ShiftLeft<kShift>(two) | hn::ShiftLeft<2 * kShift>(three), words + n);
  }
}

// Returns the number of tinted cells.
int64_t mark_cells(const Cells& cells, const Optics& optics, int32_t* words) {
  const int64_t count = cells.box.count();
  int64_t tinted_cells = 0;
  for (int64_t n = 0; n < count; n += kLanes) {
    const Floats low = load(&cells.lows[n]), high = load(&cells.highs[n]);
    Mask tinted = hn::FirstN(kFloats, 0);
    for (const ValueRange& range : optics.tinted) {
      tinted = hn::Or(tinted, hn::And(low <= splat(range.high), high >= splat(range.low)));
    }
    tinted_cells += hn::CountTrue(kFloats, tinted);
    store(hn::IfThenElseZero(hn::RebindMask(kInts, tinted), splat_int(1)), words + n);
  }
  reach_along<1>(words, count, 1);
  reach_along<3>(words, count, cells.box.size(0));
  reach_along<9>(words, count, cells.box.size(0) * cells.box.size(1));
  return tinted_cells;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {

HWY_EXPORT(mark_cells);

Occupancy::Occupancy(const Cells& of_cells, const Optics& optics) : cells(of_cells) {
  if (optics.tints_all(cells.range)) return;
  const IndexBox& box = cells.box;
  words.resize(box.count() + 2 * box.size(0) * box.size(1) + kCellPadding);
  std::fill(words.begin() + box.count(), words.end(), 0);
  has_clear_cells = HWY_DYNAMIC_DISPATCH(mark_cells)(cells, optics, words.data()) < box.count();
}

bool Occupancy::tints(const IndexBox& voxels) const {
  const IndexBox box = cells.around(voxels);
  const auto reach = [&](int axis, int from) { return std::min(box.high[axis] - from, kOccupancyReach) - 1; };
  for (int z = box.low[2]; z < box.high[2]; z += kOccupancyReach) {
    for (int y = box.low[1]; y < box.high[1]; y += kOccupancyReach) {
      for (int x = box.low[0]; x < box.high[0]; x += kOccupancyReach) {
        if (words[cells.box.offset({x, y, z})] >> (reach(0, x) + 3 * reach(1, y) + 9 * reach(2, z)) & 1) return true;
      }
    }
  }
  return false;
}

}  // namespace dlvr
#endif
