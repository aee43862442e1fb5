// One channel's pixels to rounded frequencies, and back.
#if defined(DLVR_COMPOSITE_TRANSFORM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_TRANSFORM_INL_H
#undef DLVR_COMPOSITE_TRANSFORM_INL_H
#else
#define DLVR_COMPOSITE_TRANSFORM_INL_H
#endif

#include "image/composite/basis.h"
#include "image/composite/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::transform {

using namespace lanes;

constexpr int mirror_of(int quad) { return quad ^ (kPatchQuads - kQuadsPerColumn); }

// Adding a large number leaves the nearest whole one in the low bits.
HWY_INLINE hn::Vec<IntTag> rounded(Floats values) {
  const Floats large = all(0x1.8p23F);
  return hn::Sub(hn::BitCast(IntTag(), hn::Add(values, large)), hn::BitCast(IntTag(), large));
}

// For each coefficient, an offset of up to half a step either way. It is added before rounding, and taken off after.
HWY_INLINE void make_dither(uint32_t seed, Planes& dither) {
  uint32_t index = 0;
  for (Plane& plane : dither) {
    for (float* quad : plane.quads) {
      for (size_t n = 0; n < kQuadPixels; n += kLanes, index += kLanes) {
        auto mixed = hn::Xor(hn::Mul(hn::Iota(WordTag(), index), words(0x9E3779B1)), words(seed));
        mixed = hn::Mul(hn::Xor(mixed, hn::ShiftRight<16>(mixed)), words(0x85EBCA6B));
        mixed = hn::Mul(hn::Xor(mixed, hn::ShiftRight<13>(mixed)), words(0xC2B2AE35));
        const Floats whole = hn::ConvertTo(FloatTag(), hn::BitCast(IntTag(), mixed));
        store(hn::Mul(whole, all(0x1p-32F)), quad + n);
      }
    }
  }
}

// Even frequencies take the sums of mirrored pixels, and odd ones their differences.
// Inlined, this and its inverse would have their factors spilled to the stack.
static HWY_NOINLINE void analyse_across(const Plane& in, const Basis& basis, Plane& out) {
  constexpr int kLeftQuads = kPatchQuads / 2;
  alignas(64) float folded[2][kLeftQuads][kQuadPixels];
#pragma GCC unroll 4
  for (int t = 0; t < kLeftQuads; ++t) {
#pragma GCC unroll 2
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      const Floats left = load(in.quads[t] + n), right = load_mirrored(in.quads[mirror_of(t)], n);
      store(hn::Add(left, right), folded[0][t] + n);
      store(hn::Sub(left, right), folded[1][t] + n);
    }
  }
#pragma GCC unroll 2
  for (size_t n = 0; n < kQuadPixels; n += kLanes) {
    Floats sums[kPatchQuads]{};
#pragma GCC unroll 8
    for (int x = 0; x < kPatchWidth / 2; ++x) {
#pragma GCC unroll 8
      for (int t = 0; t < kPatchQuads; ++t) {
        const int column = t / kQuadsPerColumn;
        const float* quad = folded[column % 2][x / kQuadSide * kQuadsPerColumn + t % kQuadsPerColumn];
        sums[t] = hn::MulAdd(repeat_column(quad, x % kQuadSide, n), load(basis.analyse_across[column][x] + n), sums[t]);
      }
    }
#pragma GCC unroll 8
    for (int t = 0; t < kPatchQuads; ++t) store(sums[t], out.quads[t] + n);
  }
}

// The second half of analysing, which also rounds.
HWY_INLINE void analyse_down(const Plane& in, const Basis& basis, const Plane& dither, Coefficients& out) {
#pragma GCC unroll 4
  for (int t = 0; t < kPatchQuads; t += kQuadsPerColumn) {
    const float* rows = in.quad(t / kQuadsPerColumn, 0);
    Floats even[kQuadPixels / kLanes], odd[kQuadPixels / kLanes];  // Stored last, so that the rows are loaded once.
#pragma GCC unroll 2
    for (size_t n = 0, v = 0; n < kQuadPixels; n += kLanes, ++v) {
      even[v] = load(dither.quads[t] + n);
      odd[v] = load(dither.quads[t + 1] + n);
#pragma GCC unroll 4
      for (int y = 0; y < kStripeRows / 2; ++y) {
        const Floats upper = repeat_row(rows + y * kQuadSide, n);
        const Floats lower = repeat_row(rows + (kStripeRows - 1 - y) * kQuadSide, n);
        even[v] = hn::MulAdd(hn::Add(upper, lower), load(basis.analyse_down[0][y] + n), even[v]);
        odd[v] = hn::MulAdd(hn::Sub(upper, lower), load(basis.analyse_down[1][y] + n), odd[v]);
      }
    }
#pragma GCC unroll 2
    for (size_t n = 0, v = 0; n < kQuadPixels; n += kLanes, ++v) {
      hn::Store(rounded(even[v]), IntTag(), out.members[t] + n);
      hn::Store(rounded(odd[v]), IntTag(), out.members[t + 1] + n);
    }
  }
}

