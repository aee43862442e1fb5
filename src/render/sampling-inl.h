// Trilinear samples at a batch's stations.
#if defined(DLVR_RENDER_SAMPLING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_SAMPLING_INL_H
#undef DLVR_RENDER_SAMPLING_INL_H
#else
#define DLVR_RENDER_SAMPLING_INL_H
#endif

#include "render/batch-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

constexpr bool kHasWindows = HWY_TARGET <= HWY_AVX2;

// A brick's voxels. A window has fewer planes than rows, so y and z change places if packets are thinner along y.
struct Grid {
  const float* values;
  Index3 axes;
  int64_t row, three_rows, plane;  // Strides.
  int32_t last_cell;               // The offset of the last voxel that has seven more beyond it.
  int64_t bytes_to_below = 0;

  Grid(const BlockToDraw& block, const Stage& stage)
      : values(block.brick->voxels.values.data()), axes(stage.axis_order()) {
    const IndexBox& box = block.brick->voxels.box;
    const int64_t strides[] = {1, box.size(0), int64_t{box.size(0)} * box.size(1)};
    row = strides[axes[1]], three_rows = 3 * row, plane = strides[axes[2]];
    last_cell = box.count() - plane - row - 2;
    const double steps_down = kStripeRows * block.pitch + kWindowSide / 2.0;
    for (int axis = 0; axis < 3; ++axis) {
      const auto voxels_up = static_cast<int64_t>(steps_down * stage.axes.up[axis] * stage.voxels_per_step[axis]);
      bytes_to_below += int64_t{sizeof(float)} * strides[axis] * (1 - voxels_up);
    }
  }

  // Bricks start cold. This asks for the voxels that the next stripe will need, which may lie outside the brick.
  HWY_INLINE void prefetch_below(const float* voxel) const {
    __builtin_prefetch(reinterpret_cast<const char*>(voxel) + bytes_to_below, 0, 2);
  }
};

// Where the lanes sample at one station.
struct Spot {
  Floats time;
  Mask active;
  Floats cell[3], weight[3];
};

HWY_INLINE Spot locate(const Stations& stations, int64_t station) {
  const Crossing& crossing = stations.crossings[stations.crossing_index(station)];
  const Floats whole = splat(stations.route.time[stations.first + station]);
  Spot spot;
  spot.time = clamp(whole, load(crossing.enter), load(crossing.leave));
  spot.active = hn::Abs(spot.time - whole) < splat(1);
  unrolled<3>([&](int axis) {
    const Floats position = hn::MulAdd(spot.time, load(crossing.direction[axis]), load(crossing.start[axis]));
    spot.cell[axis] = hn::Floor(position);
    spot.weight[axis] = position - spot.cell[axis];
  });
  return spot;
}

// A voxel and the next in x.
struct Pair {
  Floats left, right;
};

// The centre is taken off first, since rounding the sample would lose the very digits that it is meant to keep.
template <bool kCentred>
HWY_INLINE Floats mix_row(Pair pair, const Spot& spot, float centre) {
  return hn::MulAdd(spot.weight[0], pair.right - pair.left, kCentred ? pair.left - splat(centre) : pair.left);
}

// row(y, z) gives the value along each of the cell's four edges in x.
template <class Row>
HWY_INLINE Floats mix_rows(Row row, const Spot& spot) {
  const auto plane = [&](int z) { return mix(row(0, z), row(1, z), spot.weight[1]); };
  return mix(plane(0), plane(1), spot.weight[2]);
}

HWY_INLINE void store_sample(Floats value, const Spot& spot, int64_t station, Batch& batch) {
  store(hn::IfThenElse(spot.active, value, splat(std::numeric_limits<float>::quiet_NaN())), batch.values[station]);
  store(spot.time, batch.sample_times[station]);
}

