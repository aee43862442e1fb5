// Trilinear samples at a batch's stations.
#if defined(DLVR_RENDER_SAMPLING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_SAMPLING_INL_H
#undef DLVR_RENDER_SAMPLING_INL_H
#else
#define DLVR_RENDER_SAMPLING_INL_H
#endif

#include "image/render/batch-inl.h"
#include "image/rounding/rounding_rule.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Tables for the cells around a voxel take a while to make. A window is then cheaper for small beams.
template <int kPackets>
constexpr bool kSamplesAroundVoxels = !kHasWindows || kPackets >= 2;

// A brick's voxels. A window has fewer planes than rows, so y and z change places if packets are thinner along y.
struct Grid {
  const std::byte* bytes;
  bool has_half_words;
  Index3 axes;
  int64_t row, three_rows, plane;  // Strides.
  int32_t last_cell;               // The offset of the last voxel that has seven more beyond it.
  int64_t bytes_to_below = 0;

  Grid(const BoxToDraw& drawn, const Stage& stage)
      : bytes(drawn.brick->voxels.data()),
        has_half_words(drawn.brick->voxels.has_half_words),
        axes(stage.axis_order()) {
    const IndexBox& box = drawn.brick->voxels.box;
    const int64_t strides[] = {1, box.size(0), int64_t{box.size(0)} * box.size(1)};
    row = strides[axes[1]], three_rows = 3 * row, plane = strides[axes[2]];
    last_cell = box.count() - plane - row - 2;
    const double steps_down = kStripeRows * drawn.pitch + kWindowSide / 2.0;
    for (int axis = 0; axis < 3; ++axis) {
      const auto voxels_up = static_cast<int64_t>(steps_down * stage.axes.up[axis] * stage.voxels_per_step[axis]);
      bytes_to_below += (strides[axis] << voxel_shift()) * (1 - voxels_up);
    }
  }

  int voxel_shift() const { return has_half_words ? 1 : 2; }
  template <class Voxel>
  const Voxel* values() const {
    return reinterpret_cast<const Voxel*>(bytes);
  }

  // Bricks start cold. This asks for the voxels that the next stripe will need, which may lie outside the brick.
  inline void prefetch_below(const void* voxel) const {
    __builtin_prefetch(static_cast<const char*>(voxel) + bytes_to_below, 0, 2);
  }
};

// Where all rays sample at one place along an axis, on or near a plane of voxel centres: at a face of the box inside
// the clip box, or at the eye. The field can kink on such a plane, so these samples take their cell and weight from
// double precision. On the plane itself every ray uses the cell on the box's side, and voxels past it have no weight.
struct Pins {
  struct Pin {
    float place = NAN, cell = NAN, weight = NAN;  // NaN if none is needed.
  };

  Pin low[3], high[3], eye[3];  // In the brick, with axes in the Grid's order.
  float reach;                  // A sample that is this near to a face is put on it.
  bool any = false, starts_at_eye;

  Pins(const BoxToDraw& drawn, const Stage& stage) : reach(kPinReachSlips * drawn.slip) {
    const auto holds_eye = [&](int axis) {
      return drawn.low[axis] <= stage.eye[axis] && stage.eye[axis] <= drawn.high[axis];
    };
    starts_at_eye = !stage.orthographic && holds_eye(0) && holds_eye(1) && holds_eye(2);
    for (int n = 0; n < 3; ++n) {
      const int axis = stage.axis_order()[n];
      const auto pin_at = [&](double on_stage, std::optional<float> weight_on_plane) -> Pin {
        const double place = (on_stage - drawn.brick_corner[axis]) / (1 << drawn.brick->voxels.level) - 0.5;
        const float plane = std::round(place), cell = std::floor(place);
        const double clearance = std::abs(place - plane);
        if (clearance > kClearSlips * drawn.slip || (clearance <= kOnPlane && !weight_on_plane)) return {};
        any = true;
        if (clearance <= kOnPlane) return {plane, plane - *weight_on_plane, *weight_on_plane};
        return {static_cast<float>(place), cell, static_cast<float>(place - cell)};
      };
      low[n] = pin_at(std::max<double>(drawn.low[axis], stage.clip ? stage.clip->min[axis] : 0), 0);
      high[n] = pin_at(std::min<double>(drawn.high[axis], stage.clip ? stage.clip->max[axis] : kInfinity), 1);
      // Floats hold an eye on a plane as it is.
      if (starts_at_eye) eye[n] = pin_at(stage.eye[axis], std::nullopt);
    }
  }
};

// What every sampler needs.
struct Sampling {
  Grid grid;
  float centre;  // It is taken off the voxels, since a rounded sample would already have lost its digits.
  const Pins& pins;
  const Crossing* crossings;
  Stations stations;
};

// Where a packet's lanes sample, in the brick.
struct Position {
  Floats time, along[3];
};

template <int kPackets>
inline Position position_of(const Crossing* beam, const typename Batch<kPackets>::Samples& samples, int packet) {
  const Floats time = load(samples.times[packet]);
  Position position{time};
  unrolled<3>([&](int axis) {
    position.along[axis] = hn::MulAdd(time, load(beam[packet].direction[axis]), load(beam[packet].start[axis]));
  });
  return position;
}

