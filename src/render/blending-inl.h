// From steps' mean optics to light.
#if defined(DLVR_RENDER_BLENDING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_BLENDING_INL_H
#undef DLVR_RENDER_BLENDING_INL_H
#else
#define DLVR_RENDER_BLENDING_INL_H
#endif

#include "render/batch-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Steps of up to this optical depth need only a short series.
constexpr float kFaintDepth = 1.3f;

// (1 - exp(-opacity * length)) / opacity. Both series are fitted to within 0.022%.
template <bool kFaint>
HWY_INLINE Floats alpha_per_opacity(Floats opacity, Floats length) {
  if constexpr (kFaint) return length * series(opacity * length, 0.99985311f, -0.49665923f, 0.15393775f, -0.024962222f);
  const Floats depth = hn::Min(opacity * length, splat(20));
  const Floats growth = depth * series(depth, 1, 0.50499914f, 0.1371756f, 0.090152398f, -0.021177039f, 0.0077998013f);
  return rough_quotient(growth, hn::MulAdd(growth, opacity, opacity));
}

// Blends the steps into their pixels, and clears their means. `depth_per_step` is that of an opacity of 1.
template <bool kFaint>
DLVR_PASS void blend_steps(const Stations stations, uint64_t steps, float depth_per_step, Tile* tiles,
                           int64_t first_packet, Batch& batch) {
  for_each_bit(steps, [&](int64_t step) {
    const Pixels pixels(tiles, first_packet + stations.crossing_index(step));
    auto& means = batch.means[step];
    const Floats opacity = load(means[3]);
    const Mask tinted = opacity > splat(1e-30f);  // Not NaN, for one thing.
    const Floats length = (load(batch.sample_times[step]) - load(batch.sample_times[step - 1])) * splat(depth_per_step);
    const Floats one = splat(1), alpha = load(pixels.alpha());
    const Floats gain = alpha_per_opacity<kFaint>(opacity, length);
    const Floats own_alpha = hn::IfThenElseZero(tinted, gain * opacity), weight = hn::NegMulAdd(alpha, gain, gain);
    // The next step waits for alpha, so it takes just one operation.
    store(hn::MulAdd(alpha, one - own_alpha, own_alpha), pixels.alpha());
    unrolled<3>([&](int c) {
      store(hn::IfThenElseZero(tinted, weight * load(means[c])) + load(pixels.colour(c)), pixels.colour(c));
    });
    unrolled<4>([&](int c) { store(hn::Zero(kFloats), means[c]); });
  });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