#if HWY_TARGET <= HWY_AVX2
// Replaces 64-bit lane `place`.
HWY_INLINE Floats with_pair(Floats pairs, int place, const float* from) {
  double pair = 0;
  std::memcpy(&pair, from, sizeof pair);
  const auto repeated = hn::Set(kDoubles, pair), old = hn::BitCast(kDoubles, pairs);
  if (place == 0) return hn::BitCast(kFloats, repeated);
#if HWY_TARGET <= HWY_AVX3
  return hn::BitCast(kFloats, Doubles{_mm512_mask_mov_pd(old.raw, 1 << place, repeated.raw)});
#else
  return hn::BitCast(kFloats, Doubles{place == 1   ? _mm256_blend_pd(old.raw, repeated.raw, 2)
                                      : place == 2 ? _mm256_blend_pd(old.raw, repeated.raw, 4)
                                                   : _mm256_blend_pd(old.raw, repeated.raw, 8)});
#endif
}
#endif

// The pairs at each lane's offset from each of `rows`. On x86, 64-bit loads are twice as fast as gathers.
HWY_INLINE void load_pairs(const float* const (&rows)[4], const int32_t* offsets, Pair (&pairs)[4]) {
#if HWY_TARGET <= HWY_AVX2
  Floats halves[4][2] =
      {};  // Lanes 0 and 1 of every four, and lanes 2 and 3, so that a shuffle within fours sorts them.
  unrolled<kLanes>([&](int lane) {
    const size_t offset = static_cast<uint32_t>(offsets[lane]);
    unrolled<4>([&](int n) {
      Floats& half = halves[n][lane / 2 % 2];
      half = with_pair(half, lane / 4 * 2 + lane % 2, rows[n] + offset);
    });
  });
  unrolled<4>([&](int n) {
#if HWY_TARGET <= HWY_AVX3
    pairs[n] = {{_mm512_shuffle_ps(halves[n][0].raw, halves[n][1].raw, 0x88)},
                {_mm512_shuffle_ps(halves[n][0].raw, halves[n][1].raw, 0xDD)}};
#else
    pairs[n] = {{_mm256_shuffle_ps(halves[n][0].raw, halves[n][1].raw, 0x88)},
                {_mm256_shuffle_ps(halves[n][0].raw, halves[n][1].raw, 0xDD)}};
#endif
  });
#else
  unrolled<4>([&](int n) {
    pairs[n] = {hn::GatherIndex(kFloats, rows[n], load(offsets)), hn::GatherIndex(kFloats, rows[n] + 1, load(offsets))};
  });
#endif
}

// For rays that are too far apart for a window.
template <bool kCentred>
DLVR_PASS void sample_lane_by_lane(const Grid grid, float centre, const Stations stations, uint64_t chosen,
                                   Batch& batch) {
  // The offsets go through memory, a pass ahead, so that reading them back does not wait for the store.
  alignas(64) int32_t offsets[Batch::kCapacity][kLanes];
  for_each_bit(chosen, [&](int64_t station) {
    const Spot spot = locate(stations, station);
    const Ints offset = whole_part(spot.cell[0]) + whole_part(spot.cell[1]) * splat_int(grid.row) +
                        whole_part(spot.cell[2]) * splat_int(grid.plane);
    store(hn::Min(hn::Max(offset, hn::Zero(kInts)), splat_int(grid.last_cell)), offsets[station]);
  });
  const float* const rows[] = {grid.values, grid.values + grid.row, grid.values + grid.plane,
                               grid.values + grid.plane + grid.row};
  for_each_bit(chosen, [&](int64_t station) {
    unrolled<kLanes / 4>([&](int n) { grid.prefetch_below(grid.values + offsets[station][4 * n + 3 - n]); });
    Pair pairs[4];
    load_pairs(rows, offsets[station], pairs);
    const Spot spot = locate(stations, station);
    const auto row = [&](int y, int z) { return mix_row<kCentred>(pairs[y + 2 * z], spot, centre); };
    store_sample(mix_rows(row, spot), spot, station, batch);
  });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
