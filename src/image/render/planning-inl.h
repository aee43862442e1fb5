// Which whole stations some beams need. Here each lane is a station.
#if defined(DLVR_RENDER_PLANNING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_PLANNING_INL_H
#undef DLVR_RENDER_PLANNING_INL_H
#else
#define DLVR_RENDER_PLANNING_INL_H
#endif

#include "image/render/crossing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Whole stations of one leg of a bundle. Each has Route's kStepEnd flag and its beam, and in the place of a slot the
// number of steps since the leg began.
struct Candidates {
  static constexpr int kRoom = (kLanes + 1) * (Route::kMaxLegSteps + 1);

  alignas(64) int32_t ids[kRoom];
  // For each vector of them, the lanes at which a step ends that may have an opacity.
  uint32_t step_ends[kRoom / kLanes + 1];
  int count;
};

// Gives each lane the bounds of its candidate's beam.
class BeamLanes {
 public:
  inline BeamLanes(const Site& site, const Bundle& bundle, Floats first_times, Ints ids)
      : site_(site),
        beam_(hn::IndicesFromVec(kFloats, hn::ShiftRight<Route::kBeamShift>(ids) & splat_int(kLanes - 1))),
        time(pick(first_times) + hn::ConvertTo(kFloats, hn::ShiftRight<Route::kSlotShift>(ids))),
        first_entry(pick(bundle.first_entry)),
        last_exit(pick(bundle.last_exit)) {
    unrolled<3>([&](int axis) {
      least_start[axis] = pick(bundle.least_start[axis]), least_direction[axis] = pick(bundle.least_direction[axis]);
      greatest_start[axis] = pick(bundle.greatest_start[axis]);
      greatest_direction[axis] = pick(bundle.greatest_direction[axis]);
    });
  }

  inline Floats pick(Floats by_beam) const { return hn::TableLookupLanes(by_beam, beam_); }

  // Of any ray's position between two times.
  inline Floats least(int axis, Floats from, Floats until) const {
    return hn::Min(hn::MulAdd(from, least_direction[axis], least_start[axis]),
                   hn::MulAdd(until, least_direction[axis], least_start[axis]));
  }
  inline Floats greatest(int axis, Floats from, Floats until) const {
    return hn::Max(hn::MulAdd(from, greatest_direction[axis], greatest_start[axis]),
                   hn::MulAdd(until, greatest_direction[axis], greatest_start[axis]));
  }

  // The cells, each named for its first voxel, that samples inside the box lie in.
  struct Extent {
    Ints first[3], last[3];
  };

  inline Extent extent(Floats from, Floats until) const {
    from = hn::Max(from, first_entry), until = hn::Min(until, last_exit);
    Extent extent;
    unrolled<3>([&](int axis) {
      const Floats low = site_.in_brick(splat(site_.low[axis]), axis);
      const Floats high = site_.in_brick(splat(site_.high[axis]), axis);
      extent.first[axis] = whole_part(clamp(least(axis, from, until), low, high));
      extent.last[axis] = whole_part(clamp(greatest(axis, from, until), low, high));
    });
    return extent;
  }

 private:
  const Site& site_;
  decltype(hn::IndicesFromVec(kFloats, Ints{})) beam_;

 public:
  Floats time, first_entry, last_exit;
  Floats least_start[3], least_direction[3], greatest_start[3], greatest_direction[3];
};

// An Occupancy, with axes in the Grid's order.
struct CellMap {
  const int32_t* words;
  int shift;
  int32_t leads[3], strides[3], bit_strides[3];

  CellMap(const Occupancy& occupancy, const Grid& grid) : words(occupancy.words.data()), shift(occupancy.cells.shift) {
    const IndexBox& box = occupancy.cells.box;
    const int32_t by_axis[] = {1, box.size(0), box.size(0) * box.size(1)};
    const int32_t bits_by_axis[] = {1, kOccupancyReach, kOccupancyReach * kOccupancyReach};
    for (int n = 0; n < 3; ++n) strides[n] = by_axis[grid.axes[n]], bit_strides[n] = bits_by_axis[grid.axes[n]];
    for (int n = 0; n < 3; ++n) leads[n] = occupancy.cells.lead[grid.axes[n]];
  }

  inline uint64_t tints(const BeamLanes::Extent& extent) const {
    Ints cell[3], reach[3];
    unrolled<3>([&](int axis) {
      cell[axis] = hn::ShiftRightSame(extent.first[axis] + splat_int(leads[axis]), shift);
      reach[axis] = hn::ShiftRightSame(extent.last[axis] + splat_int(leads[axis]), shift) - cell[axis];
    });
    const Ints word =
        hn::GatherIndex(kInts, words, cell[0] + cell[1] * splat_int(strides[1]) + cell[2] * splat_int(strides[2]));
    const Ints bit =
        (reach[0] + reach[1] * splat_int(bit_strides[1]) + reach[2] * splat_int(bit_strides[2])) & splat_int(31);
    const auto too_wide = hn::Max(hn::Max(reach[0], reach[1]), reach[2]) > splat_int(kOccupancyReach - 1);
    return bits_of(hn::Or(too_wide, hn::TestBit(word >> bit, splat_int(1))));
  }
};

inline void list_candidates(Ints station_counts, int first_beam, Candidates& candidates) {
  alignas(64) int32_t counts[kLanes];
  store(station_counts, counts);
  const int most = hn::GetLane(hn::MaxOfLanes(kInts, station_counts));
  const Ints places = hn::Iota(kInts, 0);
  Ints first_ids = hn::ShiftLeft<Route::kSlotShift>(places) + splat_int(first_beam << Route::kBeamShift);
  const Ints step_ends = bits_if(places > hn::Zero(kInts), Route::kStepEnd);
  int32_t* next = candidates.ids;
  for (const int count : counts) {
    // The same number of turns for each beam is cheaper than a wrong guess. The next one overwrites the excess.
    store(first_ids | step_ends, next);
    Ints ids = first_ids | splat_int(Route::kStepEnd);
    for (int n = kLanes; n < most; n += kLanes) store(ids += splat_int(kLanes << Route::kSlotShift), next + n);
    next += count;
    first_ids += splat_int(1 << Route::kBeamShift);
  }
  store(hn::Zero(kInts), next);
  candidates.count = next - candidates.ids;
}

// Keeps the stations at both ends of each step that passes a tinted cell.
DLVR_PASS void skip_clear_steps(const Site site, const Bundle& bundle, Floats first_times, Candidates& candidates) {
  const CellMap cells(*site.occupancy, site.grid);
  const int end = candidates.count;
  int vectors = 0;
  for (int n = 0; n < end; n += kLanes) {
    const Ints ids = load(candidates.ids + n);
    const BeamLanes beam(site, bundle, first_times, ids);
    candidates.step_ends[vectors++] = cells.tints(beam.extent(beam.time - splat(1), beam.time)) &
                                      bits_of(hn::TestBit(ids, splat_int(Route::kStepEnd)));
  }
  candidates.step_ends[vectors] = 0;
  int count = 0;
  for (int n = 0, vector = 0; n < end; n += kLanes, ++vector) {
    const uint32_t ends = candidates.step_ends[vector] | candidates.step_ends[vector + 1] << kLanes;
    const uint32_t needed = (ends | ends >> 1) & ((1 << kLanes) - 1);
    const Ints ids = hn::AndNot(bits_if(mask_of(~ends), Route::kStepEnd), load(candidates.ids + n));
    store(Compressor(needed)(ids), candidates.ids + count);
    count += std::popcount(needed);
  }
  store(hn::Zero(kInts), candidates.ids + count);
  candidates.count = count;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
