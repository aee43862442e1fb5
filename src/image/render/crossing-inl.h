// Where beams cross a box of blocks.
#if defined(DLVR_RENDER_CROSSING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_CROSSING_INL_H
#undef DLVR_RENDER_CROSSING_INL_H
#else
#define DLVR_RENDER_CROSSING_INL_H
#endif

#include "image/render/sampling-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// What is left behind this much alpha changes a pixel by a tenth of an 8-bit level at most.
constexpr float kOpaque = 1 - 4e-4f;

inline Mask still_open(Pixels pixels) { return load(pixels.alpha()) < splat(kOpaque); }

// A box and its brick, with axes in the Grid's order.
struct Site {
  Grid grid;
  float low[3], high[3];  // The box's faces on the stage.
  float block_edge;       // Likewise.
  int32_t inner_faces[3];
  // A position on the stage, times scale, plus offset, is one in the brick.
  float scale, offset[3];
  int32_t size[3];  // Of the brick.
  const Occupancy* occupancy;

  Site(const BoxToDraw& box, const Stage& stage)
      : grid(box, stage),
        block_edge(stage.block_edge),
        scale(1.0f / (1 << box.brick->voxels.level)),
        occupancy(box.occupancy) {
    for (int n = 0; n < 3; ++n) {
      const int axis = grid.axes[n];
      low[n] = box.low[axis], high[n] = box.high[axis];
      inner_faces[n] = box.blocks[axis] - 1;
      offset[n] = -box.brick_corner[axis] * scale - 0.5f;
      size[n] = box.brick->voxels.box.size(axis);
    }
  }

  bool has_inner_faces() const { return inner_faces[0] + inner_faces[1] + inner_faces[2] > 0; }

  inline Floats in_brick(Floats position, int axis) const {
    return hn::MulAdd(position, splat(scale), splat(offset[axis]));
  }
};

// In level-0 steps.
inline Floats time_at_face(const Packet& packet, int64_t axis, Floats face) {
  return (face - load(packet.start[axis]) - load(packet.start_error[axis])) * load(packet.slowness[axis]);
}

// Rays that are already opaque count as missing the box.
inline void cross(const Site& site, const Packet& packet, bool clipped, Pixels pixels, Crossing& crossing) {
  Floats enter = clipped ? load(packet.clip_enter) : hn::Zero(kFloats);
  Floats leave = clipped ? load(packet.clip_leave) : splat(-kMissed);
  unrolled<3>([&](int axis) {
    const Floats low = time_at_face(packet, axis, splat(site.low[axis]));
    const Floats high = time_at_face(packet, axis, splat(site.high[axis]));
    enter = hn::Max(enter, hn::Min(low, high)), leave = hn::Min(leave, hn::Max(low, high));
    store(site.in_brick(load(packet.start[axis]), axis), crossing.start[axis]);
    store(load(packet.direction[axis]), crossing.direction[axis]);
  });
  enter = hn::Abs(enter) * splat(site.scale);
  leave = leave * splat(site.scale);
  const Mask meets = hn::And(enter < leave, still_open(pixels));
  store(hn::IfThenElse(meets, enter, splat(kMissed)), crossing.enter);
  store(hn::IfThenElse(meets, leave, splat(kMissed)), crossing.leave);
}

// Bounds over the rays of as many beams as a vector has lanes. Times are of the rays that meet the box.
struct Bundle {
  Floats first_entry, last_entry, first_exit, last_exit;
  Floats all_inside_from;  // Never, if some ray misses the box.
  Floats least_start[3], least_direction[3], greatest_start[3], greatest_direction[3];
};

// As unsigned numbers, times keep their order, and kMissed comes after them all.
struct Earliest {
  inline Floats operator()(Floats a, Floats b) const {
    return hn::BitCast(kFloats, hn::Min(hn::BitCast(kWords, a), hn::BitCast(kWords, b)));
  }
};

// Fills the crossings of kLanes beams, from beam `first` on. Those from beam `end` on count as missed.
template <int kPackets>
DLVR_PASS void cross_bundle(const Site site, const Rays& rays, const Rays::Beams& beams, PixelQuad* quads, int first,
                            int end, Crossing* crossings, Bundle& bundle) {
  const int count = std::min(end - first, kLanes);
  struct {
    float first_entry[kLanes], last_entry[kLanes], first_exit[kLanes], last_exit[kLanes];
  } by_lane[kLanes];
  uint64_t whole = 0;
  for (int beam = 0; beam < kLanes; ++beam) {
    Floats first_entry = splat(kMissed), last_entry = first_entry, first_exit = first_entry, last_exit = first_entry;
    Floats least_exit = splat(kInfinity);
    for (int n = beam * kPackets; beam < count && n < (beam + 1) * kPackets; ++n) {
      cross(site, rays.packets[first * kPackets + n], rays.clipped, Pixels(quads, first * kPackets + n), crossings[n]);
      const Floats enter = load(crossings[n].enter), leave = load(crossings[n].leave);
      first_entry = Earliest()(first_entry, enter), last_entry = hn::Max(last_entry, enter);
      first_exit = Earliest()(first_exit, leave), last_exit = hn::Max(last_exit, leave);
      least_exit = hn::Min(least_exit, leave);
    }
    store(first_entry, by_lane[beam].first_entry), store(last_entry, by_lane[beam].last_entry);
    store(first_exit, by_lane[beam].first_exit), store(last_exit, by_lane[beam].last_exit);
    whole |= uint64_t{hn::AllTrue(kFloats, least_exit > hn::Zero(kFloats))} << beam;
  }
  bundle.first_entry = reduce_each([&](int n) { return load(by_lane[n].first_entry); }, Earliest());
  bundle.last_entry = reduce_each([&](int n) { return load(by_lane[n].last_entry); }, Greatest());
  bundle.first_exit = reduce_each([&](int n) { return load(by_lane[n].first_exit); }, Earliest());
  bundle.last_exit = reduce_each([&](int n) { return load(by_lane[n].last_exit); }, Greatest());
  constexpr float kPastEye = 1e-30f;  // Samples at the eye count as at the rim, where they can be pinned.
  bundle.all_inside_from =
      hn::IfThenElse(mask_of(whole), hn::Max(bundle.last_entry, splat(kPastEye)), splat(kInfinity));
  // Each bound is rounded exactly as a lane's own position is, so it holds without slack.
  unrolled<3>([&](int axis) {
    bundle.least_start[axis] = site.in_brick(load(&beams.least.start[axis][first]), axis);
    bundle.greatest_start[axis] = site.in_brick(load(&beams.greatest.start[axis][first]), axis);
    bundle.least_direction[axis] = load(&beams.least.direction[axis][first]);
    bundle.greatest_direction[axis] = load(&beams.greatest.direction[axis][first]);
  });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
