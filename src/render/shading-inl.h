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

// A polynomial, constant term first.
template <class... Rest>
HWY_INLINE Floats series(Floats x, float first, Rest... rest) {
  if constexpr (sizeof...(rest) == 0) {
    return splat(first);
  } else {
    return hn::MulAdd(series(x, rest...), x, splat(first));
  }
}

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
  for_each_bit(steps, [&](int step) {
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

// Adds the share of each step's values that lies within the piece. A NaN at either end makes the share NaN.
template <bool kLogarithmic>
HWY_INLINE void add_means(const OpticsPiece& piece, uint64_t steps, Batch& batch) {
  const Floats start = splat(piece.start), end = splat(piece.end);
  for_each_bit(steps, [&](int step) {
    const Floats front = load(batch.values[step - 1]), back = load(batch.values[step]);
    const Floats from = clamp(front, start, end), width = clamp(back, start, end) - from;
    const Floats resting_share = hn::IfThenElseZero(hn::And(front >= start, front < end), splat(1));
    const Floats share = hn::IfThenElse(front == back, resting_share, width / (back - front));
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
HWY_NOINLINE HWY_FLATTEN void shade_piece(const OpticsPiece piece, uint64_t within, uint64_t partly, Batch& batch) {
  set_means<kLogarithmic>(piece, within, batch);
  add_means<kLogarithmic>(piece, partly, batch);
}

// Finds each station's range of values.
HWY_INLINE void measure_stations(Batch& batch) {
  for (int first = 0; first < batch.count; first += 16) {
    const auto lows = [&](int n) { return min_skipping_nan(load(batch.values[first + n]), splat(kInfinity)); };
    const auto highs = [&](int n) { return max_skipping_nan(load(batch.values[first + n]), splat(-kInfinity)); };
    reduce_each<16>(lows, Least(), batch.least.at + first);
    reduce_each<16>(highs, Greatest(), batch.greatest.at + first);
  }
}

// Fills in the means, and returns the steps that have any.
HWY_INLINE uint64_t shade_steps(std::span<const OpticsPiece> pieces, Batch& batch, Work& work) {
  measure_stations(batch);
  const uint64_t steps = batch.all() & ~uint64_t{1} & stations_where([&](int n) {
                           const auto same_crossing = load(batch.crossing.at + n) == load(batch.crossing.at + n - 1);
                           return hn::And(hn::RebindMask(kFloats, same_crossing),
                                          load(batch.time.at + n) == load(batch.time.at + n - 1) + splat(1));
                         });
  Floats lows[Batch::kCapacity / kLanes], highs[Batch::kCapacity / kLanes];
  unrolled<Batch::kCapacity / kLanes>([&](int n) {
    lows[n] = hn::Min(load(batch.least.at + n * kLanes), load(batch.least.at + n * kLanes - 1));
    highs[n] = hn::Max(load(batch.greatest.at + n * kLanes), load(batch.greatest.at + n * kLanes - 1));
  });
  uint64_t shaded = 0;
  for (const OpticsPiece& piece : pieces) {
    const uint64_t reached =
        steps & stations_where([&](int n) {
          return hn::And(lows[n / kLanes] <= splat(piece.tinted.high), highs[n / kLanes] >= splat(piece.tinted.low));
        });
    if (!reached) continue;
    const uint64_t within =
        reached & stations_where([&](int n) {
          return hn::And(lows[n / kLanes] >= splat(piece.start), highs[n / kLanes] < splat(piece.end));
        });
    (piece.logarithmic ? shade_piece<true> : shade_piece<false>)(piece, within, reached & ~within, batch);
    shaded |= reached;
    work.pieces += std::popcount(reached) * kLanes;
  }
  return shaded;
}

// Blends the steps into their pixels, and clears their means. `depth_per_step` is that of an opacity of 1.
HWY_NOINLINE HWY_FLATTEN void blend_steps(uint64_t steps, float depth_per_step, Batch& batch) {
  for_each_bit(steps, [&](int step) {
    auto& means = batch.means[step];
    const Pixels pixels = batch.crossings[batch.crossing.at[step]].pixels;
    const Floats one = splat(1), opacity = load(means[3]), alpha = load(pixels.alpha());
    const Floats length = load(batch.sample_times[step]) - load(batch.sample_times[step - 1]);
    const Mask tinted = opacity > splat(1e-30f);
    const Floats depth = hn::Min(opacity * (length * splat(depth_per_step)), splat(20));
    // exp(depth) - 1, fitted so that 1 - exp(-depth) is within 0.022% at any depth.
    const Floats growth = depth * series(depth, 1, 0.50499914f, 0.1371756f, 0.090152398f, -0.021177039f, 0.0077998013f);
    const Floats added = (one - alpha) * rough_quotient(growth, growth + one), weight = rough_quotient(added, opacity);
    store(hn::IfThenElse(tinted, alpha + added, alpha), pixels.alpha());
    unrolled<3>([&](int c) {
      const Floats colour = load(pixels.colour(c));
      store(hn::IfThenElse(tinted, hn::MulAdd(weight, load(means[c]), colour), colour), pixels.colour(c));
    });
    unrolled<4>([&](int c) { store(hn::Zero(kFloats), means[c]); });
  });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
