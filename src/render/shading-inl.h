// From a batch's samples to light. The transfer function is taken a piece at a time, over just the steps that reach
// that piece, so it needs no table and no look-up in a lane.
#if defined(DLVR_RENDER_SHADING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_SHADING_INL_H
#undef DLVR_RENDER_SHADING_INL_H
#else
#define DLVR_RENDER_SHADING_INL_H
#endif

#include "render/batch-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Of a piece's x, over values that run evenly through a range.
struct Moments {
  Floats mean, variance;
};

// `middle` is measured from the anchor. The series are fitted, to within 1e-4, up to kMaxPieceRatio.
template <bool kLogarithmic>
HWY_INLINE Moments moments(const OpticsPiece& piece, Floats middle, Floats width) {
  const Floats scale = splat(piece.scale);
  if constexpr (!kLogarithmic) {
    const Floats x_width = width * scale;
    return {middle * scale, x_width * x_width * splat(1.0f / 12)};
  }
  const Floats value = middle + scale, z = rough_quotient(middle, value + scale);
  const Floats spread = rough_quotient(width, value), q = spread * spread;
  const Floats sag = q * series(q, -0.04173065f, -0.0028507299f, -0.00064118592f);
  return {hn::MulAdd(z, series(z * z, 1.9997921f, 0.6803166f, 0.26415005f, 0.68005857f), sag),
          q * series(q, 0.083960174f, 0.0078397259f, 0.0029302505f)};
}

// The means of opacity, and of opacity times x.
struct Opacity {
  Floats plain, times_x;
};

HWY_INLINE Opacity opacity_of(const OpticsPiece& piece, const Moments& x) {
  const Floats slope = splat(piece.opacity_slope), plain = hn::MulAdd(slope, x.mean, splat(piece.opacity));
  return {plain, hn::MulAdd(plain, x.mean, slope * x.variance)};
}

// For steps whose values lie within the piece in every lane.
template <bool kLogarithmic>
HWY_INLINE void set_means(const OpticsPiece& piece, uint64_t steps, Batch& batch) {
  for_each_bit(steps, [&](int64_t step) {
    const Floats front = load(batch.values[step - 1]), width = load(batch.values[step]) - front;
    const Floats middle = hn::MulAdd(width, splat(0.5f), front - splat(piece.anchor));
    const Opacity opacity = opacity_of(piece, moments<kLogarithmic>(piece, middle, width));
    unrolled<3>([&](int c) {
      store(hn::MulAdd(opacity.times_x, splat(piece.colour_slope[c]), opacity.plain * splat(piece.colour[c])),
            batch.means[step][c]);
    });
    store(opacity.plain, batch.means[step][3]);
  });
}

// 1 if a step whose value does not change lies from `start` up to `end`, and otherwise 0.
HWY_INLINE Floats resting_share(Floats value, Floats start, Floats end) {
  return hn::IfThenElseZero(hn::And(value >= start, value < end), splat(1));
}

// Adds the share of each step's values that lies within the piece. A NaN at either end makes the share NaN.
template <bool kLogarithmic>
HWY_INLINE void add_means(const OpticsPiece& piece, uint64_t steps, Batch& batch) {
  const Floats start = splat(piece.start), end = splat(piece.end);
  for_each_bit(steps, [&](int64_t step) {
    const Floats front = load(batch.values[step - 1]), back = load(batch.values[step]);
    const Floats from = clamp(front, start, end), width = clamp(back, start, end) - from;
    Floats share = width / (back - front);
    if (const Mask resting = front == back; HWY_UNLIKELY(!hn::AllFalse(kFloats, resting))) {
      share = hn::IfThenElse(resting, resting_share(front, start, end), share);
    }
    const Floats middle = hn::MulAdd(width, splat(0.5f), from - splat(piece.anchor));
    const Opacity opacity = opacity_of(piece, moments<kLogarithmic>(piece, middle, width));
    const Floats plain = opacity.plain * share, times_x = opacity.times_x * share;
    auto& means = batch.means[step];
    unrolled<3>([&](int c) {
      const Floats sum = hn::MulAdd(plain, splat(piece.colour[c]), load(means[c]));
      store(hn::MulAdd(times_x, splat(piece.colour_slope[c]), sum), means[c]);
    });
    store(load(means[3]) + plain, means[3]);
  });
}

template <bool kLogarithmic>
DLVR_PASS void shade_piece(const OpticsPiece piece, uint64_t within, uint64_t partly, Batch& batch) {
  set_means<kLogarithmic>(piece, within, batch);
  add_means<kLogarithmic>(piece, partly, batch);
}

