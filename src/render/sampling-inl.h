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

constexpr bool kHasWindows = HWY_TARGET <= HWY_AVX3;

struct Grid {
  const float* values;
  int64_t row, plane;  // Strides.
  int32_t last_cell;   // The offset of the last voxel that has seven more beyond it.

  explicit Grid(const Voxels& voxels)
      : values(voxels.values.data()),
        row(voxels.box.size(0)),
        plane(row * voxels.box.size(1)),
        last_cell(voxels.box.count() - plane - row - 2) {}
};

// Where the lanes sample at one station.
struct Spot {
  Mask active;
  Ints cell[3];
  Floats weight[3];
};

HWY_INLINE Spot locate(Batch& batch, int station) {
  const Crossing& crossing = batch.crossings[batch.crossing.at[station]];
  const Floats whole = splat(batch.time.at[station]), time = clamp(whole, load(crossing.enter), load(crossing.leave));
  store(time, batch.sample_times[station]);
  Spot spot;
  spot.active = hn::Abs(time - whole) < splat(1);
  unrolled<3>([&](int axis) {
    const Floats position = hn::MulAdd(time, load(crossing.packet->direction[axis]), load(crossing.start[axis]));
    spot.cell[axis] = whole_part(position);
    spot.weight[axis] = fractional_part(position);
  });
  return spot;
}

// A voxel and the next in x.
struct Pair {
  Floats left, right;
};

// The centre goes first, since rounding the sample would lose the very digits that it is meant to keep.
template <bool kCentred>
HWY_INLINE Floats mix_plane(Pair near, Pair far, const Spot& spot, Floats centre) {
  const auto mix_row = [&](Pair pair) {
    return hn::MulAdd(spot.weight[0], pair.right - pair.left, kCentred ? pair.left - centre : pair.left);
  };
  return mix(mix_row(near), mix_row(far), spot.weight[1]);
}

HWY_INLINE void store_sample(Floats value, const Spot& spot, float* to) {
  const Floats infinity_to_nan = hn::MulAdd(value, hn::Zero(kFloats), value);
  store(hn::IfThenElse(spot.active, infinity_to_nan, splat(std::numeric_limits<float>::quiet_NaN())), to);
}

// On x86 one 64-bit load for each lane is about twice as fast as two gathers.
HWY_INLINE Pair load_pairs(const float* values, const int32_t* offsets) {
#if HWY_TARGET <= HWY_AVX2
  const auto at = [&](int lane) {
    double pair;
    std::memcpy(&pair, values + static_cast<uint32_t>(offsets[lane]), sizeof pair);
    return pair;
  };
  // Lanes 0 and 1 of every four, or 2 and 3, so that a shuffle within fours sorts them.
  const auto half = [&](int first) {
#if HWY_TARGET <= HWY_AVX3
    __m512d pairs = _mm512_set1_pd(at(first));
    unrolled<7>([&](int n) {
      pairs = _mm512_mask_mov_pd(pairs, 2 << n, _mm512_set1_pd(at(first + (n + 1) / 2 * 4 + (n + 1) % 2)));
    });
    return _mm512_castpd_ps(pairs);
  };
  const __m512 first = half(0), second = half(2);
  return {{_mm512_shuffle_ps(first, second, 0x88)}, {_mm512_shuffle_ps(first, second, 0xDD)}};
#else
    const auto two = [&](int lane) {
      return _mm256_blend_pd(_mm256_set1_pd(at(lane)), _mm256_set1_pd(at(lane + 1)), 10);
    };
    return _mm256_castpd_ps(_mm256_blend_pd(two(first), two(first + 4), 12));
  };
  const __m256 first = half(0), second = half(2);
  return {{_mm256_shuffle_ps(first, second, 0x88)}, {_mm256_shuffle_ps(first, second, 0xDD)}};
#endif
#else
  return {hn::GatherIndex(kFloats, values, load(offsets)), hn::GatherIndex(kFloats, values + 1, load(offsets))};
#endif
}

