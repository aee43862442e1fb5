// A packet is as many neighbouring rays of a quad as a vector has lanes.
#if defined(DLVR_RENDER_PACKET_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_PACKET_INL_H
#undef DLVR_RENDER_PACKET_INL_H
#else
#define DLVR_RENDER_PACKET_INL_H
#endif

#include "common/view/stripe.h"
#include "image/render/simd-inl.h"
#include "image/render/stage.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

constexpr int kPacketsPerQuad = kQuadPixels / kLanes;
constexpr int kPacketsPerColumn = kPacketsPerQuad * kQuadsPerColumn;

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

// A stripe's packets, in the order of its quads. The arrays are padded to be read a vector at a time.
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

// A packet's share of a quad.
struct Pixels {
  float* red;

  Pixels(PixelQuad* quads, size_t packet)
      : red(quads[packet / kPacketsPerQuad].red + packet % kPacketsPerQuad * kLanes) {}
  float* colour(int channel) const { return red + channel * kQuadPixels; }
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

// Right to a double's last bit or two.
inline Doubles reciprocal_root(Doubles square) {
#if HWY_TARGET <= HWY_AVX2
  // A root and a division would keep the divider busy for much of the aiming.
  constexpr hn::Rebind<float, decltype(kDoubles)> kHalf;
  const Doubles rough = hn::PromoteTo(kDoubles, hn::ApproximateReciprocalSqrt(hn::DemoteTo(kHalf, square)));
  const Doubles error = hn::NegMulAdd(square * rough, rough, splat_double(1));
  Doubles sum = splat_double(35. / 128);
  for (const double term : {5. / 16, 3. / 8, 1. / 2}) sum = hn::MulAdd(sum, error, splat_double(term));
  return hn::MulAdd(sum, error * rough, rough);
#else
  return splat_double(1) / hn::Sqrt(square);
#endif
}

// A stage's camera, with axes in a packet's order, and in voxels.
struct Aim {
  double eye[3], forward[3], right[3], up[3], flat[3], clip_min[3], clip_max[3];
  double skipped_steps;
  bool clipped;

  explicit Aim(const Stage& stage) : skipped_steps(stage.skipped_steps), clipped(stage.clip) {
    const Box clip = stage.clip.value_or(Box{});
    for (int n = 0; n < 3; ++n) {
      const int axis = stage.axis_order()[n];
      const double scale = stage.voxels_per_step[axis];
      eye[n] = stage.eye[axis], flat[n] = kFlat * scale;
      forward[n] = stage.axes.forward[axis] * scale;
      right[n] = stage.axes.right[axis] * scale, up[n] = stage.axes.up[axis] * scale;
      clip_min[n] = clip.min[axis], clip_max[n] = clip.max[axis];
    }
  }
};

// Aims the lanes from `lane` on at the image points (x, y).
template <bool kOrthographic>
inline void aim_lanes(const Aim& aim, Doubles x, Doubles y, Doubles shrink, int lane, Packet& packet) {
  const Doubles creep = splat_double(1e-30);  // Too slow ever to reach a face.
  Doubles enter = hn::Zero(kDoubles), leave = splat_double(1e30);
  unrolled<3>([&](int n) {
    const auto aside = [&](Doubles from) {
      return hn::MulAdd(x, splat_double(aim.right[n]), hn::MulAdd(y, splat_double(aim.up[n]), from));
    };
    Doubles direction = splat_double(aim.forward[n]), start = splat_double(aim.eye[n]);
    if (kOrthographic) {
      start += aside(hn::Zero(kDoubles));
    } else {
      direction = aside(direction) * shrink;
    }
    direction = hn::IfThenElse(hn::Abs(direction) < splat_double(aim.flat[n]), creep, direction);
    start = hn::MulAdd(direction, splat_double(aim.skipped_steps), start);
    store_rounded(direction, &packet.direction[n][lane]);
    store_rounded(store_rounded(start, &packet.start[n][lane]), &packet.start_error[n][lane]);
    if (!aim.clipped) return;
    const Doubles slowness = splat_double(1) / direction;
    const Doubles low = (splat_double(aim.clip_min[n]) - start) * slowness;
    const Doubles high = (splat_double(aim.clip_max[n]) - start) * slowness;
    enter = hn::Max(enter, hn::Min(low, high)), leave = hn::Min(leave, hn::Max(low, high));
  });
  if (!aim.clipped) return;
  store_rounded(enter, &packet.clip_enter[lane]);
  store_rounded(leave, &packet.clip_leave[lane]);
}

inline void fill_slowness(Packet* packets) {
  unrolled<kPacketsPerColumn>([&](int n) {
    unrolled<3>([&](int axis) { store(splat(1) / load(packets[n].direction[axis]), packets[n].slowness[axis]); });
  });
}

template <bool kOrthographic>
DLVR_PASS void aim_columns(const Stage& stage, const Stripe& stripe, Packet* HWY_RESTRICT packets) {
  constexpr int kPixels = kQuadsPerColumn * kQuadPixels, kGroups = kPixels / kDoubleLanes;
  const Aim aim(stage);
  const Doubles size = splat_double(stage.column_pitch);
  double across[kPixels], ys[kPixels];
  for (int n = 0; n < kPixels; ++n) {
    across[n] = stripe.first_column * kQuadSide + n % kQuadSide - stage.centre_column;
    const int row = stripe.index * kStripeRows + n / kQuadSide;
    ys[n] = (stage.centre_row - row) * stage.row_pitch;
  }
  const int columns = stripe.quads.size() / kQuadsPerColumn;
  for (int column = 0; column < columns; ++column, packets += kPacketsPerColumn) {
    const auto x = [&](int n) {
      return (hn::LoadU(kDoubles, across + n * kDoubleLanes) + splat_double(column * kQuadSide)) * size;
    };
    const auto y = [&](int n) { return hn::LoadU(kDoubles, ys + n * kDoubleLanes); };
    Doubles shrinks[kGroups];
    for (int n = 0; n < kGroups; ++n) {
      shrinks[n] = kOrthographic ? splat_double(1)
                                 : reciprocal_root(hn::MulAdd(x(n), x(n), hn::MulAdd(y(n), y(n), splat_double(1))));
    }
    // A column later, so that the loads do not wait for the narrower stores.
    if (column > 0) fill_slowness(packets - kPacketsPerColumn);
    for (int n = 0; n < kGroups; ++n) {
      aim_lanes<kOrthographic>(aim, x(n), y(n), shrinks[n], n * kDoubleLanes % kLanes,
                               packets[n * kDoubleLanes / kLanes]);
    }
  }
  fill_slowness(packets - kPacketsPerColumn);
}

inline void aim_rays(const Stage& stage, const Stripe& stripe, Rays& rays) {
  rays.reset(stripe.quads.size() * kPacketsPerQuad);
  rays.clipped = stage.clip.has_value();
  (stage.orthographic ? aim_columns<true> : aim_columns<false>)(stage, stripe, rays.packets.data());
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
