#include "image/score/errors.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace dlvr {
namespace {

// All fitted to true errors: see journal/score.md.

// For each unit of optical depth: of the whole block, of the clump that a band lies in, and of the band itself.
constexpr float kDimmingByMean = 0.4f, kDimmingByClump = 0.4f, kDimmingByBand = 0.08f;
constexpr float kLeastRippleWeight = 0.6f, kRippleWeight = 1.2f;
constexpr float kDecorrelation = 1.35f;  // Distant bands err together less than a chain of neighbours would.

// Of a ray's length in a clump that no probe met, by level.
constexpr float kMissedClumpVariance1 = 1.6e-7f, kMissedClumpVariance2 = 5e-7f;
constexpr float kMissedClumpLength = 0.005f;

// Coarse voxels reach across a block's faces, to values that its own range may not hold.
constexpr float kSpill1 = 7e-5f, kSpill2 = 4e-4f, kSpill3 = 3e-3f;

constexpr float kMostGrowth = 30;
constexpr float kSaturatingError = 0.04f;  // Colours are bounded, so larger errors grow only as a square root.

// The bands of a block larger than this are wider, and more of the errors within one cancel.
constexpr float kGainByEdgePower = -0.18f, kFittedEdgeVoxels = 32;

// A band edge's mean deviation, as a share of its root mean square.
constexpr float kInwardDrift = 2.6f, kInwardDriftOffset = -0.12f, kUpwardDrift = 0.08f, kLossOfRare = 0.28f;
constexpr float kFaintestDrift = 2.5e-4f;

// What an error gains by adding up with those on the same rays, for each block edge of them that drifts one way.
constexpr float kCoherenceOfDrift = 0.7f, kCoherenceOfRest = 0.21f;
constexpr float kCoherenceAtLevel1 = 0.75f;
constexpr float kLeadingDrift = 0.045f;  // A block that drifts more has few equals on its rays.
constexpr float kLeastCoherence = -0.15f;

float dot(const ByBand& a, const ByBand& b) {
  using Lanes = std::array<Float4, kBands / 4>;
  const auto x = std::bit_cast<Lanes>(a), y = std::bit_cast<Lanes>(b);
  return sum_of(std::inner_product(x.begin(), x.end(), y.begin(), Float4{}));
}

// A Deviation as floats, with a band of nothing on top.
struct Unpacked {
  explicit Unpacked(const Deviation& deviation) {
    for (int band = 0; band < kBands; ++band) rms[band] = from_log_byte(deviation.rms[band]);
    for (int band = 0; band < kBands; ++band) correlation[band] = deviation.correlation[band] * (1.0f / 127);
    rms[kBands] = correlation[kBands] = 0;
  }
  std::array<float, kBands + 1> rms, correlation;
};

// The transfer function as errors feel it: dimmed by what else the rays that reach a band meet in the block.
struct Contrast {
  std::array<Float4, kBands> steps;  // In the light, at each band's lower edge.
  // Of the light within each band, taken to vary with its opacity: as `hiding` and `light` are for errors.
  std::array<Float4, kBands> ripple_hiding;
  ByBand ripple_light;
};

Contrast find_contrast(const BandOptics& optics, const Clumps& clumps) {
  const ByBand dimming = dimming_of(optics, clumps);
  Contrast contrast;
  Float4 below{};
  for (int band = 0; band < kBands; ++band) {
    const Float4 light = dimming[band] * optics.light[band], rippled = optics.ripple[band] * light;
    contrast.steps[band] = light - below;
    contrast.ripple_hiding[band] = rippled * light[3];
    contrast.ripple_light[band] = colour_sum(rippled * light);
    below = light;
  }
  return contrast;
}

// Returns one level's `hiding` and `light`.
std::pair<Float4, float> error_of(const Unpacked& deviation, const Contrast& contrast) {
  // Each band's deviation passes a share on to the band above, and the rest of it stays there.
  ByBand passed, stays, ripple_weight;
  for (int band = 0; band < kBands; ++band) {
    const float correlation = deviation.correlation[band + 1];
    passed[band] = std::max(1 - kDecorrelation * (1 - correlation), -1.0f);
    stays[band] = 1 - passed[band] * passed[band];
    // A layer thinner than a band errs as the band's whole length does, and more where its two edges err apart.
    const float low = deviation.rms[band], high = deviation.rms[band + 1], apart = 1 - std::max(correlation, 0.f);
    ripple_weight[band] =
        (kLeastRippleWeight + kRippleWeight * apart * apart) * (low * low + high * high - 2 * correlation * low * high);
  }
  stays.back() = 1;

  Float4 carried{}, squares{}, hiding{};
  for (int band = 0; band < kBands; ++band) {
    carried += deviation.rms[band] * contrast.steps[band];
    const Float4 staying = stays[band] * carried;
    squares += staying * carried;
    hiding += staying * carried[3] + ripple_weight[band] * contrast.ripple_hiding[band];
    carried *= passed[band];
  }
  return {hiding, colour_sum(squares) + dot(ripple_weight, contrast.ripple_light)};
}

// A summary keeps no mean deviations, but they follow from what averaging does. It draws values in towards their
// middle, it lifts the gaps between dense strands, and it wears away whatever is rare.
Float4 drift_of(const Unpacked& deviation, const BandOptics& optics, const Contrast& contrast) {
  ByBand rms_by_band, moments;
  for (int band = 0; band < kBands; ++band) {
    rms_by_band[band] = deviation.rms[band];
    moments[band] = deviation.rms[band] * band;
  }
  const float middle = dot(moments, optics.width) / (dot(rms_by_band, optics.width) + 1e-30f);

  ByBand means;
  for (int band = 0; band < kBands; ++band) {
    const float rms = deviation.rms[band];
    const float inward = std::clamp(middle - band, -1.0f, 1.0f) * (kInwardDrift * std::sqrt(rms) + kInwardDriftOffset);
    means[band] = rms * (inward + kUpwardDrift * deviation.correlation[band] -
                         kLossOfRare * rms / (rms + optics.share[band] + 1e-4f));
  }
  Float4 drift{};
  for (int band = 0; band < kBands; ++band) drift += means[band] * contrast.steps[band];
  return drift;
}

}  // namespace

