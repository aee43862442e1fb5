// A step's mean optics over one part of the transfer function, in closed form. It needs no table and no look-up in a
// lane.
#if defined(DLVR_RENDER_SHADING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_SHADING_INL_H
#undef DLVR_RENDER_SHADING_INL_H
#else
#define DLVR_RENDER_SHADING_INL_H
#endif

#include "render/batch-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// How x follows the value over a step.
enum class Course { linear, logarithmic };

// The means of opacity, and of opacity times x.
struct Opacity {
  Floats plain, times_x;
};

// Over values that run evenly from `from` on, all covered by the piece. The series are fitted, to within 1e-4, up to
// kMaxPieceRatio.
template <Course kCourse>
inline Opacity opacity_over(const OpticsPiece& piece, Floats from, Floats width) {
  const Floats middle = hn::MulAdd(width, splat(0.5f), from - splat(piece.anchor)), scale = splat(piece.scale);
  const float slope = piece.opacity_slope;
  Floats mean, variance_times_slope;  // Of x.
  if constexpr (kCourse == Course::linear) {
    const Floats x_width = width * scale;
    mean = middle * scale, variance_times_slope = x_width * x_width * splat(slope / 12);
  } else {
    const Floats value = middle + scale, z = rough_quotient(middle, value + scale);
    const Floats spread = rough_quotient(width, value), q = spread * spread;
    const Floats sag = q * series(q, -0.04173065f, -0.0028507299f, -0.00064118592f);
    mean = hn::MulAdd(z, series(z * z, 1.9997921f, 0.6803166f, 0.26415005f, 0.68005857f), sag);
    variance_times_slope = q * series(q, 0.083960174f * slope, 0.0078397259f * slope, 0.0029302505f * slope);
  }
  const Floats plain = hn::MulAdd(splat(slope), mean, splat(piece.opacity));
  return {plain, hn::MulAdd(plain, mean, variance_times_slope)};
}

// Some rays' step.
struct Step {
  Floats front, back;  // Values.
  Floats length;       // In whole steps.

  // The lanes whose value does not change. Cuts leave many steps of no length, which do not matter.
  inline Mask resting() const { return hn::And(front == back, length > hn::Zero(kFloats)); }
};

// 1 if a step whose value does not change lies from `start` up to `end`, and otherwise 0.
inline Floats resting_share(Floats value, Floats start, Floats end) {
  return hn::IfThenElseZero(hn::And(value >= start, value < end), splat(1));
}

// Counts only the share of the step's values that lies within the piece. A NaN at either end makes it NaN.
template <Course kCourse>
inline Opacity share_of(const OpticsPiece& piece, const Step& step) {
  const Floats start = splat(piece.start), end = splat(piece.end);
  const Floats from = clamp(step.front, start, end), width = clamp(step.back, start, end) - from;
  Floats share = width / (step.back - step.front);
  if (const Mask resting = step.resting(); HWY_UNLIKELY(!hn::AllFalse(kFloats, resting))) {
    share = hn::IfThenElse(resting, resting_share(step.front, start, end), share);
  }
  const Opacity opacity = opacity_over<kCourse>(piece, from, width);
  return {opacity.plain * share, opacity.times_x * share};
}

// The mean opacity from `from` over `width`.
inline Floats mean_over_flank(const Shell::Flank& flank, Floats from, Floats width) {
  const Floats middle = hn::MulAdd(width, splat(0.5f), from - splat(flank.foot));
  const Floats at_middle = series(middle, flank.terms[0], flank.terms[1], flank.terms[2], flank.terms[3]);
  return hn::MulAdd(width * width, series(middle, flank.terms[2] / 12, flank.terms[3] / 4), at_middle);
}

// Likewise, for both flanks at once.
inline Floats share_of(const Shell& shell, const Step& step) {
  const Floats start = splat(shell.rising.foot), peak = splat(shell.peak), end = splat(shell.falling.foot);
  const Floats rise_from = clamp(step.front, start, peak), rise = clamp(step.back, start, peak) - rise_from;
  const Floats fall_from = clamp(step.front, peak, end), fall = clamp(step.back, peak, end) - fall_from;
  const Floats rising = mean_over_flank(shell.rising, rise_from, rise);
  const Floats falling = mean_over_flank(shell.falling, fall_from, fall);
  const Floats opacity = hn::MulAdd(rising, rise, falling * fall) / (step.back - step.front);
  const Mask resting = step.resting();
  if (HWY_LIKELY(hn::AllFalse(kFloats, resting))) return opacity;
  const Floats at_rest = hn::IfThenElse(step.front < peak, rising, falling) * resting_share(step.front, start, end);
  return hn::IfThenElse(resting, at_rest, opacity);
}

// The means over a step of colour times opacity, and of opacity.
using Means = std::array<Floats, 4>;

// Adds a part's share to the means of a beam's packets, or starts them with it. step_of(packet) gives the Step.
template <bool kStarts, int kPackets, class StepOf>
inline void add_part(const OpticsPart& part, StepOf step_of, Means (&means)[kPackets]) {
  const auto add = [&](const std::array<float, 3>& colour, const std::array<float, 3>* colour_slope, auto shade) {
#pragma GCC unroll 2
    for (int packet = 0; packet < kPackets; ++packet) {
      const Opacity opacity = shade(step_of(packet));
      Means& sums = means[packet];
      unrolled<3>([&](int c) {
        sums[c] = kStarts ? opacity.plain * splat(colour[c]) : hn::MulAdd(opacity.plain, splat(colour[c]), sums[c]);
        if (colour_slope) sums[c] = hn::MulAdd(opacity.times_x, splat((*colour_slope)[c]), sums[c]);
      });
      sums[3] = kStarts ? opacity.plain : sums[3] + opacity.plain;
    }
  };
  if (const auto* shell = std::get_if<Shell>(&part.shape)) {
    return add(shell->colour, nullptr, [&](const Step& step) { return Opacity{share_of(*shell, step)}; });
  }
  const OpticsPiece& piece = *std::get_if<OpticsPiece>(&part.shape);
  if (piece.logarithmic) {
    add(piece.colour, &piece.colour_slope,
        [&](const Step& step) { return share_of<Course::logarithmic>(piece, step); });
  } else {
    add(piece.colour, &piece.colour_slope, [&](const Step& step) { return share_of<Course::linear>(piece, step); });
  }
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
