// Samples for beams that lie in one cell, or in the eight around one voxel. A cell's trilinear interpolation is turned
// into a polynomial once for the beam, and each packet then takes seven multiplications.
#if defined(DLVR_RENDER_CELL_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_CELL_INL_H
#undef DLVR_RENDER_CELL_INL_H
#else
#define DLVR_RENDER_CELL_INL_H
#endif

#include "image/render/sampling-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Term x + 2y + 4z multiplies those powers of the offsets from a voxel.
template <class Term>
inline Floats trilinear(Term term, Floats x, Floats y, Floats z) {
  const auto row = [&](int first) { return hn::MulAdd(term(first + 1), x, term(first)); };
  const auto plane = [&](int first) { return hn::MulAdd(row(first + 2), y, row(first)); };
  return hn::MulAdd(plane(4), z, plane(0));
}

#if HWY_TARGET <= HWY_AVX2
inline Floats splat_voxel(const float* voxel) { return splat(*voxel); }
inline Floats splat_voxel(const HalfWord* voxel) {
  return hn::BitCast(kFloats,
                     hn::ShiftLeft<16>(hn::BitCast(kWords, hn::Set(hn::Repartition<HalfWord, FloatTag>(), *voxel))));
}

// Turns the values at a cell's corners into terms, for offsets that grow towards the other corners.
template <class Vector>
inline void take_differences(Vector (&terms)[8]) {
  unrolled<3>([&](int axis) {
    unrolled<8>([&](int n) {
      if (n >> axis & 1) terms[n] = terms[n] - terms[n - (1 << axis)];
    });
  });
}

template <int kPackets, class Voxel>
DLVR_PASS void sample_in_cells(const Sampling sampling, uint64_t chosen, Batch<kPackets>& batch) {
  const Grid& grid = sampling.grid;
  const Route& route = sampling.stations.route;
  for_each_bit(chosen, [&](int64_t station) {
    const int64_t slot = sampling.stations[station].slot();
    const Voxel* first = grid.values<Voxel>() + route.window[slot];
    Floats terms[8], corner[3];
    unrolled<8>([&](int n) { terms[n] = splat_voxel(&first[n % 2 + n / 2 % 2 * grid.row + n / 4 * grid.plane]); });
    take_differences(terms);
    terms[0] -= splat(sampling.centre);
    unrolled<3>([&](int axis) { corner[axis] = splat(route.corner[axis][slot]); });
    sample_beam(sampling, station, batch, [&](const Position& position, int) {
      const auto [x, y, z] = position.along;
      return trilinear([&](int n) { return terms[n]; }, x - corner[0], y - corner[1], z - corner[2]);
    });
  });
}

inline __m256 load_four_twice(const float* from) { return _mm256_broadcast_ps(reinterpret_cast<const __m128*>(from)); }
inline __m256 load_four_twice(const HalfWord* from) {
  return _mm256_castsi256_ps(
      _mm256_unpacklo_epi16(_mm256_setzero_si256(), _mm256_broadcastq_epi64(_mm_loadu_si64(from))));
}

// The terms of the eight cells around a voxel, for offsets from that voxel. Bits 0, 1 and 2 of a lane's number tell
// whether its cell lies below the voxel in x, y and z.
class Octants {
 public:
  // `first` is the lowest of the 3x3x3 voxels.
  template <class Voxel>
  inline Octants(const Grid& grid, const Voxel* first, float centre) {
    const auto plane = [&](auto row, __m256* corners) {
      // The last row is loaded from a voxel earlier, so as never to read past the brick.
      const __m256 low = row(0), middle = row(grid.row), high = row(2 * grid.row - 1);
      corners[0] = _mm256_permute_ps(middle, _MM_SHUFFLE(1, 1, 1, 1));
      corners[1] = _mm256_permute_ps(middle, _MM_SHUFFLE(0, 2, 0, 2));
      corners[2] = _mm256_shuffle_ps(high, low, _MM_SHUFFLE(1, 1, 2, 2));
      corners[3] = _mm256_shuffle_ps(high, low, _MM_SHUFFLE(0, 2, 1, 3));
    };
    const Voxel *own = first + grid.plane, *above = own + grid.plane;
    plane([&](int64_t n) { return load_four_twice(own + n); }, terms_);
    plane([&](int64_t n) { return _mm256_set_m128(load_four(first + n), load_four(above + n)); }, terms_ + 4);
    take_differences(terms_);
    terms_[0] = terms_[0] - _mm256_set1_ps(centre);
    unrolled<8>([&](int n) {
      const auto sign = [&](unsigned lane) { return std::popcount(lane & n) % 2 ? -0.0f : 0.0f; };
      const __m256 signs = _mm256_setr_ps(sign(0), sign(1), sign(2), sign(3), sign(4), sign(5), sign(6), sign(7));
      if (n > 0) terms_[n] = _mm256_xor_ps(terms_[n], signs);
    });
#if HWY_TARGET <= HWY_AVX3
    own_ = Floats{_mm512_broadcastss_ps(_mm256_castps256_ps128(terms_[0]))};
#else
    own_ = Floats{terms_[0]};
#endif
  }

  // The offsets are under 2 in size, so the bit after each one's sign is clear.
  inline Floats sample(Floats x, Floats y, Floats z) const {
    const auto twice_sign = [](Floats offset) { return hn::ShiftRight<30>(hn::BitCast(kWords, offset)); };
    const auto in_plane = hn::ShiftRight<31>(hn::BitCast(kWords, x)) | twice_sign(y);
    const auto octant = in_plane | (twice_sign(z) + twice_sign(z));
    const auto term = [&](int n) {
#if HWY_TARGET <= HWY_AVX3
      return Floats{_mm512_permutexvar_ps(octant.raw, _mm512_castps256_ps512(terms_[n]))};
#else
      return Floats{n < 4 ? _mm256_permutevar_ps(terms_[n], in_plane.raw)
                          : _mm256_permutevar8x32_ps(terms_[n], octant.raw)};
#endif
    };
    return trilinear([&](int n) { return n == 0 ? own_ : term(n); }, x, y, z);
  }

 private:
  __m256 terms_[8];
  Floats own_;
};

template <int kPackets, class Voxel>
DLVR_PASS void sample_around_voxels(const Sampling sampling, uint64_t chosen, Batch<kPackets>& batch) {
  const Route& route = sampling.stations.route;
  for_each_bit(chosen, [&](int64_t station) {
    const int64_t slot = sampling.stations[station].slot();
    const Voxel* first = sampling.grid.values<Voxel>() + route.window[slot];
    sampling.grid.prefetch_below(first);
    const Octants octants(sampling.grid, first, sampling.centre);
    Floats middle[3];
    unrolled<3>([&](int axis) { middle[axis] = splat(route.corner[axis][slot]) + splat(1); });
    sample_beam(sampling, station, batch, [&](const Position& position, int) {
      const auto [x, y, z] = position.along;
      return octants.sample(x - middle[0], y - middle[1], z - middle[2]);
    });
  });
}
#endif

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