// For rays that are too far apart for a window.
template <bool kCentred>
HWY_NOINLINE HWY_FLATTEN void sample_lane_by_lane(const Grid grid, float centre, uint64_t stations, Batch& batch) {
  // The offsets go through memory, a pass ahead, so that reading them back does not wait for the store.
  alignas(64) int32_t offsets[Batch::kCapacity][kLanes];
  for_each_bit(stations, [&](int station) {
    const Spot spot = locate(batch, station);
    const Ints offset = spot.cell[0] + spot.cell[1] * splat_int(grid.row) + spot.cell[2] * splat_int(grid.plane);
    store(hn::Min(hn::Max(offset, hn::Zero(kInts)), splat_int(grid.last_cell)), offsets[station]);
  });
  for_each_bit(stations, [&](int station) {
    const Spot spot = locate(batch, station);
    const auto plane = [&](const float* values) {
      return mix_plane<kCentred>(load_pairs(values, offsets[station]), load_pairs(values + grid.row, offsets[station]),
                                 spot, splat(centre));
    };
    store_sample(mix(plane(grid.values), plane(grid.values + grid.plane), spot.weight[2]), spot, batch.values[station]);
  });
}

#if HWY_TARGET <= HWY_AVX3
HWY_INLINE __m512 load_window_plane(const float* first, int64_t row) {
  __m512 plane = _mm512_castps128_ps512(_mm_loadu_ps(first));
  plane = _mm512_insertf32x4(plane, _mm_loadu_ps(first + row), 1);
  plane = _mm512_insertf32x4(plane, _mm_loadu_ps(first + 2 * row), 2);
  return _mm512_insertf32x4(plane, _mm_loadu_ps(first + 3 * row), 3);
}

// Loads 4x4x4 voxels and lets each lane pick its eight. A lane needs one even plane and one odd one, so each corner is
// a single permute of two registers.
template <bool kCentred>
HWY_NOINLINE HWY_FLATTEN void sample_through_windows(const Grid grid, float centre, uint64_t stations, Batch& batch) {
  for_each_bit(stations, [&](int station) {
    const Spot spot = locate(batch, station);
    const float* window = grid.values + batch.window[station];
    const Ints in_plane = spot.cell[0] + hn::ShiftLeft<2>(spot.cell[1]) - splat_int(batch.window_xy[station]);
    const Ints z = spot.cell[2] - splat_int(batch.window_z[station]);
    const auto plane = [&](int parity, __mmask16 in_later) {
      const __m512 earlier = load_window_plane(window + parity * grid.plane, grid.row);
      const __m512 later = load_window_plane(window + (parity + 2) * grid.plane, grid.row);
      const Ints index{_mm512_mask_add_epi32(in_plane.raw, in_later, in_plane.raw, splat_int(kLanes).raw)};
      const auto pick = [&](int offset) {
        return Floats{_mm512_permutex2var_ps(earlier, (index + splat_int(offset)).raw, later)};
      };
      return mix_plane<kCentred>({pick(0), pick(1)}, {pick(kWindowSide), pick(kWindowSide + 1)}, spot, splat(centre));
    };
    const Floats even = plane(0, (z > splat_int(0)).raw), odd = plane(1, (z > splat_int(1)).raw);
    const Mask odd_first = hn::RebindMask(kFloats, z == splat_int(1));
    store_sample(mix(hn::IfThenElse(odd_first, odd, even), hn::IfThenElse(odd_first, even, odd), spot.weight[2]), spot,
                 batch.values[station]);
  });
}
#endif

template <bool kCentred>
HWY_INLINE void sample_stations(const Grid& grid, float centre, Batch& batch, Work& work) {
  uint64_t far = batch.all();
#if HWY_TARGET <= HWY_AVX3
  far &= stations_where([&](int n) { return hn::RebindMask(kFloats, load(batch.window + n) < splat_int(0)); });
  sample_through_windows<kCentred>(grid, centre, batch.all() & ~far, batch);
#endif
  if (far) sample_lane_by_lane<kCentred>(grid, centre, far, batch);
  work.far_samples += std::popcount(far) * kLanes;
  work.near_samples += (batch.count - std::popcount(far)) * kLanes;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
