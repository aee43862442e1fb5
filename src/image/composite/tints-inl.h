// A patch's pixels to roots and tints, and back. precision.h explains both.
#if defined(DLVR_COMPOSITE_TINTS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_TINTS_INL_H
#undef DLVR_COMPOSITE_TINTS_INL_H
#else
#define DLVR_COMPOSITE_TINTS_INL_H
#endif

#include <cstring>
#include <span>

#include "image/composite/colour_axes.h"
#include "image/composite/lanes-inl.h"
#include "image/composite/patch.h"
#include "image/composite/precision.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::tints {

using namespace lanes;

constexpr std::array kColours{&PixelQuad::red, &PixelQuad::green, &PixelQuad::blue};

HWY_INLINE Floats channel_of(const Base& base, int c) { return all(static_cast<float>(base[c]) * (1.F / kBaseWhite)); }

HWY_INLINE bool is_clear(const PixelQuad* column, float most_alpha) {
  Floats most = all(0);
#pragma GCC unroll 4
  for (size_t n = 0; n < kQuadPixels; n += kLanes) {
    most = hn::Max(most, hn::Max(load(column[0].alpha + n), load(column[1].alpha + n)));
  }
  return hn::AllFalse(FloatTag(), hn::Gt(most, all(most_alpha)));
}

// A pixel as it is packed, without what rounding has put out of range.
HWY_INLINE Floats alpha_in(const PixelQuad& quad, size_t n) { return hn::Max(load(quad.alpha + n), all(1e-20F)); }
HWY_INLINE Floats light_in(const PixelQuad& quad, int c, size_t n, Floats alpha) {
  return hn::Clamp(load(quad.*kColours[c] + n), all(0), alpha);
}

HWY_INLINE Floats root_of(Floats alpha) {
  const Floats straight = hn::MulAdd(alpha, all(1 / (2 * kRootKnee)), all(kRootKnee / 2));
  return hn::IfThenElse(hn::Lt(alpha, all(kRootKnee * kRootKnee)), hn::Sqrt(alpha), straight);
}

// The length of a tint's step.
HWY_INLINE Floats tint_step(Floats root) {
  return hn::Mul(root, hn::MulAdd(root, all(-1 / (2 * kOpaqueRoot * kStepsPerTint)), all(1 / kStepsPerTint)));
}

// Fills in the roots, and the tints as if the base were black. `white` is what a white base would take off each tint.
// Returns the base that leaves the tints a mean of zero.
HWY_INLINE Base split(const PixelQuad* quads, Planes& planes, Plane& white) {
  Floats sums[3]{}, whites = all(0);
  for (int t = 0; t < kPatchQuads; ++t) {
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      const Floats alpha = alpha_in(quads[t], n), root = root_of(alpha);
      const Floats steps = hn::Div(all(1), tint_step(root));
      store(hn::Mul(root, all(kStepsPerRoot)), planes[0].quads[t] + n);
      store(hn::Mul(alpha, steps), white.quads[t] + n);
      whites = hn::MulAdd(alpha, steps, whites);
#pragma GCC unroll 3
      for (int c = 0; c < 3; ++c) {
        const Floats tint = hn::Mul(light_in(quads[t], c, n, alpha), steps);
        store(tint, planes[1 + c].quads[t] + n);
        sums[c] = hn::Add(sums[c], tint);
      }
    }
  }
  const float scale = kBaseWhite / sum_of(whites);
  return {nearest_whole(sum_of(sums[0]) * scale), nearest_whole(sum_of(sums[1]) * scale),
          nearest_whole(sum_of(sums[2]) * scale)};
}

// Without `kWithMoments`, returns zeros.
template <bool kWithMoments>
HWY_INLINE ColourAxes::Moments take_off_base(const Base& base, const Plane& white, Planes& planes) {
  const Floats colour[3]{channel_of(base, 0), channel_of(base, 1), channel_of(base, 2)};
  Floats squares[3]{}, products[3]{};
  for (int t = 0; t < kPatchQuads; ++t) {
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      Floats tint[3];
#pragma GCC unroll 3
      for (int c = 0; c < 3; ++c) {
        tint[c] = hn::NegMulAdd(colour[c], load(white.quads[t] + n), load(planes[1 + c].quads[t] + n));
        store(tint[c], planes[1 + c].quads[t] + n);
      }
#pragma GCC unroll 3
      for (int c = 0; c < 3; ++c) {
        squares[c] = hn::MulAdd(tint[c], tint[c], squares[c]);
        products[c] = hn::MulAdd(tint[c], tint[(c + 1) % 3], products[c]);
      }
    }
  }
  if (!kWithMoments) return {};
  const float red_green = sum_of(products[0]), green_blue = sum_of(products[1]), blue_red = sum_of(products[2]);
  return {{{sum_of(squares[0]), red_green, blue_red},
           {red_green, sum_of(squares[1]), green_blue},
           {blue_red, green_blue, sum_of(squares[2])}}};
}

