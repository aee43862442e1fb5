// Which stations a block needs, and where their voxels lie.
#if defined(DLVR_RENDER_PLANNING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_PLANNING_INL_H
#undef DLVR_RENDER_PLANNING_INL_H
#else
#define DLVR_RENDER_PLANNING_INL_H
#endif

#include "render/sampling-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// What is left behind this much alpha changes a pixel by a tenth of an 8-bit level at most.
constexpr float kOpaque = 1 - 4e-4f;

HWY_INLINE Mask still_open(Pixels pixels) { return load(pixels.alpha()) < splat(kOpaque); }

// A block, in the terms of its brick.
struct Site {
  const BlockToDraw& block;
  float scale;            // Voxels of its level for each of level 0.
  float offset[3];        // A position on the stage, times scale, plus this, is one in the brick.
  float low[3], high[3];  // The block's faces in the brick.
  int32_t last_window[3];

  explicit Site(const BlockToDraw& drawn) : block(drawn), scale(1.0f / (1 << block.brick->voxels.level)) {
    for (int axis = 0; axis < 3; ++axis) {
      offset[axis] = -block.brick_corner[axis] * scale - 0.5f;
      low[axis] = block.low[axis] * scale + offset[axis];
      high[axis] = block.high[axis] * scale + offset[axis];
      last_window[axis] = block.brick->voxels.box.size(axis) - kWindowSide;
    }
  }
};

// Returns whether any ray that is still open meets the block.
HWY_INLINE bool cross(const Site& site, const Packet& packet, bool clipped, Pixels pixels, Crossing& crossing) {
  Floats enter = clipped ? load(packet.clip_enter) : hn::Zero(kFloats);
  Floats leave = clipped ? load(packet.clip_leave) : splat(kNever);
  const Floats scale = splat(site.scale), never = splat(kNever);
  unrolled<3>([&](int axis) {
    const Floats start = load(packet.start[axis]), error = load(packet.start_error[axis]);
    const Floats low = (splat(site.block.low[axis]) - start - error) * load(packet.slowness[axis]);
    const Floats high = (splat(site.block.high[axis]) - start - error) * load(packet.slowness[axis]);
    enter = hn::Max(enter, hn::Min(low, high)), leave = hn::Min(leave, hn::Max(low, high));
    store(hn::MulAdd(start, scale, splat(site.offset[axis])), crossing.start[axis]);
  });
  const Mask meets = hn::And(enter < leave, still_open(pixels));
  enter = enter * scale, leave = leave * scale;
  const Floats times[] = {hn::IfThenElse(meets, enter, never), hn::IfThenElse(meets, leave, never),
                          hn::IfThenElse(meets, hn::Neg(enter), never), hn::IfThenElse(meets, hn::Neg(leave), never)};
  store(times[0], crossing.enter);
  store(times[1], crossing.leave);
  reduce_each<4>([&](int n) { return times[n]; }, Least(), crossing.times);
  crossing.packet = &packet;
  crossing.pixels = pixels;
  return !hn::AllFalse(kFloats, meets);
}

// Some consecutive stations of one crossing. Here the lanes run along time.
struct Leg {
  static constexpr int kStations = 16;
  static constexpr int kVectors = kStations / kLanes;

  Floats time[kVectors];
  Ints window[kVectors], window_xy[kVectors], window_z[kVectors];
  uint64_t tinted = 0;  // The stations at which some lane may have an opacity.
};

// The cells, as in Spot, that a station's samples lie in.
struct Extent {
  Ints first[3], last[3];
};

