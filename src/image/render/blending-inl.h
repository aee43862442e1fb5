// From runs of steps to light.
#if defined(DLVR_RENDER_BLENDING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_BLENDING_INL_H
#undef DLVR_RENDER_BLENDING_INL_H
#else
#define DLVR_RENDER_BLENDING_INL_H
#endif

#include "image/render/gain-inl.h"
#include "image/render/shading-inl.h"
#include "image/render/sorting-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Steps of one beam that reach the same parts of the transfer function, front to back.
template <int kPackets>
struct Run {
  Batch<kPackets>& batch;
  std::span<const int32_t> steps;
  PixelQuad* quads;
  int first_packet;

  inline Step step(int64_t end, int packet) const {
    const auto &front = batch[end - 1], &back = batch[end];
    return {load(front.values[packet]), load(back.values[packet]),
            load(back.times[packet]) - load(front.times[packet])};
  }
};

// Where a step has an opacity, and data.
inline Mask is_tinted(Floats opacity) { return opacity > splat(1e-30f); }

// For a run that reaches one part, over which colour is linear in x. So it is enough to sum alpha and alpha times x,
// and to colour them at the end. shade(step) gives the Opacity.
template <int kPackets, class AnyGain, class Shade>
inline void sum_run(const Run<kPackets>& run, const AnyGain& gain_of, const std::array<float, 3>& colour,
                    const std::array<float, 3>* colour_slope, Shade shade) {
  constexpr int kAtOnce = std::min(kPackets, 4);
  for (int first = 0; first < kPackets; first += kAtOnce) {
    const auto pixels_of = [&](int n) { return Pixels(run.quads, run.first_packet + first + n); };
    Floats alphas[kAtOnce], times_x[kAtOnce];
    unrolled<kAtOnce>([&](int n) { alphas[n] = load(pixels_of(n).alpha()), times_x[n] = hn::Zero(kFloats); });
    for (const int64_t end : run.steps) {
      unrolled<kAtOnce>([&](int n) {
        const Step step = run.step(end, first + n);
        const Opacity opacity = shade(step);
        const Floats gain = gain_of(opacity.plain, step.length);
        const Floats weight = hn::NegMulAdd(alphas[n], gain, gain);
        const Mask tinted = is_tinted(opacity.plain);
        alphas[n] = add_where(tinted, weight, opacity.plain, alphas[n]);
        if (colour_slope) times_x[n] = add_where(tinted, weight, opacity.times_x, times_x[n]);
      });
    }
    unrolled<kAtOnce>([&](int n) {
      const Pixels pixels = pixels_of(n);
      const Floats added = alphas[n] - load(pixels.alpha());
      store(alphas[n], pixels.alpha());
      unrolled<3>([&](int c) {
        const Floats sum = hn::MulAdd(added, splat(colour[c]), load(pixels.colour(c)));
        store(colour_slope ? hn::MulAdd(times_x[n], splat((*colour_slope)[c]), sum) : sum, pixels.colour(c));
      });
    });
  }
}

// Blends one step of a run behind its pixels.
template <int kPackets, class AnyGain>
inline void blend_means(const Run<kPackets>& run, const AnyGain& gain_of, int64_t end, const Means (&means)[kPackets]) {
#pragma GCC unroll 2
  for (int packet = 0; packet < kPackets; ++packet) {
    const Pixels pixels(run.quads, run.first_packet + packet);
    const Floats opacity = means[packet][3], gain = gain_of(opacity, run.step(end, packet).length);
    const Floats weight = hn::NegMulAdd(load(pixels.alpha()), gain, gain);
    const Mask tinted = is_tinted(opacity);
    unrolled<4>(
        [&](int c) { store(add_where(tinted, weight, means[packet][c], load(pixels.colour(c))), pixels.colour(c)); });
  }
}

template <int kPackets>
inline void blend_in_parts(const Run<kPackets>& run, const Gains& gains, float most_opacity,
                           std::span<const OpticsPart> parts) {
  for (const int64_t end : run.steps) {
    const auto step_of = [&](int packet) { return run.step(end, packet); };
    Means means[kPackets];
    add_part<true>(parts[0], step_of, means);
    for (const OpticsPart& part : parts.subspan(1)) add_part<false>(part, step_of, means);
    gains.choose(most_opacity, [&](const auto& gain) { blend_means(run, gain, end, means); });
  }
}

template <int kPackets, class AnyGain>
inline void blend_in_part(const Run<kPackets>& run, const AnyGain& gain, const OpticsPart& part, bool within) {
  if (const auto* shell = std::get_if<Shell>(&part.shape)) {
    return sum_run(run, gain, shell->colour, nullptr,
                   [&](const Step& step) { return Opacity{share_of(*shell, step)}; });
  }
  const OpticsPiece& piece = *std::get_if<OpticsPiece>(&part.shape);
  follow_course(piece, [&](auto course) {
    const auto whole = [&](const Step& step) {
      return opacity_over(course, piece, stretch_of(course, piece, step.front, step.back - step.front));
    };
    const auto share = [&](const Step& step) { return share_of(course, piece, overlap_of(course, piece, step)); };
    within ? sum_run(run, gain, piece.colour, &piece.colour_slope, whole)
           : sum_run(run, gain, piece.colour, &piece.colour_slope, share);
  });
}

// Returns the number of parts that the steps reached. `beams` has the route's first packet, and no steps.
template <int kPackets>
DLVR_PASS int blend_steps(const ReachableOptics& optics, const Gains& gains, const TintedSteps& tinted,
                          const Run<kPackets> beams) {
  int reached = 0;
  for (uint64_t starts = tinted.run_starts; starts;) {
    const int first = std::countr_zero(starts);
    starts &= starts - 1;
    const int end = std::min(std::countr_zero(starts), tinted.count);
    const Reach reach{tinted.reaches[1 + first]};
    Run<kPackets> run = beams;
    run.steps = {tinted.steps + first, tinted.steps + end};
    run.first_packet += reach.beam() * kPackets;
    const auto parts = optics.parts.subspan(reach.first_part(), reach.end_part() - reach.first_part());
    // A choice for each run pays only where runs take long.
    const float opacity = kPackets >= 2 && parts.size() <= 2
                              ? std::max(parts.front().most_opacity, parts.back().most_opacity)
                              : optics.most_opacity;
    if (parts.size() > 1) {
      blend_in_parts(run, gains, opacity, parts);
    } else {
      gains.choose(opacity, [&](const auto& gain) { blend_in_part(run, gain, parts[0], reach.within()); });
    }
    reached += parts.size() * (end - first);
  }
  return reached;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