ByBand dimming_of(const BandOptics& optics, const Clumps& clumps) {
  ByBand dimming;
  for (int band = 0; band < kBands; ++band) {
    dimming[band] = 1 / (1 + kDimmingByMean * clumps.mean_depth + kDimmingByClump * clumps.excess_depth[band] +
                         kDimmingByBand * optics.opacity[band]);
  }
  return dimming;
}

// Here and in error_of(), the correlation of two bands is taken to be the product of those between them.
Clumps find_clumps(const Summary& summary, const BandOptics& optics, float mean_depth) {
  const Unpacked unevenness(summary.unevenness);
  ByBand share_above;
  float sum = 1e-6f;
  for (int band = kBands - 1; band >= 0; --band) share_above[band] = sum += optics.share[band];

  Clumps clumps;
  clumps.mean_depth = mean_depth;
  float below = 0, carried = 0;
  for (int band = 0; band < kBands; ++band) {
    const float term = unevenness.rms[band] * (optics.opacity[band] - below);
    carried *= unevenness.correlation[band];
    clumps.variance += term * (term + 2 * carried);
    clumps.excess_depth[band] = carried += term;
    below = optics.opacity[band];
  }
  for (int band = 0; band < kBands; ++band) {
    clumps.excess_depth[band] = std::max(clumps.excess_depth[band] * unevenness.rms[band] / share_above[band], 0.0f);
  }
  return clumps;
}

Float4 LevelErrors::in_front_of(Float4 colour, Float4 heading) const {
  const auto error = [&](int n) { return light[n] + colour_sum(colour * (colour * hiding[n][3] - 2 * hiding[n])); };
  const Float4 alone = Float4{0, error(0), error(1), error(1) * growth_to_level_3} +
                       of_neighbours * Float4{0, kSpill1, kSpill2, kSpill3};

  const Float4 own = change_in_front_of(drift, colour);
  const float size = colour_length(own);
  const float coherence = (kCoherenceOfDrift * colour_sum(own * heading) * size / (alone[2] + 1e-20f) +
                           kCoherenceOfRest * colour_length(heading)) /
                          (1 + size / kLeadingDrift);
  const Float4 linear = alone * (1 + std::max(coherence, kLeastCoherence) * Float4{0, kCoherenceAtLevel1, 1, 1});
  return linear / square_roots(1 + larger(linear, Float4{}) / kSaturatingError);
}

Float4 LevelErrors::heading() const { return drift / (std::sqrt(sum_of(drift * drift)) + kFaintestDrift); }

ErrorModel::ErrorModel(int block_edge_voxels)
    : gain_(std::pow(std::max(block_edge_voxels / kFittedEdgeVoxels, 1.0f), kGainByEdgePower)) {}

LevelErrors ErrorModel::errors_of(const Summary& summary, const BandOptics& optics, const Clumps& clumps) const {
  const Contrast contrast = find_contrast(optics, clumps);
  const std::array deviations{Unpacked(summary.coarsening[0]), Unpacked(summary.coarsening[1])};
  // Probes can miss a small clump, so the block's densest value alone counts for a little.
  const float peak = std::ranges::max(optics.opacity);
  const float missed = peak * peak / (1 + kMissedClumpLength * peak);

  LevelErrors errors;
  for (size_t n = 0; n < deviations.size(); ++n) {
    const auto [hiding, light] = error_of(deviations[n], contrast);
    errors.hiding[n] = gain_ * hiding;
    errors.light[n] = gain_ * (light + missed * (n ? kMissedClumpVariance2 : kMissedClumpVariance1));
  }
  // An error that grew little from level 1 to level 2, as a thin shell's does, has little left to grow.
  const float growth = std::clamp(errors.hiding[1][3] / (errors.hiding[0][3] + 1e-20f), 1.0f, kMostGrowth);
  errors.growth_to_level_3 = std::sqrt(growth * std::sqrt(kGrowthUnit * from_log_byte(summary.growth_to_level_3)));
  errors.drift = drift_of(deviations[1], optics, contrast);
  return errors;
}

}  // namespace dlvr
