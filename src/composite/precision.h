// How finely partial images are quantised, and why that is enough.
//
// A layer of alpha a and plain colour c, behind transmittance T and in front of the colour B, passes on to the pixel
// the error T * (da * (c - B) + a * dc). The codec quantises sqrt(a) and c * sqrt(a), so both terms grow as sqrt(a),
// and their variances as T^2 * a. Along any ray T^2 * a sums to at most 1, and to 1/2 over faint layers, however many
// there are. The dither makes the layers' errors independent and unbiased even where the layers are identical.
//
// In 8-bit levels, a layer's steps are 0.66 sqrt(a) for alpha and 0.45 sqrt(a) for colour, and the codec's share of
// the margin is 0.65. One or two layers cannot reach it. With more, the bound is one of chance: in the worst stacks
// that a search finds, the standard deviation is 0.16, and a channel passes 0.65 twice in a million times.
#pragma once

#include <algorithm>
#include <array>
#include <cmath>

#include "composite/packed_stripe.h"

namespace dlvr {

// Above this root of alpha its steps are half as long. Otherwise one opaque layer would use most of the margin.
constexpr float kRootKnee = 0.6F;

// Each grade of precision makes steps 2^(1/4) times shorter.
inline int precision_for(int layers) {
  // Alpha under one step is lost rather than dithered, and that does add up, by the square of the step.
  constexpr double kLayersAtUsualPrecision = 200;
  // Any finer, and residuals would outgrow their code. It loses under 0.3 of a level in 20,000 layers.
  constexpr double kFinest = 9;
  if (layers <= 1) return 0;
  const double finer = std::ceil(2 * std::log2(layers / kLayersAtUsualPrecision));
  return static_cast<int>(std::clamp(2 + finer, 2.0, kFinest));
}

struct Steps {
  explicit Steps(const StripeHeader& header) {
    constexpr std::array<float, 4> kQuarterOctaves{1, 1.1892071F, 1.4142135F, 1.6817929F};
    constexpr std::array<unsigned, 4> kDitherMultipliers{149, 189, 227, 1};
    const float fineness = kQuarterOctaves[header.precision % 4] * static_cast<float>(1 << header.precision / 4);
    per_root = 545 * fineness;
    per_tint = 400 * fineness;
    root = 1 / per_root;
    tint = 1 / per_tint;
    for (int c = 0; c < 4; ++c) {
      dither[c] = (static_cast<float>(header.dither * kDitherMultipliers[c] % kDithers) + 0.5F) / kDithers - 0.5F;
    }
  }

  float root, tint;  // The length of a step.
  float per_root, per_tint;
  std::array<float, 4> dither{};  // Under half a step, for each channel. Added before rounding, and taken off after.
};

}  // namespace dlvr
