// Which stations some crossings need, and where their voxels lie. Here each lane is a station.
#if defined(DLVR_RENDER_PLANNING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_PLANNING_INL_H
#undef DLVR_RENDER_PLANNING_INL_H
#else
#define DLVR_RENDER_PLANNING_INL_H
#endif

#include "render/crossing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Every station of one leg of a bundle's crossings, needed or not.
struct Candidates {
  static constexpr int kRoom = (kLanes + 1) * Route::kLegStations;

  alignas(64) int32_t id[kRoom];
  float time[kRoom];
  int32_t window[kRoom];
  float window_bias[kRoom];
  // For each vector of them, the lanes at which a step ends that may have an opacity.
  uint32_t step_ends[kRoom / kLanes + 1];
  int count;
};

constexpr int32_t kPlaceInLeg = (1 << Route::kCrossingShift) - 1;

HWY_INLINE void list_candidates(Ints station_counts, int first_crossing, Candidates& candidates) {
  alignas(64) int32_t counts[kLanes];
  store(station_counts, counts);
  const int most = hn::GetLane(hn::MaxOfLanes(kInts, station_counts));
  Ints first_ids = hn::Iota(kInts, first_crossing << Route::kCrossingShift);
  int32_t* next = candidates.id;
  for (const int count : counts) {
    // The same number of turns for each crossing is cheaper than a wrong guess. The next one overwrites the excess.
    Ints ids = first_ids;
    for (int n = 0; n < most; n += kLanes, ids += splat_int(kLanes)) store(ids, next + n);
    next += count;
    first_ids += splat_int(1 << Route::kCrossingShift);
  }
  store(hn::Zero(kInts), next);
  candidates.count = next - candidates.id;
}

// The cells, as in Spot, that a station's samples lie in.
struct Extent {
  Ints first[3], last[3];
};

// pick(vector of the bundle) gives each lane its crossing's value.
template <class Pick>
HWY_INLINE Extent extent_at(const Site& site, const Bundle& bundle, Pick pick, Floats time) {
  const Floats earliest = hn::Max(clamp(pick(bundle.first_exit), time - splat(1), time), pick(bundle.first_entry));
  const Floats latest = hn::Min(clamp(pick(bundle.last_entry), time, time + splat(1)), pick(bundle.last_exit));
  Extent extent;
  unrolled<3>([&](int axis) {
    const auto bound = [&](Floats start, Floats direction, auto extreme) {
      const Floats position = extreme(hn::MulAdd(earliest, direction, start), hn::MulAdd(latest, direction, start));
      return whole_part(
          clamp(position, site.in_brick(splat(site.low[axis]), axis), site.in_brick(splat(site.high[axis]), axis)));
    };
    extent.first[axis] = bound(pick(bundle.least_start[axis]), pick(bundle.least_direction[axis]), Least());
    extent.last[axis] = bound(pick(bundle.greatest_start[axis]), pick(bundle.greatest_direction[axis]), Greatest());
  });
  return extent;
}

// An Occupancy, with axes in the Grid's order.
struct CellMap {
  const int32_t* words;
  int shift;
  int32_t strides[3], bit_strides[3];

  CellMap(const Occupancy& occupancy, const Grid& grid) : words(occupancy.words.data()), shift(occupancy.cell_shift) {
    const int32_t by_axis[] = {1, occupancy.box.size(0), occupancy.box.size(0) * occupancy.box.size(1)};
    const int32_t bits_by_axis[] = {1, kOccupancyReach, kOccupancyReach * kOccupancyReach};
    for (int n = 0; n < 3; ++n) strides[n] = by_axis[grid.axes[n]], bit_strides[n] = bits_by_axis[grid.axes[n]];
  }

  HWY_INLINE uint64_t tints(const Extent& extent) const {
    Ints cell[3], reach[3];
    unrolled<3>([&](int axis) {
      cell[axis] = hn::ShiftRightSame(extent.first[axis], shift);
      reach[axis] = hn::ShiftRightSame(extent.last[axis], shift) - cell[axis];
    });
    const Ints word =
        hn::GatherIndex(kInts, words, cell[0] + cell[1] * splat_int(strides[1]) + cell[2] * splat_int(strides[2]));
    const Ints bit =
        (reach[0] + reach[1] * splat_int(bit_strides[1]) + reach[2] * splat_int(bit_strides[2])) & splat_int(31);
    const auto too_wide = hn::Max(hn::Max(reach[0], reach[1]), reach[2]) > splat_int(kOccupancyReach - 1);
    return bits_of(hn::Or(too_wide, hn::TestBit(word >> bit, splat_int(1))));
  }
};

