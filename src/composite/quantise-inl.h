// A patch's floats to whole steps and back. precision.h explains the steps.
#if defined(DLVR_COMPOSITE_QUANTISE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_QUANTISE_INL_H
#undef DLVR_COMPOSITE_QUANTISE_INL_H
#else
#define DLVR_COMPOSITE_QUANTISE_INL_H
#endif

#include <hwy/highway.h>

#include <cstring>
#include <span>

#include "composite/patch.h"
#include "composite/precision.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::quantise {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, kTilePixels>;
using IntTag = hn::RebindToSigned<FloatTag>;
using SampleTag = hn::Rebind<int16_t, FloatTag>;
using Floats = hn::Vec<FloatTag>;

constexpr int kBaseBits = 10, kBaseWhite = (1 << kBaseBits) - 1;
constexpr std::array kColours{&Tile::red, &Tile::green, &Tile::blue};

// A pixel's colour is base + tint / sqrt(alpha). Where a patch has one colour its tints are zero, whatever its alpha.
struct Patch {
  Samples roots;
  std::array<Samples, 3> tints;
  std::array<int, 3> base;
};

HWY_INLINE Floats all(float value) { return hn::Set(FloatTag(), value); }
HWY_INLINE Floats load(const float* from) { return hn::Load(FloatTag(), from); }

HWY_INLINE Floats load(const int16_t* from) {
  return hn::ConvertTo(FloatTag(), hn::PromoteTo(IntTag(), hn::Load(SampleTag(), from)));
}

// Rounds to the nearest whole number, and stores and returns that.
HWY_INLINE Floats store_rounded(Floats values, int16_t* to) {
  const Floats shift = all(0x1.8p23F), shifted = hn::Add(values, shift);  // The low bits are now the number.
  const hn::RebindToUnsigned<SampleTag> words;
  const auto whole = hn::TruncateTo(words, hn::BitCast(hn::RebindToUnsigned<FloatTag>(), shifted));
  hn::Store(hn::BitCast(SampleTag(), whole), SampleTag(), to);
  return hn::Sub(shifted, shift);
}

// Red, green, blue and alpha.
using Totals = float __attribute__((vector_size(16)));

HWY_INLINE Totals quarter_totals(const Tile* tiles, int count, decltype(&Tile::alpha) channel) {
  alignas(64) float sums[kTilePixels];
  for (size_t n = 0; n < kTilePixels; n += hn::Lanes(FloatTag())) {
    Floats sum = load(tiles[0].*channel + n);
#pragma GCC unroll 4
    for (int t = 1; t < count; ++t) sum = hn::Add(sum, load(tiles[t].*channel + n));
    hn::Store(sum, FloatTag(), sums + n);
  }
  Totals rows[kTileSide];
  std::memcpy(rows, sums, sizeof rows);
  return (rows[0] + rows[1]) + (rows[2] + rows[3]);
}

HWY_INLINE Totals add_pairs(Totals a, Totals b) {
  return __builtin_shufflevector(a, b, 0, 2, 4, 6) + __builtin_shufflevector(a, b, 1, 3, 5, 7);
}

HWY_INLINE Totals totals_of(const Tile* tiles, int count) {
  return add_pairs(add_pairs(quarter_totals(tiles, count, &Tile::red), quarter_totals(tiles, count, &Tile::green)),
                   add_pairs(quarter_totals(tiles, count, &Tile::blue), quarter_totals(tiles, count, &Tile::alpha)));
}

// Whether the pixels hold far less alpha between them than the first step stands for.
HWY_INLINE bool is_clear(Totals totals, const Steps& steps) { return totals[3] < steps.root * steps.root / 16; }

// The root of alpha that a sample stands for. Zero stays zero.
HWY_INLINE Floats root_of(Floats sample, const Steps& steps) {
  const Floats stretched = hn::Mul(hn::Sub(sample, all(steps.dither[3])), all(steps.root));
  const Floats root = hn::Min(stretched, hn::MulAdd(stretched, all(0.5F), all(kRootKnee / 2)));
  return hn::IfThenElseZero(hn::Gt(sample, all(0)), hn::Min(root, all(1)));
}

HWY_INLINE std::array<float, 3> base_colour(const Patch& patch) {
  constexpr float kUnit = 1.F / kBaseWhite;
  return {patch.base[0] * kUnit, patch.base[1] * kUnit, patch.base[2] * kUnit};
}

// The mean colour, weighted by alpha. The pixels are not clear.
HWY_INLINE std::array<int, 3> base_of(Totals totals) {
  const Totals mean = totals * (kBaseWhite / totals[3]) + 0.5F;
  const Totals white = Totals{} + kBaseWhite, positive = mean > 0 ? mean : 0,
               bounded = positive < white ? positive : white;
  return {static_cast<int>(bounded[0]), static_cast<int>(bounded[1]), static_cast<int>(bounded[2])};
}

// Here and below, `steps` is a copy so that the compiler knows that no store changes it.
HWY_INLINE void to_steps(const Tile* tiles, const Steps steps, Patch& patch) {
  const std::array<float, 3> base = base_colour(patch);
#pragma GCC unroll 4
  for (int t = 0; t < kPatchTiles; ++t) {
    for (size_t n = 0; n < kTilePixels; n += hn::Lanes(FloatTag())) {
      const size_t at = t * kTilePixels + n;
      const Floats alpha = hn::Max(load(tiles[t].alpha + n), all(1e-20F)), root = hn::Sqrt(alpha);
      const Floats stretched = hn::Max(root, hn::MulSub(root, all(2), all(kRootKnee)));
      const Floats sample =
          store_rounded(hn::MulAdd(stretched, all(steps.per_root), all(steps.dither[3])), patch.roots.at + at);
      const Floats weight = hn::Mul(root_of(sample, steps), all(steps.per_tint)), inverse = hn::Div(all(1), alpha);
#pragma GCC unroll 3
      for (int c = 0; c < 3; ++c) {
        const Floats off_base = hn::MulSub(hn::Min(load(tiles[t].*kColours[c] + n), alpha), inverse, all(base[c]));
        store_rounded(hn::MulAdd(off_base, weight, all(steps.dither[c])), patch.tints[c].at + at);
      }
    }
  }
}

// `canvas` holds the patch's first two tiles, or all four.
HWY_INLINE void blend(const Patch& patch, const Steps steps, std::span<Tile> canvas) {
  const std::array<float, 3> base = base_colour(patch);
  for (size_t t = 0; t < canvas.size(); ++t) {
    for (size_t n = 0; n < kTilePixels; n += hn::Lanes(FloatTag())) {
      const size_t at = t * kTilePixels + n;
      const Floats root = root_of(load(patch.roots.at + at), steps), covered = load(canvas[t].alpha + n);
      const Floats seen_root = hn::NegMulAdd(covered, root, root), seen_alpha = hn::Mul(seen_root, root);
      const Floats seen_step = hn::Mul(seen_root, all(steps.tint));
      hn::Store(hn::Add(covered, seen_alpha), FloatTag(), canvas[t].alpha + n);
#pragma GCC unroll 3
      for (int c = 0; c < 3; ++c) {
        float* light = canvas[t].*kColours[c] + n;
        const Floats tint = hn::Sub(load(patch.tints[c].at + at), all(steps.dither[c]));
        hn::Store(hn::MulAdd(seen_step, tint, hn::MulAdd(seen_alpha, all(base[c]), load(light))), FloatTag(), light);
      }
    }
  }
}

}  // namespace dlvr::HWY_NAMESPACE::quantise
HWY_AFTER_NAMESPACE();

#endif
