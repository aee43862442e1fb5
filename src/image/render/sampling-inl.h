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
  const float* values;
  Index3 axes;
  int64_t row, three_rows, plane;  // Strides.
  int32_t last_cell;               // The offset of the last voxel that has seven more beyond it.
  int64_t bytes_to_below = 0;

  Grid(const BoxToDraw& drawn, const Stage& stage)
      : values(drawn.brick->voxels.values.data()), axes(stage.axis_order()) {
    const IndexBox& box = drawn.brick->voxels.box;
    const int64_t strides[] = {1, box.size(0), int64_t{box.size(0)} * box.size(1)};
    row = strides[axes[1]], three_rows = 3 * row, plane = strides[axes[2]];
    last_cell = box.count() - plane - row - 2;
    const double steps_down = kStripeRows * drawn.pitch + kWindowSide / 2.0;
    for (int axis = 0; axis < 3; ++axis) {
      const auto voxels_up = static_cast<int64_t>(steps_down * stage.axes.up[axis] * stage.voxels_per_step[axis]);
      bytes_to_below += int64_t{sizeof(float)} * strides[axis] * (1 - voxels_up);
    }
  }

  // Bricks start cold. This asks for the voxels that the next stripe will need, which may lie outside the brick.
  inline void prefetch_below(const float* voxel) const {
    __builtin_prefetch(reinterpret_cast<const char*>(voxel) + bytes_to_below, 0, 2);
  }
};

// Those faces of a box, inside the clip box, that lie on planes of voxel centres. Voxels past such a plane have no
// weight in a sample on it, however large they are, and every ray uses the cell on the box's side of it.
struct FacePlanes {
  float places[3][2];  // In the brick, with axes in the Grid's order. NaN for the other faces.
  float reach;         // A sample that is this near to one is put on it.
  bool any = false;

  FacePlanes(const BoxToDraw& drawn, const Stage& stage) : reach(4 * drawn.slip) {
    for (int n = 0; n < 3; ++n) {
      const int axis = stage.axis_order()[n];
      double faces[] = {drawn.low[axis], drawn.high[axis]};
      if (stage.clip)
        faces[0] = std::max(faces[0], stage.clip->min[axis]), faces[1] = std::min(faces[1], stage.clip->max[axis]);
      for (int side = 0; side < 2; ++side) {
        const double place = (faces[side] - drawn.brick_corner[axis]) / (1 << drawn.brick->voxels.level) - 0.5;
        const bool is_on_plane = std::abs(place - std::round(place)) <= kOnPlane;
        places[n][side] = is_on_plane ? std::round(place) : NAN;
        any |= is_on_plane;
      }
    }
  }
};

// What every sampler needs.
struct Sampling {
  Grid grid;
  float centre;  // It is taken off the voxels, since a rounded sample would already have lost its digits.
  const FacePlanes& planes;
  const Crossing* crossings;
  Stations stations;
};

// Where a packet's lanes sample, in the brick.
struct Position {
  Floats along[3];
};

template <int kPackets>
inline Position position_of(const Crossing* beam, const typename Batch<kPackets>::Samples& samples, int packet) {
  const Floats time = load(samples.times[packet]);
  Position position;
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

// Samples near a box's faces on planes are put on them. On a high face that takes a weight of 1.
inline Spot spot_among(const FacePlanes& planes, Position position) {
  Mask on_high_face[3];
  unrolled<3>([&](int axis) {
    Floats& along = position.along[axis];
    const Floats low = splat(planes.places[axis][0]), high = splat(planes.places[axis][1]);
    on_high_face[axis] = hn::Abs(along - high) <= splat(planes.reach);
    along = hn::IfThenElse(hn::Abs(along - low) <= splat(planes.reach), low, along);
    along = hn::IfThenElse(on_high_face[axis], high - splat(1), along);
  });
  Spot spot(position);
  unrolled<3>([&](int axis) { spot.weight[axis] = hn::IfThenElse(on_high_face[axis], splat(1), spot.weight[axis]); });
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

// For rays that are too far apart for a window, and for those that may be at a face on a plane.
template <int kPackets, bool kOntoPlanes>
DLVR_PASS void sample_lane_by_lane(const Sampling sampling, uint64_t chosen, Batch<kPackets>& batch) {
  const Grid& grid = sampling.grid;
  // The offsets go through memory, a pass ahead, so that reading them back does not wait for the store.
  alignas(64) int32_t offsets[Batch<kPackets>::kCapacity][kPackets][kLanes];
  for_each_bit(chosen, [&](int64_t station) {
    const Crossing* beam = sampling.crossings + sampling.stations[station].beam() * kPackets;
    for (int packet = 0; packet < kPackets; ++packet) {
      Position position = position_of<kPackets>(beam, batch[station], packet);
      if constexpr (kOntoPlanes) std::ranges::copy(spot_among(sampling.planes, position).cell, position.along);
      const auto [x, y, z] = position.along;
      const Ints offset = whole_part(x) + whole_part(y) * splat_int(grid.row) + whole_part(z) * splat_int(grid.plane);
      store(hn::Min(hn::Max(offset, hn::Zero(kInts)), splat_int(grid.last_cell)), offsets[station][packet]);
    }
  });
  const float* const rows[] = {grid.values, grid.values + grid.row, grid.values + grid.plane,
                               grid.values + grid.plane + grid.row};
  for_each_bit(chosen, [&](int64_t station) {
    sample_beam(sampling, station, batch, [&](const Position& position, int packet) {
      const int32_t* lanes = offsets[station][packet];
      unrolled<kLanes / 4>([&](int n) { grid.prefetch_below(grid.values + lanes[4 * n + 3 - n]); });
      Pair pairs[4];
      load_pairs(rows, lanes, pairs);
      if constexpr (kOntoPlanes) return mix_up_to_faces(pairs, spot_among(sampling.planes, position), sampling.centre);
      const Spot spot(position);
      return mix_rows([&](int y, int z) { return mix_row(pairs[y + 2 * z], spot, sampling.centre); }, spot);
    });
  });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