HWY_INLINE void place_windows(const Site& site, const Extent& extent, int32_t* window, float* bias) {
  Ints corner[3], reach[3];
  unrolled<3>([&](int axis) {
    corner[axis] = hn::Min(extent.first[axis], splat_int(site.size[axis] - kWindowSide + (axis == 2)));
    reach[axis] = extent.last[axis] - corner[axis];
  });
  const auto scattered = hn::Max(hn::Max(reach[0], reach[1]), reach[2]) > splat_int(kWindowSide - 2);
  const Ints offset = corner[0] + corner[1] * splat_int(site.grid.row) + corner[2] * splat_int(site.grid.plane);
  const Ints flagged = hn::IfThenElse(reach[2] > splat_int(1), offset | splat_int(Route::kDeep), offset);
  store(hn::IfThenElse(scattered, splat_int(Route::kScattered), flagged), window);
  // Floats from 2^23 to 2^24 count in their lowest bit.
  const Ints place = corner[0] + hn::ShiftLeft<2>(corner[1]) + hn::ShiftLeft<4>(corner[2]);
  store(hn::BitCast(kFloats, hn::BitCast(kInts, splat(3 << 22)) - place), bias);
}

template <bool kSkips>
DLVR_PASS void examine_candidates(const Site site, const Bundle& bundle, Floats first_times, Candidates& candidates) {
  std::optional<CellMap> cells;
  if (kSkips) cells.emplace(*site.occupancy, site.grid);
  uint32_t tinted_before = 0;
  int vectors = 0;
  for (int n = 0, count = candidates.count; n < count; n += kLanes) {
    const Ints id = load(candidates.id + n), place = id & splat_int(kPlaceInLeg);
    const auto crossing =
        hn::IndicesFromVec(kFloats, hn::ShiftRight<Route::kCrossingShift>(id) & splat_int(kLanes - 1));
    const auto pick = [&](Floats by_crossing) { return hn::TableLookupLanes(by_crossing, crossing); };
    const Floats time = pick(first_times) + hn::ConvertTo(kFloats, place);
    store(time, candidates.time + n);
    const Extent extent = extent_at(site, bundle, pick, time);
    if constexpr (kHasWindows) place_windows(site, extent, candidates.window + n, candidates.window_bias + n);
    // Two neighbouring samples share a voxel, so a step between two clear cells is clear all along.
    const uint32_t tinted = kSkips ? cells->tints(extent) : ~0u;
    candidates.step_ends[vectors++] = (tinted | tinted << 1 | tinted_before) & bits_of(place > hn::Zero(kInts));
    tinted_before = tinted >> (kLanes - 1);
  }
  candidates.step_ends[vectors] = 0;
}

// Appends the stations at both ends of each step.
DLVR_PASS void append_to_route(const Candidates& candidates, Route& route) {
  int count = route.count;
  for (int n = 0, vector = 0, end = candidates.count; n < end; n += kLanes, ++vector) {
    const uint32_t ends = candidates.step_ends[vector] | candidates.step_ends[vector + 1] << kLanes;
    const uint32_t needed = (ends | ends >> 1) & ((1 << kLanes) - 1);
    const Compressor compress(needed);
    store(compress(load(candidates.id + n)), &route.id[count]);
    store(compress(load(candidates.time + n)), route.time + count);
    if constexpr (kHasWindows) {
      store(compress(load(candidates.window + n)), route.window + count);
      store(compress(load(candidates.window_bias + n)), route.window_bias + count);
    }
    count += std::popcount(needed);
  }
  route.count = count;
}

// Adds leg number `leg` of the `open` crossings to the route. Each leg starts at the last station of the one before.
// Returns the crossings that go on after it.
HWY_INLINE Mask plan_leg(const Site& site, const Bundle& bundle, Mask open, int leg, int first_crossing,
                         Candidates& candidates, Route& route) {
  constexpr float kLegSteps = Route::kLegStations - 1;
  const Floats first_times = hn::Floor(bundle.first_entry) + splat(leg * kLegSteps);
  const Floats steps = hn::Ceil(bundle.last_exit) - first_times;
  list_candidates(whole_part(hn::IfThenElseZero(open, hn::Min(steps, splat(kLegSteps)) + splat(1))), first_crossing,
                  candidates);
  (site.occupancy ? examine_candidates<true> : examine_candidates<false>)(site, bundle, first_times, candidates);
  append_to_route(candidates, route);

  return hn::And(open, steps > splat(kLegSteps));
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
