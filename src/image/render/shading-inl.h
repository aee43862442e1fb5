// A step's mean optics over one part of the transfer function, in closed form. It needs no table and no look-up in a
// lane.
#if defined(DLVR_RENDER_SHADING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_SHADING_INL_H
#undef DLVR_RENDER_SHADING_INL_H
#else
#define DLVR_RENDER_SHADING_INL_H
#endif

#include "image/render/batch-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// How x follows the value over a step.
struct Linear {};
struct Logarithmic {};

template <class Use>
inline void follow_course(const OpticsPiece& piece, Use use) {
  piece.logarithmic ? use(Logarithmic()) : use(Linear());
}

// The means of opacity, and of opacity times x.
struct Opacity {
  Floats plain, times_x;
};

// Values that run evenly over part of a piece. If x is linear, these are its middle and its width. If logarithmic,
// they are tanh(x / 2) at the middle value, and the width as a share of that value.
struct Stretch {
  Floats middle, width;
};

// The piece must cover all the values.
inline Stretch stretch_of(Linear /*course*/, const OpticsPiece& piece, Floats from, Floats width) {
  return {hn::MulAdd(width, splat(0.5f), from - splat(piece.anchor)) * splat(piece.scale), width * splat(piece.scale)};
}

inline Stretch stretch_of(Logarithmic /*course*/, const OpticsPiece& piece, Floats from, Floats width) {
  const Floats middle = hn::MulAdd(width, splat(0.5f), from - splat(piece.anchor)), value = middle + splat(piece.scale);
  return {rough_quotient(middle, value + splat(piece.scale)), rough_quotient(width, value)};
}

inline Opacity opacity_over(Linear /*course*/, const OpticsPiece& piece, const Stretch& stretch) {
  const Floats plain = hn::MulAdd(splat(piece.opacity_slope), stretch.middle, splat(piece.opacity));
  return {plain, hn::MulAdd(stretch.width * stretch.width, splat(piece.opacity_slope / 12), plain * stretch.middle)};
}

// The series are fitted up to kMaxPieceRatio: the mean to within 1e-4, and the variance to 3e-4. Those in the width
// start exactly, since the steep colours of a narrow piece would magnify any error there.
inline Opacity opacity_over(Logarithmic /*course*/, const OpticsPiece& piece, const Stretch& stretch) {
  const float slope = piece.opacity_slope;
  const Floats z = stretch.middle, q = stretch.width * stretch.width;
  // From x at the middle value to the mean of x. The variance of x follows from that.
  const Floats sag = q * series(q, -1 / 24.f, -0.0029379193f, -0.00061255625f);
  const Floats mean = hn::MulAdd(z, series(z * z, 1.9997921f, 0.6803166f, 0.26415005f, 0.68005857f), sag);
  const Floats plain = hn::MulAdd(splat(slope), mean, splat(piece.opacity));
  return {plain, hn::MulAdd(plain, mean, sag * series(sag, -2 * slope, 2.2228058f * slope))};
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

// The part of a step's values that lies within a piece.
struct Overlap {
  Stretch stretch;
  Floats share;  // NaN if either end of the step is.
};

template <class Course>
inline Overlap overlap_of(Course course, const OpticsPiece& piece, const Step& step) {
  const Floats start = splat(piece.start), end = splat(piece.end);
  const Floats from = clamp(step.front, start, end), width = clamp(step.back, start, end) - from;
  Floats share = width / (step.back - step.front);
  if (const Mask resting = step.resting(); HWY_UNLIKELY(!hn::AllFalse(kFloats, resting))) {
    share = hn::IfThenElse(resting, resting_share(step.front, start, end), share);
  }
  return {stretch_of(course, piece, from, width), share};
}

template <class Course>
inline Opacity share_of(Course course, const OpticsPiece& piece, const Overlap& overlap) {
  const Opacity opacity = opacity_over(course, piece, overlap.stretch);
  return {opacity.plain * overlap.share, opacity.times_x * overlap.share};
}

// The mean opacity from `from` over `width`.
inline Floats mean_over_flank(const Shell::Flank& flank, Floats from, Floats width) {
  const Floats middle = hn::MulAdd(width, splat(0.5f), from - splat(flank.foot));
  const Floats at_middle = series(middle, flank.terms[0], flank.terms[1], flank.terms[2], flank.terms[3]);
  return hn::MulAdd(width * width, series(middle, flank.terms[2] / 12, flank.terms[3] / 4), at_middle);
}

// Both flanks at once. A NaN at either end of the step makes it NaN.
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
    for (int packet = 0; packet < kPackets; ++packet) {
      const Opacity opacity = shade(packet);
      Means& sums = means[packet];
      unrolled<3>([&](int c) {
        sums[c] = kStarts ? opacity.plain * splat(colour[c]) : hn::MulAdd(opacity.plain, splat(colour[c]), sums[c]);
        if (colour_slope) sums[c] = hn::MulAdd(opacity.times_x, splat((*colour_slope)[c]), sums[c]);
      });
      sums[3] = kStarts ? opacity.plain : sums[3] + opacity.plain;
    }
  };
  if (const auto* shell = std::get_if<Shell>(&part.shape)) {
    return add(shell->colour, nullptr, [&](int n) { return Opacity{share_of(*shell, step_of(n))}; });
  }
  const OpticsPiece& piece = *std::get_if<OpticsPiece>(&part.shape);
  // The divisions get a loop of their own, or each packet would be one long chain.
  follow_course(piece, [&](auto course) {
    Overlap overlaps[kPackets];
    for (int n = 0; n < kPackets; ++n) overlaps[n] = overlap_of(course, piece, step_of(n));
    add(piece.colour, &piece.colour_slope, [&](int n) { return share_of(course, piece, overlaps[n]); });
  });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
