// A step's gain is its alpha, divided by its mean opacity: (1 - exp(-opacity * length * depth_per_step)) / opacity.
// Each way of working it out is right to 0.022%.
#if defined(DLVR_RENDER_GAIN_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_GAIN_INL_H
#undef DLVR_RENDER_GAIN_INL_H
#else
#define DLVR_RENDER_GAIN_INL_H
#endif

#include "image/render/simd-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

class Gain {
 public:
  explicit Gain(float depth_per_step) : per_step_(depth_per_step) {}

  inline Floats operator()(Floats opacity, Floats length) const {
    const Floats depth = hn::Min(opacity * (length * splat(per_step_)), splat(20));
    const Floats growth = depth * series(depth, 1, 0.50499914f, 0.1371756f, 0.090152398f, -0.021177039f, 0.0077998013f);
    return rough_quotient(growth, hn::MulAdd(growth, opacity, opacity));
  }

 private:
  float per_step_;
};

// For faint steps.
template <int kTerms>
class SeriesGain {
 public:
  // `terms` are fitted to (1 - exp(-depth)) / depth, up to `most_depth`.
  SeriesGain(float depth_per_step, float most_depth, std::array<float, kTerms> terms) : terms_(terms) {
    if (depth_per_step < 1e-6f || depth_per_step > 1e6f) return;  // Its powers might not fit a float.
    most_opacity = most_depth / depth_per_step;
    float power = 1;
    for (float& term : terms_) term *= power *= depth_per_step;
  }

  inline Floats operator()(Floats opacity, Floats length) const {
    return length * std::apply([&](auto... terms) { return series(opacity * length, terms...); }, terms_);
  }

  float most_opacity = 0;

 private:
  std::array<float, kTerms> terms_;
};

// The ways to work out a box's gains.
class Gains {
 public:
  explicit Gains(float depth_per_step)
      : any(depth_per_step),
        line_(depth_per_step, 0.1f, {0.999795f, -0.483742f}),
        cubic_(depth_per_step, 1.3f, {0.99985311f, -0.49665923f, 0.15393775f, -0.024962222f}) {}

  // Calls use(gain) with the cheapest that holds up to `opacity`.
  template <class Use>
  inline void choose(float opacity, Use use) const {
    if (opacity < line_.most_opacity) return use(line_);
    if (opacity < cubic_.most_opacity) return use(cubic_);
    use(any);
  }

  Gain any;

 private:
  SeriesGain<2> line_;
  SeriesGain<4> cubic_;
};

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
