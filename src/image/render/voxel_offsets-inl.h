// Where whole stations' voxels lie, and which cuts come before them. Here each lane is a whole station.
#if defined(DLVR_RENDER_VOXEL_OFFSETS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_VOXEL_OFFSETS_INL_H
#undef DLVR_RENDER_VOXEL_OFFSETS_INL_H
#else
#define DLVR_RENDER_VOXEL_OFFSETS_INL_H
#endif

#include "image/render/planning-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// A beam is taken to be this many voxels wider when its cuts are sought, which is far more than any rounding.
constexpr float kCutSlack = 2e-3f;

// Fills in where the voxels lie for samples between two times, and returns the flags for that.
template <int kPackets>
inline Ints place_window(const Site& site, const Bundle& bundle, const BeamLanes& beam, Floats from, Floats until,
                         int slot, Route& route) {
  const Floats first_exit = beam.pick(bundle.first_exit), one = splat(1);
  const Ints rim = bits_if(hn::Or(from<beam.pick(bundle.all_inside_from), until> first_exit), Route::kAtRim);
  if constexpr (!kSharesVoxels) return rim | splat_int(Route::kScattered);
  const auto [first, last] =
      beam.extent(clamp(first_exit, from - one, from), clamp(beam.pick(bundle.last_entry), until, until + one));
  const Ints widest = hn::Max(hn::Max(last[0] - first[0], last[1] - first[1]), last[2] - first[2]);
  const IntMask in_cell = widest < splat_int(1), narrow = widest < splat_int(kSamplesAroundVoxels<kPackets> ? 2 : 1);
  // A window must end inside the brick.
  const Ints least_side = hn::IfThenElse(in_cell, splat_int(2), splat_int(3));
  const Ints side = hn::IfThenElse(narrow, least_side, splat_int(kWindowSide));
  Ints corner[3];
  unrolled<3>([&](int axis) {
    corner[axis] = hn::Min(first[axis], splat_int(site.size[axis]) - (axis == 2 ? least_side : side));
    store(hn::ConvertTo(kFloats, corner[axis]), route.corner[axis] + slot);
  });
  store(corner[0] + corner[1] * splat_int(site.grid.row) + corner[2] * splat_int(site.grid.plane), route.window + slot);
  const Ints near = hn::IfThenElse(in_cell, splat_int(Route::kInCell), splat_int(Route::kAroundVoxel));
  Ints wide = splat_int(Route::kScattered);
  if constexpr (kHasWindows) {
    wide = hn::IfThenElse(widest > splat_int(kWindowSide - 2), wide,
                          bits_if(last[2] - corner[2] > splat_int(1), Route::kDeep));
  }
  return rim | hn::IfThenElse(narrow, near, wide);
}

// The cuts before some whole stations.
struct Cuts {
  Ints axes;  // A bit for each.
  Floats from, until;
};

// A step of a beam is thinner than a block (see BoxToDraw), so it passes at most one inner face along each axis.
inline Cuts find_cuts(const Site& site, const BeamLanes& beam, Mask step_ends, int whole, Route& route) {
  const Floats before = beam.time - splat(1), slack = splat(kCutSlack), edge = splat(site.block_edge);
  Cuts cuts{hn::Zero(kInts), beam.time, before};
  unrolled<3>([&](int axis) {
    const Floats beyond = beam.greatest(axis, before, beam.time) + slack - site.in_brick(splat(site.low[axis]), axis);
    const Floats index =
        hn::Min(hn::Floor(beyond * splat(1 / (site.block_edge * site.scale))), splat(site.inner_faces[axis]));
    const Floats face = hn::MulAdd(index, edge, splat(site.low[axis])), position = site.in_brick(face, axis);
    store(face, route.cut_face[axis] + whole);
    const Mask passed =
        hn::And(hn::And(index > hn::Zero(kFloats), position + slack >= beam.least(axis, before, beam.time)), step_ends);
    const Floats one = (position - slack - beam.greatest_start[axis]) / beam.greatest_direction[axis];
    const Floats other = (position + slack - beam.least_start[axis]) / beam.least_direction[axis];
    const Mask one_way = beam.least_direction[axis] * beam.greatest_direction[axis] > hn::Zero(kFloats);
    const Floats from = hn::IfThenElse(one_way, hn::Max(hn::Min(one, other), before), before);
    const Floats until = hn::IfThenElse(one_way, hn::Min(hn::Max(one, other), beam.time), beam.time);
    cuts.axes |= bits_if(passed, 1 << axis);
    cuts.from = hn::IfThenElse(passed, hn::Min(cuts.from, from), cuts.from);
    cuts.until = hn::IfThenElse(passed, hn::Max(cuts.until, until), cuts.until);
  });
  return cuts;
}

// Whole stations and their cuts, before they are listed in order.
struct alignas(64) Unlisted {
  static constexpr int kWhole = 3;

  int32_t wholes[Candidates::kRoom], cuts[Candidates::kRoom];
  int32_t present[Candidates::kRoom + kLanes];  // A bit for the cut of each axis, and then bit kWhole.
};

