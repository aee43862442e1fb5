// Holds a packed patch to the limits of precision.h.
#if defined(DLVR_COMPOSITE_LIMITS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_LIMITS_INL_H
#undef DLVR_COMPOSITE_LIMITS_INL_H
#else
#define DLVR_COMPOSITE_LIMITS_INL_H
#endif

#include "image/composite/tints-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::limits {

using namespace tints;

constexpr float kNoError = 1e-15F;

class PatchLimits {
 public:
  // `margin` is on the pixels' scale of 0 to 1, and `shares` has one for each column. `quads` must outlive this.
  HWY_INLINE PatchLimits(const PixelQuad* quads, const Plane& roots, float margin, const float* shares)
      : quads_(quads) {
    const Floats opaque = all(kOpaqueLimit), opaque_squared = hn::Mul(opaque, opaque);
    Floats squares = all(0);
    for (int t = 0; t < kPatchQuads; ++t) {
      const float share = shares[t / kQuadsPerColumn], part = (1 - kOpaqueLimit * kOpaqueLimit) * share;
      const float if_opaque = std::sqrt(kOpaqueLimit * kOpaqueLimit + part);
      for (size_t n = 0; n < kQuadPixels; n += kLanes) {
        const Floats alpha = hn::Min(alpha_in(quads[t], n), all(1)), open = hn::Sub(all(1), alpha);
        const Floats cover = hn::MulAdd(alpha, open, alpha), root = hn::Sqrt(cover);
        // A faint pixel's least lies at some r > 0, and another's at 0.
        const auto is_faint = hn::Gt(hn::Mul(hn::Mul(open, open), all(part)), hn::Mul(opaque_squared, cover));
        const Floats least =
            hn::IfThenElse(is_faint, hn::Mul(root, all(std::sqrt(part))), hn::NegMulAdd(open, opaque, all(if_opaque)));
        const Floats limit = hn::MulAdd(least, all((1 - kClearPart) * margin), all(kClearPart * margin * share));
        const Floats weight =
            hn::Div(all(1), hn::Max(hn::NegMulAdd(root, all(kReadersRounding), limit), all(kNoError)));
        const auto is_tinted = hn::Gt(load(quads[t].alpha + n), all(0));
        store(hn::IfThenElse(is_tinted, weight, all(1 / kNoError)), weights_.quads[t] + n);
        const Floats step = hn::Mul(weight, tint_step(hn::Mul(load(roots.quads[t] + n), all(1 / kStepsPerRoot))));
        squares = hn::MulAdd(hn::Mul(step, step), hn::Mul(step, step), squares);
      }
    }
    usual_excess_ = std::sqrt(std::sqrt(sum_of(squares) / (kPatchQuads * kQuadPixels)));
  }

  // About what excess() gives with the longest steps.
  float usual_excess() const { return usual_excess_; }

  // The largest error of the pixels that these planes stand for, over its limit.
  HWY_INLINE float excess(const Planes& planes, const Base base, const ColourAxes axes) const {
    Floats most = all(0);
    for (int t = 0; t < kPatchQuads; ++t) {
      for (size_t n = 0; n < kQuadPixels; n += kLanes) {
        Floats light[3];
        const Floats alpha = alpha_in(quads_[t], n), covers = hn::Sub(join(planes, base, axes, t, n, light), alpha);
        Floats error = hn::Abs(covers);
#pragma GCC unroll 3
        for (int c = 0; c < 3; ++c) {
          const Floats over_black = hn::Sub(light[c], light_in(quads_[t], c, n, alpha));
          error = hn::Max(error, hn::Max(hn::Abs(over_black), hn::AbsDiff(over_black, covers)));
        }
        most = hn::Max(most, hn::Mul(error, load(weights_.quads[t] + n)));
      }
    }
    return hn::GetLane(hn::MaxOfLanes(FloatTag(), most));
  }

 private:
  Plane weights_;  // 1 / limit
  const PixelQuad* quads_;
  float usual_excess_;
};

}  // namespace dlvr::HWY_NAMESPACE::limits
HWY_AFTER_NAMESPACE();

#endif