// Fills in a station's values, given a function of a packet's position and number.
template <int kPackets, class Sample>
inline void sample_beam(const Sampling& sampling, int64_t station, Batch<kPackets>& batch, Sample sample) {
  const Crossing* beam = sampling.crossings + sampling.stations[station].beam() * kPackets;
  auto& samples = batch[station];
  Floats low = splat(kInfinity), high = splat(-kInfinity);
#pragma GCC unroll 4
  for (int packet = 0; packet < kPackets; ++packet) {
    const Floats value = sample(position_of<kPackets>(beam, samples, packet), packet);
    store(value, samples.values[packet]);
    low = min_skipping_nan(value, low), high = max_skipping_nan(value, high);
  }
  store(low, batch.lows[station]), store(high, batch.highs[station]);
}

// A position, as a cell and a place in it.
struct Spot {
  Floats cell[3], weight[3];

  inline explicit Spot(const Position& position) {
    unrolled<3>([&](int axis) {
      cell[axis] = hn::Floor(position.along[axis]);
      weight[axis] = position.along[axis] - cell[axis];
    });
  }
};

inline Spot spot_among(const Pins& pins, const Position& position) {
  Spot spot(position);
  unrolled<3>([&](int axis) {
    const auto put_on = [&](const Pins::Pin& pin, Mask chosen) {
      const Mask pinned = hn::And(chosen, hn::Abs(position.along[axis] - splat(pin.place)) <= splat(pins.reach));
      spot.cell[axis] = hn::IfThenElse(pinned, splat(pin.cell), spot.cell[axis]);
      spot.weight[axis] = hn::IfThenElse(pinned, splat(pin.weight), spot.weight[axis]);
    };
    const Mask all = hn::FirstN(kFloats, kLanes);
    put_on(pins.low[axis], all), put_on(pins.high[axis], all);
    put_on(pins.eye[axis], position.time == hn::Zero(kFloats));
  });
  return spot;
}

// A voxel and the next in x.
struct Pair {
  Floats left, right;
};

inline Floats mix_row(Pair pair, const Spot& spot, float centre) {
  return hn::MulAdd(spot.weight[0], pair.right - pair.left, pair.left - splat(centre));
}

// row(y, z) gives the value along each of the cell's four edges in x.
template <class Row>
inline Floats mix_rows(Row row, const Spot& spot) {
  const auto plane = [&](int z) { return mix(row(0, z), row(1, z), spot.weight[1]); };
  return mix(plane(0), plane(1), spot.weight[2]);
}

// The same from the edges' ends. It loses no digits at a weight of 1, where the other voxel can only make it no data.
inline Floats mix_up_to_faces(const Pair (&pairs)[4], const Spot& spot, float centre) {
  const auto along = [&](int axis, Floats from, Floats to) {
    const Floats weight = spot.weight[axis];
    return hn::IfThenElse(weight == splat(1), hn::MulAdd(from, hn::Zero(kFloats), to), mix(from, to, weight));
  };
  const auto row = [&](int n) { return along(0, pairs[n].left - splat(centre), pairs[n].right - splat(centre)); };
  return along(2, along(1, row(0), row(1)), along(1, row(2), row(3)));
}

#if HWY_TARGET <= HWY_AVX3
// Replaces 64-bit lane `place`.
inline Floats with_pair(Floats pairs, int place, const float* from) {
  double pair = 0;
  std::memcpy(&pair, from, sizeof pair);
  const auto repeated = hn::Set(kDoubles, pair), old = hn::BitCast(kDoubles, pairs);
  if (place == 0) return hn::BitCast(kFloats, repeated);
  return hn::BitCast(kFloats, Doubles{_mm512_mask_mov_pd(old.raw, 1 << place, repeated.raw)});
}
#endif

// The pairs at each lane's offset from each of `rows`. On x86, 64-bit loads are twice as fast as gathers.
inline void load_pairs(const float* const (&rows)[4], const int32_t* offsets, Pair (&pairs)[4]) {
#if HWY_TARGET <= HWY_AVX3
  // Lanes 0 and 1 of every four, and lanes 2 and 3, so that a shuffle within fours sorts them.
  Floats halves[4][2] = {};
  unrolled<kLanes>([&](int lane) {
    const size_t offset = static_cast<uint32_t>(offsets[lane]);
    unrolled<4>([&](int n) {
      Floats& half = halves[n][lane / 2 % 2];
      half = with_pair(half, lane / 4 * 2 + lane % 2, rows[n] + offset);
    });
  });
  unrolled<4>([&](int n) {
    pairs[n] = {{_mm512_shuffle_ps(halves[n][0].raw, halves[n][1].raw, 0x88)},
                {_mm512_shuffle_ps(halves[n][0].raw, halves[n][1].raw, 0xDD)}};
  });
#elif HWY_TARGET == HWY_AVX2
  const auto two_lanes = [&](int n, int lane) {
    const auto pair = [&](int of) { return rows[n] + static_cast<uint32_t>(offsets[of]); };
    return _mm_loadh_pi(_mm_castsi128_ps(_mm_loadu_si64(pair(lane))), reinterpret_cast<const __m64*>(pair(lane + 1)));
  };
  __m256 halves[4][2];
  unrolled<2>([&](int half) {
    unrolled<4>([&](int n) { halves[n][half] = _mm256_set_m128(two_lanes(n, 4 + 2 * half), two_lanes(n, 2 * half)); });
  });
  unrolled<4>([&](int n) {
    pairs[n] = {{_mm256_shuffle_ps(halves[n][0], halves[n][1], 0x88)},
                {_mm256_shuffle_ps(halves[n][0], halves[n][1], 0xDD)}};
  });
#else
  unrolled<4>([&](int n) {
    pairs[n] = {hn::GatherIndex(kFloats, rows[n], load(offsets)), hn::GatherIndex(kFloats, rows[n] + 1, load(offsets))};
  });
#endif
}

