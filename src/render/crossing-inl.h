// Where packets cross a block.
#if defined(DLVR_RENDER_CROSSING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_CROSSING_INL_H
#undef DLVR_RENDER_CROSSING_INL_H
#else
#define DLVR_RENDER_CROSSING_INL_H
#endif

#include "render/sampling-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// What is left behind this much alpha changes a pixel by a tenth of an 8-bit level at most.
constexpr float kOpaque = 1 - 4e-4f;

HWY_INLINE Mask still_open(Pixels pixels) { return load(pixels.alpha()) < splat(kOpaque); }

// A block and its brick, with axes in the Grid's order.
struct Site {
  Grid grid;
  float low[3], high[3];  // The block's faces on the stage.
  // A position on the stage, times scale, plus offset, is one in the brick.
  float scale, offset[3];
  int32_t size[3];  // Of the brick.
  const Occupancy* occupancy;

  Site(const BlockToDraw& block, const Stage& stage)
      : grid(block, stage), scale(1.0f / (1 << block.brick->voxels.level)), occupancy(block.occupancy) {
    for (int n = 0; n < 3; ++n) {
      const int axis = grid.axes[n];
      low[n] = block.low[axis], high[n] = block.high[axis];
      offset[n] = -block.brick_corner[axis] * scale - 0.5f;
      size[n] = block.brick->voxels.box.size(axis);
    }
  }

  HWY_INLINE Floats in_brick(Floats position, int axis) const {
    return hn::MulAdd(position, splat(scale), splat(offset[axis]));
  }
};

// Rays that are already opaque count as missing the block.
HWY_INLINE void cross(const Site& site, const Packet& packet, bool clipped, Pixels pixels, Crossing& crossing) {
  Floats enter = clipped ? load(packet.clip_enter) : hn::Zero(kFloats);
  Floats leave = clipped ? load(packet.clip_leave) : splat(-kMissed);
  unrolled<3>([&](int axis) {
    const Floats start = load(packet.start[axis]), error = load(packet.start_error[axis]);
    const Floats low = (splat(site.low[axis]) - start - error) * load(packet.slowness[axis]);
    const Floats high = (splat(site.high[axis]) - start - error) * load(packet.slowness[axis]);
    enter = hn::Max(enter, hn::Min(low, high)), leave = hn::Min(leave, hn::Max(low, high));
    store(site.in_brick(start, axis), crossing.start[axis]);
    store(load(packet.direction[axis]), crossing.direction[axis]);
  });
  const Mask meets = hn::And(enter < leave, still_open(pixels));
  store(hn::IfThenElse(meets, hn::Abs(enter) * splat(site.scale), splat(kMissed)), crossing.enter);
  store(hn::IfThenElse(meets, leave * splat(site.scale), splat(kMissed)), crossing.leave);
}

// Bounds over the rays that meet the block, for as many crossings as a vector has lanes.
struct Bundle {
  Floats first_entry, last_entry, first_exit, last_exit;
  Floats least_start[3], least_direction[3], greatest_start[3], greatest_direction[3];
};

// As unsigned numbers, times keep their order, and kMissed comes after them all.
struct Earliest {
  HWY_INLINE Floats operator()(Floats a, Floats b) const {
    return hn::BitCast(kFloats, hn::Min(hn::BitCast(kWords, a), hn::BitCast(kWords, b)));
  }
};

// Fills kLanes crossings, from packet `first` on. Those from packet `end` on count as missed.
DLVR_PASS void cross_bundle(const Site site, const Rays& rays, Tile* tiles, int first, int end, Crossing* crossings,
                            Bundle& bundle) {
  const int count = std::min(end - first, kLanes);
  for (int n = 0; n < count; ++n)
    cross(site, rays.packets[first + n], rays.clipped, Pixels(tiles, first + n), crossings[n]);
  const auto entries = [&](int n) { return load(crossings[n].enter); };
  const auto exits = [&](int n) { return load(crossings[n].leave); };

  bundle.first_entry = reduce_each(entries, Earliest()), bundle.last_entry = reduce_each(entries, Greatest());
  bundle.first_exit = reduce_each(exits, Earliest());
  bundle.last_exit = hn::IfThenElse(hn::FirstN(kFloats, count), reduce_each(exits, Greatest()), splat(kMissed));
  // Each bound is rounded exactly as a lane's own position is, so it holds without slack.
  unrolled<3>([&](int axis) {
    bundle.least_start[axis] = site.in_brick(load(&rays.least.start[axis][first]), axis);
    bundle.greatest_start[axis] = site.in_brick(load(&rays.greatest.start[axis][first]), axis);
    bundle.least_direction[axis] = load(&rays.least.direction[axis][first]);
    bundle.greatest_direction[axis] = load(&rays.greatest.direction[axis][first]);
  });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
