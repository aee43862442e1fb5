// A pixel may be one 8-bit level from the reference. These are the parts of that level that each saving may spend on
// a ray. journal/error-budget.md derives their bounds.
#pragma once

namespace dlvr {

constexpr double kCasterMargin = 0.38;
// For layers that are skipped behind opaque ones, and for the gateway's own rounding.
constexpr double kBlendingMargin = 0.03;

// The magnitudes of the weights that enlarge fewer rays sum to at most this.
constexpr double kGainOfEnlarging = 1.5625;

// Packing has the rest, for all of a ray's partial images together.
constexpr double packing_margin(bool has_fewer_rays) {
  return (has_fewer_rays ? 1 / kGainOfEnlarging : 1) - kCasterMargin - kBlendingMargin;
}

}  // namespace dlvr
