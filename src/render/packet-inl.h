// A packet is as many neighbouring rays of a tile as a vector has lanes.
#if defined(DLVR_RENDER_PACKET_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_PACKET_INL_H
#undef DLVR_RENDER_PACKET_INL_H
#else
#define DLVR_RENDER_PACKET_INL_H
#endif

#include "picture/stripe.h"
#include "render/simd-inl.h"
#include "render/stage.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

constexpr int kPacketsPerTile = kTilePixels / kLanes;
constexpr int kPacketsPerColumn = kPacketsPerTile * kTilesPerColumn;

// At time t a ray is at start + start_error + t * direction, on the stage.
struct alignas(64) Packet {
  float start[3][kLanes], direction[3][kLanes];
  // A ray that grazes a face magnifies any error in its start, and two scenes must agree on where it crosses.
  float start_error[3][kLanes];
  float slowness[3][kLanes];  // 1 / direction
  // Over all lanes: the least start and direction, and then minus the greatest.
  float bounds[16];
  float clip_enter[kLanes], clip_leave[kLanes];  // Only set if the stage has a clip box.

  float least_start(int axis) const { return bounds[axis]; }
  float least_direction(int axis) const { return bounds[3 + axis]; }
  float greatest_start(int axis) const { return -bounds[6 + axis]; }
  float greatest_direction(int axis) const { return -bounds[9 + axis]; }
};

// A packet's share of a tile.
struct Pixels {
  float* red;

  Pixels() = default;
  Pixels(Tile* tiles, int packet) : red(tiles[packet / kPacketsPerTile].red + packet % kPacketsPerTile * kLanes) {}
  float* colour(int channel) const { return red + channel * kTilePixels; }
  float* alpha() const { return colour(3); }
};

constexpr int kDoubleLanes = (kLanes + 1) / 2;
constexpr hn::CappedTag<double, kDoubleLanes> kDoubles;
using Doubles = hn::Vec<decltype(kDoubles)>;

HWY_INLINE Doubles splat_double(double value) { return hn::Set(kDoubles, value); }

// Returns what the rounding lost.
HWY_INLINE Doubles store_rounded(Doubles values, float* to) {
  constexpr hn::Rebind<float, decltype(kDoubles)> kHalf;
  const auto rounded = hn::DemoteTo(kHalf, values);
  hn::StoreU(rounded, kHalf, to);
  return values - hn::PromoteTo(kDoubles, rounded);
}

// Aims the lanes from `lane` on at the image points (x, y).
HWY_INLINE void aim_lanes(const Stage& stage, Doubles x, Doubles y, int lane, Packet& packet) {
  // A ray this close to a face's plane is taken to lie in it, and creeps along too slowly ever to leave it.
  const Doubles flat = splat_double(1e-13), creep = splat_double(1e-30), one = splat_double(1);
  const Doubles shrink = stage.orthographic ? one : one / hn::Sqrt(hn::MulAdd(x, x, hn::MulAdd(y, y, one)));
  Doubles enter = hn::Zero(kDoubles), leave = splat_double(1e30);
  unrolled<3>([&](int axis) {
    const Doubles scale = splat_double(stage.voxels_per_step[axis]);
    const Doubles aside = hn::MulAdd(x, splat_double(stage.axes.right[axis]), y * splat_double(stage.axes.up[axis]));
    Doubles direction = splat_double(stage.axes.forward[axis]), start = splat_double(stage.eye[axis]);
    if (stage.orthographic) {
      start = hn::MulAdd(aside, scale, start);
    } else {
      direction = (direction + aside) * shrink;
    }
    direction = hn::IfThenElse(hn::Abs(direction) < flat, creep, direction * scale);
    start = hn::MulAdd(direction, splat_double(stage.skipped_steps), start);
    store_rounded(direction, &packet.direction[axis][lane]);
    store_rounded(store_rounded(start, &packet.start[axis][lane]), &packet.start_error[axis][lane]);
    if (!stage.clip) return;
    const Doubles slowness = one / direction;
    const Doubles low = (splat_double(stage.clip->min[axis]) - start) * slowness;
    const Doubles high = (splat_double(stage.clip->max[axis]) - start) * slowness;
    enter = hn::Max(enter, hn::Min(low, high)), leave = hn::Min(leave, hn::Max(low, high));
  });
  if (!stage.clip) return;
  store_rounded(enter, &packet.clip_enter[lane]);
  store_rounded(leave, &packet.clip_leave[lane]);
}

// Sets up the kPacketsPerColumn packets of one column of a stripe.
HWY_INLINE void aim_column(const Stage& stage, int stripe_index, int column, Packet* packets) {
  static constexpr double kPixelX[kTilePixels] = {0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3};
  static constexpr double kPixelY[kTilePixels] = {0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3};
  for (int pixel = 0; pixel < kTilesPerColumn * kTilePixels; pixel += kDoubleLanes) {
    const int in_tile = pixel % kTilePixels, top = stripe_index * kStripeRows + pixel / kTilePixels * kTileSide;
    const Doubles x = hn::LoadU(kDoubles, kPixelX + in_tile) + splat_double(column * kTileSide - stage.centre_column);
    const Doubles y = splat_double(stage.centre_row - top) - hn::LoadU(kDoubles, kPixelY + in_tile);
    const Doubles size = splat_double(stage.pixel_size);
    aim_lanes(stage, x * size, y * size, pixel % kLanes, packets[pixel / kLanes]);
  }
}

HWY_INLINE void finish_packet(Packet& packet) {
  unrolled<3>([&](int axis) { store(splat(1) / load(packet.direction[axis]), packet.slowness[axis]); });
  const auto row = [&](int n) {
    const Floats values = load(n % 6 < 3 ? packet.start[n % 3] : packet.direction[n % 3]);
    return n % 12 < 6 ? values : hn::Neg(values);
  };
  reduce_each<16>(row, Least(), packet.bounds);
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