// Each lane's half-word and the next. On x86, single loads are faster than gathers.
inline Ints load_words(const HalfWord* row, const int32_t* offsets) {
#if HWY_TARGET <= HWY_AVX2
  const auto word = [&](int lane) {
    int32_t both = 0;
    std::memcpy(&both, row + static_cast<uint32_t>(offsets[lane]), sizeof both);
    return _mm256_set1_epi32(both);
  };
  const auto two = [&](int lane) { return _mm256_blend_epi32(word(lane), word(lane + 1), 0xAA); };
  const auto four = [&](int lane) { return _mm256_blend_epi32(two(lane), two(lane + 2), 0xCC); };
  const auto eight = [&](int lane) { return _mm256_blend_epi32(four(lane), four(lane + 4), 0xF0); };
#if HWY_TARGET == HWY_AVX2
  return {eight(0)};
#else
  return {_mm512_inserti64x4(_mm512_castsi256_si512(eight(0)), eight(8), 1)};
#endif
#else
  return hn::GatherOffset(kInts, reinterpret_cast<const int32_t*>(row), hn::ShiftLeft<1>(load(offsets)));
#endif
}

inline void load_pairs(const HalfWord* const (&rows)[4], const int32_t* offsets, Pair (&pairs)[4]) {
  unrolled<4>([&](int n) {
    const Ints both = load_words(rows[n], offsets);
    pairs[n] = {hn::BitCast(kFloats, hn::ShiftLeft<16>(both)), hn::BitCast(kFloats, both & splat_int(-(1 << 16)))};
  });
}

#if HWY_TARGET <= HWY_AVX2
// A voxel and the next three in x.
inline __m128 load_four(const float* from) { return _mm_loadu_ps(from); }
inline __m128 load_four(const HalfWord* from) {
  return _mm_castsi128_ps(_mm_unpacklo_epi16(_mm_setzero_si128(), _mm_loadu_si64(from)));
}
#endif

// For rays that are too far apart for a window, and for those that may be pinned.
template <int kPackets, class Voxel, bool kWithPins>
DLVR_PASS void sample_lane_by_lane(const Sampling sampling, uint64_t chosen, Batch<kPackets>& batch) {
  const Grid& grid = sampling.grid;
  // The offsets go through memory, a pass ahead, so that reading them back does not wait for the store.
  alignas(64) int32_t offsets[Batch<kPackets>::kCapacity][kPackets][kLanes];
  for_each_bit(chosen, [&](int64_t station) {
    const Crossing* beam = sampling.crossings + sampling.stations[station].beam() * kPackets;
    for (int packet = 0; packet < kPackets; ++packet) {
      Position position = position_of<kPackets>(beam, batch[station], packet);
      if constexpr (kWithPins) std::ranges::copy(spot_among(sampling.pins, position).cell, position.along);
      const auto [x, y, z] = position.along;
      const Ints offset = whole_part(x) + whole_part(y) * splat_int(grid.row) + whole_part(z) * splat_int(grid.plane);
      store(hn::Min(hn::Max(offset, hn::Zero(kInts)), splat_int(grid.last_cell)), offsets[station][packet]);
    }
  });
  const Voxel* values = grid.values<Voxel>();
  const Voxel* const rows[] = {values, values + grid.row, values + grid.plane, values + grid.plane + grid.row};
  for_each_bit(chosen, [&](int64_t station) {
    sample_beam(sampling, station, batch, [&](const Position& position, int packet) {
      const int32_t* lanes = offsets[station][packet];
      unrolled<kLanes / 4>([&](int n) { grid.prefetch_below(values + lanes[4 * n + 3 - n]); });
      Pair pairs[4];
      load_pairs(rows, lanes, pairs);
      if constexpr (kWithPins) return mix_up_to_faces(pairs, spot_among(sampling.pins, position), sampling.centre);
      const Spot spot(position);
      return mix_rows([&](int y, int z) { return mix_row(pairs[y + 2 * z], spot, sampling.centre); }, spot);
    });
  });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
