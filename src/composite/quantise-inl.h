// A patch's floats to whole steps and back. precision.h explains the steps.
#if defined(DLVR_COMPOSITE_QUANTISE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_QUANTISE_INL_H
#undef DLVR_COMPOSITE_QUANTISE_INL_H
#else
#define DLVR_COMPOSITE_QUANTISE_INL_H
#endif

#include <hwy/highway.h>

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
HWY_INLINE float sum_of(Floats lanes) { return hn::GetLane(hn::SumOfLanes(FloatTag(), lanes)); }

HWY_INLINE Floats load(const int16_t* from) {
  return hn::ConvertTo(FloatTag(), hn::PromoteTo(IntTag(), hn::Load(SampleTag(), from)));
}

HWY_INLINE void store(Floats whole, int16_t* to) {
  hn::Store(hn::DemoteTo(SampleTag(), hn::NearestInt(whole)), SampleTag(), to);
}

HWY_INLINE float total(const Tile* tiles, int count, decltype(&Tile::alpha) channel) {
  Floats sum = all(0);
#pragma GCC unroll 4
  for (int t = 0; t < count; ++t) {
    for (size_t n = 0; n < kTilePixels; n += hn::Lanes(FloatTag())) sum = hn::Add(sum, load(tiles[t].*channel + n));
  }
  return sum_of(sum);
}

// Whether the tiles hold far less alpha between them than the first step stands for.
HWY_INLINE bool is_clear(const Tile* tiles, int count, const Steps& steps) {
  return total(tiles, count, &Tile::alpha) * (16 * steps.per_root * steps.per_root) < 1;
}

// The root of alpha that a sample stands for. Zero stays zero.
HWY_INLINE Floats root_of(Floats sample, const Steps& steps) {
  const float step = 1 / steps.per_root;
  const Floats stretched = hn::MulAdd(sample, all(step), all((0.5F - steps.dither[3]) * step));
  const Floats root = hn::Min(stretched, hn::MulAdd(stretched, all(0.5F), all(kRootKnee / 2)));
  return hn::IfThenElseZero(hn::Gt(sample, all(0)), hn::Min(root, all(1)));
}

// The tiles are not clear.
HWY_INLINE void to_steps(const Tile* tiles, const Steps& steps, Patch& patch) {
  const float per_alpha = kBaseWhite / total(tiles, kPatchTiles, &Tile::alpha);
#pragma GCC unroll 3
  for (int c = 0; c < 3; ++c) {
    const float mean = total(tiles, kPatchTiles, kColours[c]) * per_alpha;
    patch.base[c] = static_cast<int>(std::min(float{kBaseWhite}, std::max(0.F, mean + 0.5F)));
  }
  for (int t = 0; t < kPatchTiles; ++t) {
    for (size_t n = 0; n < kTilePixels; n += hn::Lanes(FloatTag())) {
      const Floats alpha = hn::Max(load(tiles[t].alpha + n), all(1e-20F)), root = hn::Sqrt(alpha);
      const Floats stretched = hn::Max(root, hn::MulSub(root, all(2), all(kRootKnee)));
      const Floats sample = hn::Floor(hn::MulAdd(stretched, all(steps.per_root), all(steps.dither[3])));
      store(sample, patch.roots.at + t * kTilePixels + n);
      const Floats weight = hn::Mul(root_of(sample, steps), all(steps.per_colour)), inverse = hn::Div(all(1), alpha);
#pragma GCC unroll 3
      for (int c = 0; c < 3; ++c) {
        const Floats colour = hn::Min(hn::Mul(load(tiles[t].*kColours[c] + n), inverse), all(1));
        const Floats tint = hn::Sub(colour, all(patch.base[c] * (1.F / kBaseWhite)));
        store(hn::MulAdd(tint, weight, all(steps.dither[c] - 0.5F)), patch.tints[c].at + t * kTilePixels + n);
      }
    }
  }
}

// `canvas` holds the patch's first two tiles, or all four.
HWY_INLINE void blend(const Patch& patch, const Steps& steps, std::span<Tile> canvas) {
  const float step = 1 / steps.per_colour;
  for (size_t t = 0; t < canvas.size(); ++t) {
    for (size_t n = 0; n < kTilePixels; n += hn::Lanes(FloatTag())) {
      const Floats root = root_of(load(patch.roots.at + t * kTilePixels + n), steps);
      const Floats covered = load(canvas[t].alpha + n);
      const Floats seen_root = hn::NegMulAdd(covered, root, root), seen_alpha = hn::Mul(seen_root, root);
      hn::Store(hn::Add(covered, seen_alpha), FloatTag(), canvas[t].alpha + n);
#pragma GCC unroll 3
      for (int c = 0; c < 3; ++c) {
        float* light = canvas[t].*kColours[c] + n;
        const Floats tint =
            hn::MulAdd(load(patch.tints[c].at + t * kTilePixels + n), all(step), all((0.5F - steps.dither[c]) * step));
        const Floats with_base = hn::MulAdd(seen_alpha, all(patch.base[c] * (1.F / kBaseWhite)), load(light));
        hn::Store(hn::MulAdd(seen_root, tint, with_base), FloatTag(), light);
      }
    }
  }
}

}  // namespace dlvr::HWY_NAMESPACE::quantise
HWY_AFTER_NAMESPACE();

#endif