// Marks the whole stations that no pair of cuts stands in for.
inline void keep_wholes(const Route& route, int count, Unlisted& unlisted) {
  unlisted.present[count] = 0;
  for (int n = 0; n < count; n += kLanes) {
    const int whole = route.wholes + n;
    const Ints axes = load(unlisted.present + n);
    Ints same_faces = hn::Zero(kInts);
    unrolled<3>([&](int axis) {
      same_faces |= bits_if(load(route.cut_face[axis] + whole) == load(route.cut_face[axis] + whole + 1), 1 << axis);
    });
    const Mask meeting = load(route.cut_until + whole) == load(route.time + Route::kMaxWholes + whole + 1);
    const Ints shared = axes & load(unlisted.present + n + 1) & same_faces & bits_if(meeting, 7);
    store(axes | bits_if(shared == hn::Zero(kInts), 1 << Unlisted::kWhole), unlisted.present + n);
  }
}

// Returns the end of the list. What is written past a step's own stations is written over by the next.
inline int32_t* list_in_order(const Unlisted& unlisted, int count, int32_t* next) {
  // For each set of axes, what tells its cuts apart.
  static constexpr auto kPatterns = [] {
    std::array<std::array<int32_t, 4>, 8> patterns{};
    for (int axes = 0; axes < 8; ++axes) {
      auto place = patterns[axes].begin();
      for (int axis = 0; axis < 3; ++axis) {
        if (axes >> axis & 1) *place++ = axis << Route::kAxisShift | (axes >> axis > 1 ? Route::kMoreCuts : 0);
      }
    }
    return patterns;
  }();
  for (int n = 0; n < count; ++n) {
    const unsigned present = unlisted.present[n], axes = present % 8;
    const int32_t cut = unlisted.cuts[n], whole = unlisted.wholes[n];
    std::array<int32_t, 4> cuts = kPatterns[axes];
    for (int32_t& station : cuts) station |= cut;
    std::memcpy(next, &cuts, sizeof cuts);
    next[std::popcount(axes)] = whole;
    next += std::popcount(present);
  }
  return next;
}

// Adds the candidates to the route, with their cuts.
template <int kPackets, bool kCuts>
DLVR_PASS void locate_stations(const Site site, const Bundle& bundle, Floats first_times, const Candidates& candidates,
                               Route& route) {
  Unlisted unlisted;
  const int count = candidates.count, first_whole = route.wholes;
  int32_t* next = route.stations + route.count;
  for (int n = 0; n < count; n += kLanes) {
    const int whole = first_whole + n;
    const Ints ids = load(candidates.ids + n);
    const BeamLanes beam(site, bundle, first_times, ids);
    const Ints station =
        (ids & splat_int((1 << Route::kSlotShift) - 1)) | hn::ShiftLeft<Route::kSlotShift>(hn::Iota(kInts, whole));
    store(beam.time, route.time + whole);
    store(station | place_window<kPackets>(site, bundle, beam, beam.time, beam.time, whole, route),
          (kCuts ? unlisted.wholes : next) + n);
    if constexpr (kCuts) {
      const Mask step_ends = hn::RebindMask(kFloats, hn::TestBit(ids, splat_int(Route::kStepEnd)));
      const Cuts cuts = find_cuts(site, beam, step_ends, whole, route);
      const int slot = Route::kMaxWholes + whole;
      store(cuts.from, route.time + slot), store(cuts.until, route.cut_until + whole);
      const Ints flags = place_window<kPackets>(site, bundle, beam, cuts.from, cuts.until, slot, route);
      store((station | flags) + splat_int(Route::kMaxWholes << Route::kSlotShift | Route::kCut), unlisted.cuts + n);
      store(cuts.axes, unlisted.present + n);
    }
  }
  if (kCuts) keep_wholes(route, count, unlisted);
  route.count = kCuts ? list_in_order(unlisted, count, next) - route.stations : route.count + count;
  route.wholes += count;
}

// Adds leg number `leg` of the `open` beams to the route. Each leg starts at the last station of the one before.
// Returns the beams that go on after it.
template <int kPackets>
inline Mask plan_leg(const Site& site, const Bundle& bundle, Mask open, int leg, int leg_steps, int first_beam,
                     Candidates& candidates, Route& route) {
  const Floats first_times = hn::Floor(bundle.first_entry) + splat(leg * leg_steps);
  const Floats steps = hn::Ceil(bundle.last_exit) - first_times;
  list_candidates(whole_part(hn::IfThenElseZero(open, clamp(steps, splat(0), splat(leg_steps)) + splat(1))), first_beam,
                  candidates);
  if (site.occupancy) skip_clear_steps(site, bundle, first_times, candidates);
  (site.has_inner_faces() ? locate_stations<kPackets, true>
                          : locate_stations<kPackets, false>)(site, bundle, first_times, candidates, route);
  return hn::And(open, steps > splat(leg_steps));
}

// Copies the stations' flags to where many can be tested at once.
inline void list_flags(Route& route) {
  constexpr hn::Rebind<uint8_t, FloatTag> kBytes;
  for (int n = 0, count = route.count; n < count; n += kLanes) {
    hn::StoreU(hn::DemoteTo(kBytes, load(route.stations + n) & splat_int(255)), kBytes, route.flags + n);
  }
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