HWY_INLINE Extent extent_at(const Site& site, const Crossing& crossing, Floats time) {
  const Floats first_entry = splat(crossing.times[0]), first_exit = splat(crossing.times[1]);
  const Floats last_entry = splat(-crossing.times[2]), last_exit = splat(-crossing.times[3]);
  const Floats earliest = hn::Max(hn::Min(time, hn::Max(time - splat(1), first_exit)), first_entry);
  const Floats latest = hn::Min(hn::Max(time, hn::Min(time + splat(1), last_entry)), last_exit);
  const Packet& packet = *crossing.packet;
  Extent extent;
  // Each bound is rounded exactly as a lane's own position is, so it holds without slack.
  unrolled<3>([&](int axis) {
    const auto bound = [&](float start, float direction, auto pick) {
      const Floats from = hn::MulAdd(splat(start), splat(site.scale), splat(site.offset[axis]));
      const Floats position =
          pick(hn::MulAdd(earliest, splat(direction), from), hn::MulAdd(latest, splat(direction), from));
      return whole_part(clamp(position, splat(site.low[axis] - 0.01f), splat(site.high[axis] + 0.01f)));
    };
    extent.first[axis] = bound(packet.least_start(axis), packet.least_direction(axis), Least());
    extent.last[axis] = bound(packet.greatest_start(axis), packet.greatest_direction(axis), Greatest());
  });
  return extent;
}

HWY_INLINE uint64_t tinted_stations(const Occupancy& occupancy, const Extent& extent) {
  Ints cell[3], reach[3];
  unrolled<3>([&](int axis) {
    cell[axis] = hn::ShiftRight<kCellShift>(extent.first[axis]);
    reach[axis] = hn::ShiftRight<kCellShift>(extent.last[axis]) - cell[axis];
  });
  const Ints index =
      cell[0] + splat_int(occupancy.box.size(0)) * (cell[1] + splat_int(occupancy.box.size(1)) * cell[2]);
  const Ints bit = (reach[0] + splat_int(3) * reach[1] + splat_int(9) * reach[2]) & splat_int(31);
  const auto too_wide = hn::Max(hn::Max(reach[0], reach[1]), reach[2]) > splat_int(kOccupancyReach - 1);
  const Ints word = hn::GatherIndex(kInts, occupancy.words.data(), index);
  return bits_of(kInts, hn::Or(too_wide, hn::TestBit(word >> bit, splat_int(1))));
}

HWY_INLINE void place_windows(const Site& site, const Grid& grid, const Extent& extent, int n, Leg& leg) {
  Ints corner[3], reach = hn::Zero(kInts);
  unrolled<3>([&](int axis) {
    corner[axis] = hn::Min(extent.first[axis], splat_int(site.last_window[axis]));
    reach = hn::Max(reach, extent.last[axis] - corner[axis]);
  });
  const Ints offset = corner[0] + corner[1] * splat_int(grid.row) + corner[2] * splat_int(grid.plane);
  leg.window[n] = hn::IfThenElse(reach < splat_int(kWindowSide - 1), offset, splat_int(Batch::kNoWindow));
  leg.window_xy[n] = corner[0] + hn::ShiftLeft<2>(corner[1]);
  leg.window_z[n] = corner[2];
}

HWY_INLINE Leg plan_leg(const Site& site, const Grid& grid, const Crossing& crossing, float first_time) {
  Leg leg;
  if (!site.block.occupancy) leg.tinted = ~uint64_t{0};
  unrolled<Leg::kVectors>([&](int n) {
    leg.time[n] = hn::Iota(kFloats, n * kLanes) + splat(first_time);
    const Extent extent = extent_at(site, crossing, leg.time[n]);
    if (site.block.occupancy) leg.tinted |= tinted_stations(*site.block.occupancy, extent) << (n * kLanes);
    if constexpr (kHasWindows) place_windows(site, grid, extent, n, leg);
  });
  return leg;
}

HWY_INLINE void append_stations(const Leg& leg, uint64_t stations, int crossing, Batch& batch) {
  int count = batch.count;
  unrolled<Leg::kVectors>([&](int n) {
    const uint64_t bits = stations >> (n * kLanes) & ((1 << kLanes) - 1);
    store(hn::Compress(leg.time[n], mask_of(kFloats, bits)), batch.time.at + count);
    store(splat_int(crossing), batch.crossing.at + count);
    if constexpr (kHasWindows) {
      store(hn::Compress(leg.window[n], mask_of(kInts, bits)), batch.window + count);
      store(hn::Compress(leg.window_xy[n], mask_of(kInts, bits)), batch.window_xy + count);
      store(hn::Compress(leg.window_z[n], mask_of(kInts, bits)), batch.window_z + count);
    }
    count += std::popcount(bits);
  });
  batch.count = count;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
