// One channel's pixels to rounded frequencies, and back.
#if defined(DLVR_COMPOSITE_TRANSFORM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_TRANSFORM_INL_H
#undef DLVR_COMPOSITE_TRANSFORM_INL_H
#else
#define DLVR_COMPOSITE_TRANSFORM_INL_H
#endif

#include "composite/basis.h"
#include "composite/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::transform {

using namespace lanes;

constexpr int mirror_of(int tile) { return tile ^ (kPatchTiles - kTilesPerColumn); }

// Adding a large number leaves the nearest whole one in the low bits.
HWY_INLINE hn::Vec<IntTag> rounded(Floats values) {
  const Floats large = all(0x1.8p23F);
  return hn::Sub(hn::BitCast(IntTag(), hn::Add(values, large)), hn::BitCast(IntTag(), large));
}

// For each coefficient, an offset of up to half a step either way. It is added before rounding, and taken off after.
HWY_INLINE void make_dither(uint32_t seed, Planes& dither) {
  uint32_t index = 0;
  for (Plane& plane : dither) {
    for (float* tile : plane.tiles) {
      for (size_t n = 0; n < kTilePixels; n += kLanes, index += kLanes) {
        auto mixed = hn::Xor(hn::Mul(hn::Iota(WordTag(), index), words(0x9E3779B1)), words(seed));
        mixed = hn::Mul(hn::Xor(mixed, hn::ShiftRight<16>(mixed)), words(0x85EBCA6B));
        mixed = hn::Mul(hn::Xor(mixed, hn::ShiftRight<13>(mixed)), words(0xC2B2AE35));
        const Floats whole = hn::ConvertTo(FloatTag(), hn::BitCast(IntTag(), mixed));
        store(hn::Mul(whole, all(0x1p-32F)), tile + n);
      }
    }
  }
}

// Even frequencies take the sums of mirrored pixels, and odd ones their differences.
// Inlined, this and its inverse would have their factors spilled to the stack.
static HWY_NOINLINE void analyse_across(const Plane& in, const Basis& basis, Plane& out) {
  constexpr int kLeftTiles = kPatchTiles / 2;
  alignas(64) float folded[2][kLeftTiles][kTilePixels];
#pragma GCC unroll 4
  for (int t = 0; t < kLeftTiles; ++t) {
#pragma GCC unroll 2
    for (size_t n = 0; n < kTilePixels; n += kLanes) {
      const Floats left = load(in.tiles[t] + n), right = load_mirrored(in.tiles[mirror_of(t)], n);
      store(hn::Add(left, right), folded[0][t] + n);
      store(hn::Sub(left, right), folded[1][t] + n);
    }
  }
#pragma GCC unroll 2
  for (size_t n = 0; n < kTilePixels; n += kLanes) {
    Floats sums[kPatchTiles]{};
#pragma GCC unroll 8
    for (int x = 0; x < kPatchWidth / 2; ++x) {
#pragma GCC unroll 8
      for (int t = 0; t < kPatchTiles; ++t) {
        const int column = t / kTilesPerColumn;
        const float* tile = folded[column % 2][x / kTileSide * kTilesPerColumn + t % kTilesPerColumn];
        sums[t] = hn::MulAdd(repeat_column(tile, x % kTileSide, n), load(basis.analyse_across[column][x] + n), sums[t]);
      }
    }
#pragma GCC unroll 8
    for (int t = 0; t < kPatchTiles; ++t) store(sums[t], out.tiles[t] + n);
  }
}

// The second half of analysing, which also rounds.
HWY_INLINE void analyse_down(const Plane& in, const Basis& basis, const Plane& dither, Coefficients& out) {
#pragma GCC unroll 4
  for (int t = 0; t < kPatchTiles; t += kTilesPerColumn) {
    const float* rows = in.tile(t / kTilesPerColumn, 0);
    Floats even[kTilePixels / kLanes], odd[kTilePixels / kLanes];  // Stored last, so that the rows are loaded once.
#pragma GCC unroll 2
    for (size_t n = 0, v = 0; n < kTilePixels; n += kLanes, ++v) {
      even[v] = load(dither.tiles[t] + n);
      odd[v] = load(dither.tiles[t + 1] + n);
#pragma GCC unroll 4
      for (int y = 0; y < kStripeRows / 2; ++y) {
        const Floats upper = repeat_row(rows + y * kTileSide, n);
        const Floats lower = repeat_row(rows + (kStripeRows - 1 - y) * kTileSide, n);
        even[v] = hn::MulAdd(hn::Add(upper, lower), load(basis.analyse_down[0][y] + n), even[v]);
        odd[v] = hn::MulAdd(hn::Sub(upper, lower), load(basis.analyse_down[1][y] + n), odd[v]);
      }
    }
#pragma GCC unroll 2
    for (size_t n = 0, v = 0; n < kTilePixels; n += kLanes, ++v) {
      hn::Store(rounded(even[v]), IntTag(), out.members[t] + n);
      hn::Store(rounded(odd[v]), IntTag(), out.members[t + 1] + n);
    }
  }
}

static HWY_NOINLINE void synthesise_across(const Plane& in, const Basis& basis, Plane& out) {
  constexpr int kLeftTiles = kPatchTiles / 2;
  for (size_t n = 0; n < kTilePixels; n += kLanes) {
    Floats sums[2][kLeftTiles]{};  // Of the even frequencies, and of the odd.
#pragma GCC unroll 16
    for (int read = 0; read < kPatchWidth; ++read) {
#pragma GCC unroll 4
      for (int t = 0; t < kLeftTiles; ++t) {
        const Floats column = repeat_column(in.tile(read / kTileSide, t % kTilesPerColumn), read % kTileSide, n);
        Floats& sum = sums[read / kTileSide % 2][t];
        sum = hn::MulAdd(column, load(basis.synthesise_across[t / kTilesPerColumn][read] + n), sum);
      }
    }
#pragma GCC unroll 4
    for (int t = 0; t < kLeftTiles; ++t) {
      store(hn::Add(sums[0][t], sums[1][t]), out.tiles[t] + n);
      store_mirrored(hn::Sub(sums[0][t], sums[1][t]), out.tiles[mirror_of(t)], n);
    }
  }
}

HWY_INLINE void without_dither(const Coefficients& in, const Plane& dither, Plane& out) {
#pragma GCC unroll 8
  for (int t = 0; t < kPatchTiles; ++t) {
#pragma GCC unroll 2
    for (size_t n = 0; n < kTilePixels; n += kLanes) {
      const Floats whole = hn::ConvertTo(FloatTag(), hn::Load(IntTag(), in.members[t] + n));
      store(hn::Sub(whole, load(dither.tiles[t] + n)), out.tiles[t] + n);
    }
  }
}

HWY_INLINE void synthesise_down(const Plane& in, const Basis& basis, Plane& out) {
  for (size_t n = 0; n < kTilePixels; n += kLanes) {
    Floats sums[kPatchTiles]{};
#pragma GCC unroll 8
    for (int read = 0; read < kStripeRows; ++read) {
#pragma GCC unroll 8
      for (int t = 0; t < kPatchTiles; ++t) {
        const Floats row = repeat_row(in.tile(t / kTilesPerColumn, 0) + read * kTileSide, n);
        sums[t] = hn::MulAdd(row, load(basis.synthesise_down[t % kTilesPerColumn][read] + n), sums[t]);
      }
    }
#pragma GCC unroll 8
    for (int t = 0; t < kPatchTiles; ++t) store(sums[t], out.tiles[t] + n);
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
