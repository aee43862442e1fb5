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

// At time t a ray is at start + start_error + t * direction, on the stage. The thin axis comes last.
struct alignas(64) Packet {
  float start[3][kLanes], direction[3][kLanes];
  // A ray that grazes a face magnifies any error in its start, and two scenes must agree on where it crosses.
  float start_error[3][kLanes];
  float slowness[3][kLanes];                     // 1 / direction
  float clip_enter[kLanes], clip_leave[kLanes];  // Only set if the stage has a clip box.
};

// A beam is 1, 2, 4 or 8 packets that follow each other in a stripe. Rays that lie close together are planned, given
// voxels and sorted by the transfer function a beam at a time.
constexpr int kBeamSizes = kSharesVoxels ? 4 : 1;
constexpr int kMaxBeamPackets = 1 << (kBeamSizes - 1);

// A stripe's packets, in the order of its tiles. The arrays are padded to be read a vector at a time.
struct Rays {
  // Over each beam's lanes.
  struct Extremes {
    std::vector<float> start[3], direction[3];
  };
  struct Beams {
    Extremes least, greatest;
    bool measured = false;
  };

  std::vector<Packet> packets;
  int count = 0;
  Beams beams[kBeamSizes];
  bool clipped = false;

  void reset(int packet_count) {
    count = packet_count;
    for (Beams& of_size : beams) of_size.measured = false;
    const size_t room = count + kLanes * kMaxBeamPackets;
    if (room <= packets.size()) return;
    packets.resize(room);
    for (Beams& of_size : beams) {
      for (Extremes* extremes : {&of_size.least, &of_size.greatest}) {
        for (int axis = 0; axis < 3; ++axis) extremes->start[axis].resize(room), extremes->direction[axis].resize(room);
      }
    }
  }
};

// A packet's share of a tile.
struct Pixels {
  float* red;

  Pixels(Tile* tiles, size_t packet) : red(tiles[packet / kPacketsPerTile].red + packet % kPacketsPerTile * kLanes) {}
  float* colour(int channel) const { return red + channel * kTilePixels; }
  float* alpha() const { return colour(3); }
};

constexpr int kDoubleLanes = (kLanes + 1) / 2;
constexpr hn::CappedTag<double, kDoubleLanes> kDoubles;
using Doubles = hn::Vec<decltype(kDoubles)>;

inline Doubles splat_double(double value) { return hn::Set(kDoubles, value); }

// Returns what the rounding lost.
inline Doubles store_rounded(Doubles values, float* to) {
  constexpr hn::Rebind<float, decltype(kDoubles)> kHalf;
  const auto rounded = hn::DemoteTo(kHalf, values);
  hn::StoreU(rounded, kHalf, to);
  return values - hn::PromoteTo(kDoubles, rounded);
}

// Aims the lanes from `lane` on at the image points (x, y).
template <bool kOrthographic>
inline void aim_lanes(const Stage& stage, Doubles x, Doubles y, int lane, Packet& packet) {
  const Doubles flat = splat_double(Stage::kFlat), one = splat_double(1);
  const Doubles creep = splat_double(1e-30);  // Too slow ever to reach a face.
  const Doubles shrink = kOrthographic ? one : one / hn::Sqrt(hn::MulAdd(x, x, hn::MulAdd(y, y, one)));
  Doubles enter = hn::Zero(kDoubles), leave = splat_double(1e30);
  unrolled<3>([&](int n) {
    const int axis = stage.axis_order()[n];
    const Doubles scale = splat_double(stage.voxels_per_step[axis]);
    const Doubles aside = hn::MulAdd(x, splat_double(stage.axes.right[axis]), y * splat_double(stage.axes.up[axis]));
    Doubles direction = splat_double(stage.axes.forward[axis]);
    if (!kOrthographic) direction = (direction + aside) * shrink;
    Doubles start = splat_double(stage.eye[axis]);
    if (kOrthographic) start = hn::MulAdd(aside, scale, start);
    direction = hn::IfThenElse(hn::Abs(direction) < flat, creep, direction * scale);
    start = hn::MulAdd(direction, splat_double(stage.skipped_steps), start);
    store_rounded(direction, &packet.direction[n][lane]);
    store_rounded(store_rounded(start, &packet.start[n][lane]), &packet.start_error[n][lane]);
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
template <bool kOrthographic>
inline void aim_column(const Stage& stage, int stripe_index, int column, Packet* HWY_RESTRICT packets) {
  static constexpr double kPixelX[kTilePixels] = {0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3, 0, 1, 2, 3};
  static constexpr double kPixelY[kTilePixels] = {0, 0, 0, 0, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3};
  for (int pixel = 0; pixel < kTilesPerColumn * kTilePixels; pixel += kDoubleLanes) {
    const int in_tile = pixel % kTilePixels, top = stripe_index * kStripeRows + pixel / kTilePixels * kTileSide;
    const Doubles x = hn::LoadU(kDoubles, kPixelX + in_tile) + splat_double(column * kTileSide - stage.centre_column);
    const Doubles y = splat_double(stage.centre_row - top) - hn::LoadU(kDoubles, kPixelY + in_tile);
    const Doubles size = splat_double(stage.pixel_size);
    aim_lanes<kOrthographic>(stage, x * size, y * size, pixel % kLanes, packets[pixel / kLanes]);
  }
}

DLVR_PASS void aim_rays(const Stage& stage, const Stripe& stripe, Rays& rays) {
  rays.reset(stripe.tiles.size() * kPacketsPerTile);
  rays.clipped = stage.clip.has_value();
  Packet* packets = rays.packets.data();
  for (int first = 0, column = stripe.first_column; first < rays.count; first += kPacketsPerColumn, ++column) {
    if (stage.orthographic) {
      aim_column<true>(stage, stripe.index, column, packets + first);
    } else {
      aim_column<false>(stage, stripe.index, column, packets + first);
    }
  }
  for (int n = 0; n < rays.count; ++n) {
    unrolled<3>([&](int axis) { store(splat(1) / load(packets[n].direction[axis]), packets[n].slowness[axis]); });
  }
}

template <int kPackets, class Pick>
inline void find_extremes(const Packet* packets, int first_beam, Pick pick, Rays::Extremes& extremes) {
  const auto over_beams = [&](auto lanes_of) {
    const auto over_packets = [&](int beam) {
      return fold<kPackets>([&](int n) { return load(lanes_of(packets[beam * kPackets + n])); }, pick);
    };
    return reduce_each(over_packets, pick, first_beam);
  };
  for (int axis = 0; axis < 3; ++axis) {
    store(over_beams([&](const Packet& packet) { return packet.start[axis]; }), &extremes.start[axis][first_beam]);
    store(over_beams([&](const Packet& packet) { return packet.direction[axis]; }),
          &extremes.direction[axis][first_beam]);
  }
}

template <int kPackets>
DLVR_PASS const Rays::Beams& measure_beams(Rays& rays) {
  Rays::Beams& beams = rays.beams[std::countr_zero<unsigned>(kPackets)];
  for (int first = 0; !beams.measured && first * kPackets < rays.count; first += kLanes) {
    find_extremes<kPackets>(rays.packets.data(), first, Least(), beams.least);
    find_extremes<kPackets>(rays.packets.data(), first, Greatest(), beams.greatest);
  }
  beams.measured = true;
  return beams;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
