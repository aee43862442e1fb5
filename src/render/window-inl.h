// Samples for rays that lie close together: 4x4 voxels of three or four planes are loaded once, and each lane picks
// its eight by permutes.
#if defined(DLVR_RENDER_WINDOW_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_WINDOW_INL_H
#undef DLVR_RENDER_WINDOW_INL_H
#else
#define DLVR_RENDER_WINDOW_INL_H
#endif

#include "render/sampling-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// `place` holds each lane's x + 4y + 16z in the window.
#if HWY_TARGET <= HWY_AVX3
// A plane is one register, so each corner is one permute of two planes, and one more where there is a fourth.
template <bool kCentred, bool kDeep>
HWY_INLINE Floats sample_window(const Grid& grid, const float* window, Ints place, const Spot& spot, float centre) {
  __m512 planes[4];
  unrolled<3 + kDeep>([&](int z) {
    const float* first = opaque(window + z * grid.plane);
    planes[z] = _mm512_castps128_ps512(_mm_loadu_ps(first));
    planes[z] = _mm512_insertf32x4(planes[z], _mm_loadu_ps(first + grid.row), 1);
    planes[z] = _mm512_insertf32x4(planes[z], _mm_loadu_ps(first + 2 * grid.row), 2);
    planes[z] = _mm512_insertf32x4(planes[z], _mm_loadu_ps(first + grid.three_rows), 3);
  });
  const __mmask16 in_third_plane = hn::TestBit(place, splat_int(2 * kLanes)).raw;
  const auto corner = [&](int offset, int z) {
    const __m512i index = (place + splat_int(offset)).raw;
    const __m512 near = _mm512_permutex2var_ps(planes[z], index, planes[z + 1]);
    return Floats{kDeep ? _mm512_mask_permutexvar_ps(near, in_third_plane, index, planes[z + 2]) : near};
  };
  const auto row = [&](int y, int z) {
    return mix_row<kCentred>({corner(y * kWindowSide, z), corner(y * kWindowSide + 1, z)}, spot, centre);
  };
  return mix_rows(row, spot);
}
#elif HWY_TARGET == HWY_AVX2
// A lane needs one even row of a plane and one odd one, so the even rows share a register, and so do the odd.
template <bool kCentred, bool kDeep>
HWY_INLINE Floats sample_window(const Grid& grid, const float* window, Ints place, const Spot& spot, float centre) {
  const auto choose = [&](int bit, Floats if_clear, Floats if_set) {
    return Floats{
        _mm256_blendv_ps(if_clear.raw, if_set.raw, _mm256_castsi256_ps(_mm256_slli_epi32(place.raw, 31 - bit)))};
  };
  const auto across_planes = [&](const float* rows, Ints rounded_place) {
    const Ints left = (place & splat_int(3)) | (hn::ShiftRight<1>(rounded_place) & splat_int(4)),
               right = left + splat_int(1);
    const auto plane = [&](int z) {
      const float* first = rows + z * grid.plane;
      const __m256 both = _mm256_loadu2_m128(first + 2 * grid.row, first);
      return mix_row<kCentred>(
          {{_mm256_permutevar8x32_ps(both, left.raw)}, {_mm256_permutevar8x32_ps(both, right.raw)}}, spot, centre);
    };
    const Floats second = plane(1), third = plane(2);
    Floats near = choose(4, plane(0), second), far = choose(4, second, third);
    if constexpr (kDeep) near = choose(5, near, third), far = choose(5, far, plane(3));
    return mix(near, far, spot.weight[2]);
  };
  const Floats even = across_planes(window, place + splat_int(kWindowSide)),
               odd = across_planes(window + grid.row, place);
  return mix(choose(2, even, odd), choose(2, odd, even), spot.weight[1]);
}
#endif

#if HWY_TARGET <= HWY_AVX2
template <bool kCentred, bool kDeep>
DLVR_PASS void sample_through_windows(const Grid grid, float centre, const Stations stations, uint64_t chosen,
                                      Batch& batch) {
  for_each_bit(chosen, [&](int64_t station) {
    const float* window = grid.values + (stations.route.window[stations.first + station] - kDeep * Route::kDeep);
    grid.prefetch_below(window);
    const Spot spot = locate(stations, station);
    const Floats in_plane = hn::MulAdd(spot.cell[1], splat(kWindowSide), spot.cell[0]);
    const Floats biased = in_plane + splat(stations.route.window_bias[stations.first + station]);
    const Ints place = hn::BitCast(kInts, hn::MulAdd(spot.cell[2], splat(kWindowSide * kWindowSide), biased));
    store_sample(sample_window<kCentred, kDeep>(grid, window, place, spot, centre), spot, station, batch);
  });
}
#endif

template <bool kCentred>
HWY_INLINE void sample_stations(const Grid& grid, float centre, const Stations& stations, Batch& batch) {
  uint64_t scattered = stations.all;
#if HWY_TARGET <= HWY_AVX2
  const auto flagged = [&](int32_t flag) {
    return stations_where(
        [&](int n) { return hn::TestBit(load(stations.route.window + stations.first + n), splat_int(flag)); });
  };
  scattered &= flagged(Route::kScattered);
  const uint64_t near = stations.all & ~scattered, deep = near & flagged(Route::kDeep);
  if (near != deep) sample_through_windows<kCentred, false>(grid, centre, stations, near & ~deep, batch);
  if (deep) sample_through_windows<kCentred, true>(grid, centre, stations, deep, batch);

#endif
  if (scattered) sample_lane_by_lane<kCentred>(grid, centre, stations, scattered, batch);
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