HWY_INLINE Floats mix(const Floats (&values)[3], float first, float second, float third) {
  return hn::MulAdd(values[0], all(first), hn::MulAdd(values[1], all(second), hn::Mul(values[2], all(third))));
}

// Here and below, `axes` is a copy so that the compiler knows that no store changes it.
HWY_INLINE void turn(const ColourAxes axes, Planes& planes) {
  for (int t = 0; t < kPatchQuads; ++t) {
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      const Floats tint[3]{load(planes[1].quads[t] + n), load(planes[2].quads[t] + n), load(planes[3].quads[t] + n)};
#pragma GCC unroll 3
      for (int a = 0; a < 3; ++a) store(mix(tint, axes[a][0], axes[a][1], axes[a][2]), planes[1 + a].quads[t] + n);
    }
  }
}

// It makes no jump, since the reader's roots can differ from the writer's in their last bits.
HWY_INLINE void clear_faintest(int notch, Plane& roots) {
  const Floats clear = all(2 * kClearSteps / shortening_at(notch));
  for (float* quad : roots.quads) {
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      const Floats root = load(quad + n);
      store(hn::Max(hn::Min(hn::MulSub(root, all(2), clear), root), all(0)), quad + n);
    }
  }
}

// Fills in the premultiplied colour of the pixels of quad `t` from `n` on, and returns their alpha.
HWY_INLINE Floats join(const Planes& planes, const Base& base, const ColourAxes& axes, size_t t, size_t n,
                       Floats (&light)[3]) {
  const Floats root = hn::Mul(load(planes[0].quads[t] + n), all(1 / kStepsPerRoot));
  const Floats curved = hn::Min(root, all(kRootKnee)), step = tint_step(root);
  const Floats alpha = hn::Mul(curved, hn::MulSub(root, all(2), curved));
  const Floats turned[3]{load(planes[1].quads[t] + n), load(planes[2].quads[t] + n), load(planes[3].quads[t] + n)};
#pragma GCC unroll 3
  for (int c = 0; c < 3; ++c)
    light[c] = hn::MulAdd(step, mix(turned, axes[0][c], axes[1][c], axes[2][c]), hn::Mul(alpha, channel_of(base, c)));
  return alpha;
}

HWY_INLINE void put_behind(const Floats (&light)[3], Floats alpha, PixelQuad& canvas, size_t n) {
  const Floats covered = load(canvas.alpha + n), open = hn::Sub(all(1), covered);
  store(hn::MulAdd(open, alpha, covered), canvas.alpha + n);
#pragma GCC unroll 3
  for (int c = 0; c < 3; ++c) store(hn::MulAdd(open, light[c], load(canvas.*kColours[c] + n)), canvas.*kColours[c] + n);
}

// Here and below, `canvas` holds the patch's first few quads, or all.
HWY_INLINE void blend(const Planes& planes, const Base base, const ColourAxes axes, std::span<PixelQuad> canvas) {
  for (size_t t = 0; t < canvas.size(); ++t) {
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      Floats light[3];
      const Floats alpha = join(planes, base, axes, t, n, light);
      put_behind(light, alpha, canvas[t], n);
    }
  }
}

HWY_INLINE void blend_unpacked(const char* quads, std::span<PixelQuad> canvas) {
  for (size_t t = 0; t < canvas.size(); ++t) {
    PixelQuad quad;
    std::memcpy(&quad, quads + t * sizeof quad, sizeof quad);
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      const Floats alpha = alpha_in(quad, n);
      const Floats light[3]{light_in(quad, 0, n, alpha), light_in(quad, 1, n, alpha), light_in(quad, 2, n, alpha)};
      put_behind(light, alpha, canvas[t], n);
    }
  }
}

}  // namespace dlvr::HWY_NAMESPACE::tints
HWY_AFTER_NAMESPACE();

#endif