static HWY_NOINLINE void synthesise_across(const Plane& in, const Basis& basis, Plane& out) {
  constexpr int kLeftQuads = kPatchQuads / 2;
  for (size_t n = 0; n < kQuadPixels; n += kLanes) {
    Floats sums[2][kLeftQuads]{};  // Of the even frequencies, and of the odd.
#pragma GCC unroll 16
    for (int read = 0; read < kPatchWidth; ++read) {
#pragma GCC unroll 4
      for (int t = 0; t < kLeftQuads; ++t) {
        const Floats column = repeat_column(in.quad(read / kQuadSide, t % kQuadsPerColumn), read % kQuadSide, n);
        Floats& sum = sums[read / kQuadSide % 2][t];
        sum = hn::MulAdd(column, load(basis.synthesise_across[t / kQuadsPerColumn][read] + n), sum);
      }
    }
#pragma GCC unroll 4
    for (int t = 0; t < kLeftQuads; ++t) {
      store(hn::Add(sums[0][t], sums[1][t]), out.quads[t] + n);
      store_mirrored(hn::Sub(sums[0][t], sums[1][t]), out.quads[mirror_of(t)], n);
    }
  }
}

HWY_INLINE void without_dither(const Coefficients& in, const Plane& dither, Plane& out) {
#pragma GCC unroll 8
  for (int t = 0; t < kPatchQuads; ++t) {
#pragma GCC unroll 2
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      const Floats whole = hn::ConvertTo(FloatTag(), hn::Load(IntTag(), in.members[t] + n));
      store(hn::Sub(whole, load(dither.quads[t] + n)), out.quads[t] + n);
    }
  }
}

HWY_INLINE void synthesise_down(const Plane& in, const Basis& basis, Plane& out) {
  for (size_t n = 0; n < kQuadPixels; n += kLanes) {
    Floats sums[kPatchQuads]{};
#pragma GCC unroll 8
    for (int read = 0; read < kStripeRows; ++read) {
#pragma GCC unroll 8
      for (int t = 0; t < kPatchQuads; ++t) {
        const Floats row = repeat_row(in.quad(t / kQuadsPerColumn, 0) + read * kQuadSide, n);
        sums[t] = hn::MulAdd(row, load(basis.synthesise_down[t % kQuadsPerColumn][read] + n), sums[t]);
      }
    }
#pragma GCC unroll 8
    for (int t = 0; t < kPatchQuads; ++t) store(sums[t], out.quads[t] + n);
  }
}

// Leaves a zero in its place. The store is a whole vector's, because the next load is.
HWY_INLINE int take_mean(Coefficients& values) {
  const auto first = hn::Load(IntTag(), values.members[0]);
  hn::Store(hn::IfThenZeroElse(hn::FirstN(IntTag(), 1), first), IntTag(), values.members[0]);
  return hn::GetLane(first);
}

// Each pass takes all channels before the next starts, so that loads do not wait for stores.
HWY_INLINE void analyse(const Planes& pixels, const Basis& basis, const Planes& dither, Channels& out) {
  Planes halfway;
  for (int c = 0; c < kChannels; ++c) analyse_across(pixels[c], basis, halfway[c]);
  for (int c = 0; c < kChannels; ++c) analyse_down(halfway[c], basis, dither[c], out[c]);
}

HWY_INLINE void synthesise(const Channels& in, const Basis& basis, const Planes& dither, Planes& pixels) {
  Planes halfway;
  for (int c = 0; c < kChannels; ++c) without_dither(in[c], dither[c], pixels[c]);
  for (int c = 0; c < kChannels; ++c) synthesise_down(pixels[c], basis, halfway[c]);
  for (int c = 0; c < kChannels; ++c) synthesise_across(halfway[c], basis, pixels[c]);
}

}  // namespace dlvr::HWY_NAMESPACE::transform
HWY_AFTER_NAMESPACE();

#endif
