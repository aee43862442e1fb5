// From runs of steps to light.
#if defined(DLVR_RENDER_BLENDING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_BLENDING_INL_H
#undef DLVR_RENDER_BLENDING_INL_H
#else
#define DLVR_RENDER_BLENDING_INL_H
#endif

#include "render/shading-inl.h"
#include "render/sorting-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// A step's alpha, divided by its mean opacity. That is (1 - exp(-opacity * length * depth_per_step)) / opacity, and
// each way of working it out is right to 0.022% up to its kMostDepth.
class Gain {
 public:
  // `depth_per_step` is that of an opacity of 1.
  explicit Gain(float depth_per_step) : per_step_(depth_per_step) {}

  inline Floats operator()(Floats opacity, Floats length) const {
    const Floats depth = hn::Min(opacity * (length * splat(per_step_)), splat(20));
    const Floats growth = depth * series(depth, 1, 0.50499914f, 0.1371756f, 0.090152398f, -0.021177039f, 0.0077998013f);
    return rough_quotient(growth, hn::MulAdd(growth, opacity, opacity));
  }

 private:
  float per_step_;
};

template <int kTerms>
class SeriesGain {
 public:
  static constexpr float kMostDepth = kTerms == 2 ? 0.1f : 1.3f;

  // The powers of any other depth might not fit a float.
  static bool takes(float depth_per_step) { return depth_per_step > 1e-6f && depth_per_step < 1e6f; }

  explicit SeriesGain(float depth_per_step) {
    constexpr float kLine[] = {0.999795f, -0.483742f, 0, 0},
                    kCubic[] = {0.99985311f, -0.49665923f, 0.15393775f, -0.024962222f};
    float power = 1;
    for (int n = 0; n < kTerms; ++n) terms_[n] = (kTerms == 2 ? kLine : kCubic)[n] * (power *= depth_per_step);
  }

  inline Floats operator()(Floats opacity, Floats length) const {
    return length * std::apply([&](auto... terms) { return series(opacity * length, terms...); }, terms_);
  }

 private:
  std::array<float, kTerms> terms_{};
};

// Steps of one beam that reach the same parts of the transfer function, front to back.
template <int kPackets>
struct Run {
  Batch<kPackets>& batch;
  std::span<const int32_t> steps;
  Tile* tiles;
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
inline void blend_in_one_part(const Run<kPackets>& run, const AnyGain& gain_of, const std::array<float, 3>& colour,
                              const std::array<float, 3>* colour_slope, Shade shade) {
  constexpr int kAtOnce = std::min(kPackets, 4);
  for (int first = 0; first < kPackets; first += kAtOnce) {
    const auto pixels_of = [&](int n) { return Pixels(run.tiles, run.first_packet + first + n); };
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

template <Course kCourse, bool kWithin, int kPackets, class AnyGain>
inline void blend_in_piece(const Run<kPackets>& run, const AnyGain& gain, const OpticsPiece& piece) {
  blend_in_one_part(run, gain, piece.colour, &piece.colour_slope, [&](const Step& step) {
    return kWithin ? opacity_over<kCourse>(piece, step.front, step.back - step.front) : share_of<kCourse>(piece, step);
  });
}

// For any run. correct(end, packet, step, means) may change the means.
template <int kPackets, class AnyGain, class Correct>
inline void blend_in_parts(const Run<kPackets>& run, const AnyGain& gain_of, std::span<const OpticsPart> parts,
                           Correct correct) {
  for (const int64_t end : run.steps) {
    for (int packet = 0; packet < kPackets; ++packet) {
      const Step step = run.step(end, packet);
      Means means = means_over(parts, step);
      correct(end, packet, step, means);
      const Pixels pixels(run.tiles, run.first_packet + packet);
      const Floats gain = gain_of(means.channels[3], step.length);
      const Floats weight = hn::NegMulAdd(load(pixels.alpha()), gain, gain);
      const Mask tinted = is_tinted(means.channels[3]);
      unrolled<4>([&](int c) {
        store(add_where(tinted, weight, means.channels[c], load(pixels.colour(c))), pixels.colour(c));
      });
    }
  }
}

template <int kPackets, class AnyGain>
inline void blend_run(const Run<kPackets>& run, const AnyGain& gain, std::span<const OpticsPart> parts, Reach reach) {
  if (parts.size() > 1) return blend_in_parts(run, gain, parts, [](auto&&...) {});
  const auto* piece = std::get_if<OpticsPiece>(&parts[0].shape);
  if (!piece) {
    const Shell& shell = *std::get_if<Shell>(&parts[0].shape);
    blend_in_one_part(run, gain, shell.colour, nullptr,
                      [&](const Step& step) { return Opacity{share_of(shell, step)}; });
  } else if (!piece->logarithmic) {
    reach.within() ? blend_in_piece<Course::linear, true>(run, gain, *piece)
                   : blend_in_piece<Course::linear, false>(run, gain, *piece);
  } else {
    reach.within() ? blend_in_piece<Course::logarithmic, true>(run, gain, *piece)
                   : blend_in_piece<Course::logarithmic, false>(run, gain, *piece);
  }
}

// The ways to work out a box's gains, and the opacities up to which the cheaper ones hold.
struct Gains {
  explicit Gains(float depth_per_step)
      : line(depth_per_step),
        cubic(depth_per_step),
        any(depth_per_step),
        most_for_line(line.takes(depth_per_step) ? line.kMostDepth / depth_per_step : 0),
        most_for_cubic(cubic.takes(depth_per_step) ? cubic.kMostDepth / depth_per_step : 0) {}

  SeriesGain<2> line;
  SeriesGain<4> cubic;
  Gain any;
  float most_for_line, most_for_cubic;
};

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
    if (opacity < gains.most_for_line) {
      blend_run(run, gains.line, parts, reach);
    } else if (opacity < gains.most_for_cubic) {
      blend_run(run, gains.cubic, parts, reach);
    } else {
      blend_run(run, gains.any, parts, reach);
    }
    reached += parts.size() * (end - first);
  }
  return reached;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
