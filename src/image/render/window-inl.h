// Samples for rays that lie close together: 4x4 voxels of three or four planes are loaded once, and each lane picks
// its eight by permutes.
#if defined(DLVR_RENDER_WINDOW_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_WINDOW_INL_H
#undef DLVR_RENDER_WINDOW_INL_H
#else
#define DLVR_RENDER_WINDOW_INL_H
#endif

#include "image/render/cell-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

#if HWY_TARGET <= HWY_AVX3
// A plane is one register, so each corner is one permute of two planes, and one more where there is a fourth.
template <bool kDeep>
struct Window {
  __m512 planes[4];

  template <class Voxel>
  inline Window(const Grid& grid, const Voxel* window) {
    unrolled<3 + kDeep>([&](int z) {
      const Voxel* first = opaque(window + z * grid.plane);
      planes[z] = _mm512_castps128_ps512(load_four(first));
      planes[z] = _mm512_insertf32x4(planes[z], load_four(first + grid.row), 1);
      planes[z] = _mm512_insertf32x4(planes[z], load_four(first + 2 * grid.row), 2);
      planes[z] = _mm512_insertf32x4(planes[z], load_four(first + grid.three_rows), 3);
    });
  }

  // `place` holds each lane's x + 4y + 16z in the window.
  inline Floats sample(Ints place, const Spot& spot, float centre) const {
    const __mmask16 in_third_plane = hn::TestBit(place, splat_int(2 * kLanes)).raw;
    const auto corner = [&](int offset, int z) {
      const __m512i index = (place + splat_int(offset)).raw;
      const __m512 near = _mm512_permutex2var_ps(planes[z], index, planes[z + 1]);
      return Floats{kDeep ? _mm512_mask_permutexvar_ps(near, in_third_plane, index, planes[z + 2]) : near};
    };
    const auto row = [&](int y, int z) {
      return mix_row({corner(y * kWindowSide, z), corner(y * kWindowSide + 1, z)}, spot, centre);
    };
    return mix_rows(row, spot);
  }
};

template <int kPackets, class Voxel, bool kDeep>
DLVR_PASS void sample_through_windows(const Sampling sampling, uint64_t chosen, Batch<kPackets>& batch) {
  const Route& route = sampling.stations.route;
  const auto place_of = [](Floats x, Floats y, Floats z) {
    return hn::MulAdd(z, splat(kWindowSide * kWindowSide), hn::MulAdd(y, splat(kWindowSide), x));
  };
  for_each_bit(chosen, [&](int64_t station) {
    const int64_t slot = sampling.stations[station].slot();
    const Voxel* first = sampling.grid.values<Voxel>() + route.window[slot];
    sampling.grid.prefetch_below(first);
    const Window<kDeep> window{sampling.grid, first};
    const auto corner = [&](int axis) { return splat(route.corner[axis][slot]); };
    // Floats from 2^23 to 2^24 count in their lowest bit.
    const Floats bias = splat(3 << 22) - place_of(corner(0), corner(1), corner(2));
    sample_beam(sampling, station, batch, [&](const Position& position, int) {
      const Spot spot(position);
      const Floats place = place_of(spot.cell[0] + bias, spot.cell[1], spot.cell[2]);
      return window.sample(hn::BitCast(kInts, place), spot, sampling.centre);
    });
  });
}
#endif

template <int kPackets, class Voxel>
inline void sample_stations(const Sampling& sampling, Batch<kPackets>& batch) {
  uint64_t left = sampling.stations.all();
  const auto take = [&](uint8_t flag, auto sample) {
    const uint64_t chosen = sampling.stations.with(flag) & left;
    if (chosen) sample(sampling, chosen, batch);
    left &= ~chosen;
  };
  if (sampling.pins.any) take(Route::kAtRim, sample_lane_by_lane<kPackets, Voxel, true>);
  take(Route::kScattered, sample_lane_by_lane<kPackets, Voxel, false>);
#if HWY_TARGET <= HWY_AVX2
  take(Route::kInCell, sample_in_cells<kPackets, Voxel>);
  take(Route::kAroundVoxel, sample_around_voxels<kPackets, Voxel>);
#endif
#if HWY_TARGET <= HWY_AVX3
  take(Route::kDeep, sample_through_windows<kPackets, Voxel, true>);
  if (left) sample_through_windows<kPackets, Voxel, false>(sampling, left, batch);
#endif
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