// The mean opacity from `from` over `width`.
HWY_INLINE Floats mean_over_flank(const Shell::Flank& flank, Floats from, Floats width) {
  const Floats middle = hn::MulAdd(width, splat(0.5f), from - splat(flank.foot));
  const Floats at_middle = series(middle, flank.terms[0], flank.terms[1], flank.terms[2], flank.terms[3]);
  return hn::MulAdd(width * width, series(middle, flank.terms[2] / 12, flank.terms[3] / 4), at_middle);
}

// As add_means, for both flanks at once.
DLVR_PASS void shade_shell(const Shell shell, uint64_t steps, Batch& batch) {
  const Floats start = splat(shell.rising.foot), peak = splat(shell.peak), end = splat(shell.falling.foot);
  for_each_bit(steps, [&](int64_t step) {
    const Floats front = load(batch.values[step - 1]), back = load(batch.values[step]);
    const Floats rise_from = clamp(front, start, peak), rise = clamp(back, start, peak) - rise_from;
    const Floats fall_from = clamp(front, peak, end), fall = clamp(back, peak, end) - fall_from;
    const Floats rising = mean_over_flank(shell.rising, rise_from, rise),
                 falling = mean_over_flank(shell.falling, fall_from, fall);
    Floats opacity = hn::MulAdd(rising, rise, falling * fall) / (back - front);
    if (const Mask resting = front == back; HWY_UNLIKELY(!hn::AllFalse(kFloats, resting))) {
      opacity = hn::IfThenElse(
          resting, hn::IfThenElse(front < peak, rising, falling) * resting_share(front, start, end), opacity);
    }
    auto& means = batch.means[step];
    unrolled<3>([&](int c) { store(hn::MulAdd(opacity, splat(shell.colour[c]), load(means[c])), means[c]); });
    store(load(means[3]) + opacity, means[3]);
  });
}

// The range of values of each step of a batch.
class StepRanges {
 public:
  HWY_INLINE StepRanges(const Stations& stations, Batch& batch) : steps_(stations.step_ends()) {
    for (int first = 0; first < std::popcount(stations.all); first += kLanes) {
      const auto lows = [&](int n) { return min_skipping_nan(load(batch.values[n]), splat(kInfinity)); };
      const auto highs = [&](int n) { return max_skipping_nan(load(batch.values[n]), splat(-kInfinity)); };
      store(reduce_each(lows, Least(), first), &batch.least[first]);
      store(reduce_each(highs, Greatest(), first), &batch.greatest[first]);
    }
    unrolled<kVectors>([&](int n) {
      lows_[n] = hn::Min(load(&batch.least[n * kLanes]), load(&batch.least[n * kLanes - 1]));
      highs_[n] = hn::Max(load(&batch.greatest[n * kLanes]), load(&batch.greatest[n * kLanes - 1]));
    });
  }

  HWY_INLINE uint64_t reaching(const ValueRange& range) const {
    return steps_ & stations_where([&](int n) {
             return hn::And(lows_[n / kLanes] <= splat(range.high), highs_[n / kLanes] >= splat(range.low));
           });
  }

  HWY_INLINE uint64_t within(const OpticsPiece& piece) const {
    return stations_where(
        [&](int n) { return hn::And(lows_[n / kLanes] >= splat(piece.start), highs_[n / kLanes] < splat(piece.end)); });
  }

 private:
  static constexpr int kVectors = Batch::kCapacity / kLanes;
  Floats lows_[kVectors], highs_[kVectors];
  uint64_t steps_;
};

// Fills in the means, and returns the steps that have any.
DLVR_PASS uint64_t shade_steps(const ReachableOptics& optics, const Stations& stations, Batch& batch, Work& work) {
  const StepRanges ranges(stations, batch);
  uint64_t shaded = 0;
  for (const OpticsPiece& piece : optics.pieces) {
    const uint64_t steps = ranges.reaching(piece.tinted);
    if (!steps) continue;
    const uint64_t within = steps & ranges.within(piece);
    (piece.logarithmic ? shade_piece<true> : shade_piece<false>)(piece, within, steps & ~within, batch);
    shaded |= steps;
    work.pieces += std::popcount(steps) * kLanes;
  }
  for (const Shell& shell : optics.shells) {
    const uint64_t steps = ranges.reaching(shell.tinted);
    if (!steps) continue;
    shade_shell(shell, steps, batch);
    shaded |= steps;
    work.pieces += std::popcount(steps) * kLanes;
  }
  return shaded;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
