#include "score/looks.h"

#include <algorithm>
#include <tuple>

namespace dlvr {
namespace {

// Fitted to true errors: see journal/score.md.
constexpr float kDimmingByMean = 0.3f, kDimmingByClump = 0.5f;  // For each unit of optical depth.
constexpr float kLeastRippleWeight = 0.2f, kRippleWeight = 1.2f;
constexpr float kMissedClumpVariance = 1e-7f;  // Of a ray's length in a clump that no probe met.
constexpr float kMissedClumpLength = 0.03f;
constexpr float kCoverGain = 1.35f;
constexpr float kPatchMarginBands = 1.5f;  // A patch holds little of the values at the ends of its range.
constexpr float kClumpingInPatch = 0.35f;
constexpr float kLeastErrorWeight = 0.1f;
constexpr float kLeastPatchyDepth = 0.03f;  // Fainter or smoother blocks hide others as an even cloud would.

using ByBand = std::array<float, kBands>;

// A Deviation as floats, with a band of nothing on top.
struct Unpacked {
  explicit Unpacked(const Deviation& deviation) {
    for (int band = 0; band < kBands; ++band) rms[band] = from_log_byte(deviation.rms[band]);
    for (int band = 0; band < kBands; ++band) correlation[band] = deviation.correlation[band] * (1.0f / 127);
  }
  std::array<float, kBands + 1> rms{}, correlation{};
};

// How optical depth varies from ray to ray.
struct Clumps {
  float variance = 0;
  ByBand excess_depth;  // Over the mean, of the rays that reach each band.
};

// Here and below, the correlation of two bands is taken to be the product of those between them.
Clumps find_clumps(const Summary& summary, const BandOptics& optics) {
  const Unpacked unevenness(summary.unevenness);
  ByBand share_above;
  float sum = 1e-6f;
  for (int band = kBands - 1; band >= 0; --band) share_above[band] = sum += from_log_byte(summary.share[band]);

  Clumps clumps;
  float below = 0, carried = 0;
  for (int band = 0; band < kBands; ++band) {
    const float term = unevenness.rms[band] * (optics.light[band][3] - below);
    carried *= unevenness.correlation[band];
    clumps.variance += term * (term + 2 * carried);
    carried += term;
    clumps.excess_depth[band] = std::max(carried * unevenness.rms[band] / share_above[band], 0.0f);
    below = optics.light[band][3];
  }
  return clumps;
}

// The transfer function as errors feel it: dimmed by what else the rays that reach a band meet in the block.
struct Contrast {
  std::array<Float4, kBands> steps;    // In the light, at each band's lower edge.
  std::array<Float4, kBands> ripples;  // The colour, and 1, times the opacity's standard deviation within the band.
};

Contrast find_contrast(const BandOptics& optics, const Clumps& clumps, float mean_depth) {
  Contrast contrast;
  Float4 below{};
  for (int band = 0; band < kBands; ++band) {
    const Float4 light = optics.light[band];
    const float dimming = 1 / (1 + kDimmingByMean * mean_depth + kDimmingByClump * clumps.excess_depth[band]);
    contrast.steps[band] = dimming * (light - below);
    contrast.ripples[band] = dimming * optics.ripple[band] * light;
    below = light;
  }
  return contrast;
}

// Returns one level's `hiding` and `light` (see LevelErrors).
std::pair<Float4, float> error_of(const Deviation& packed, const Contrast& contrast) {
  const Unpacked deviation(packed);
  // A layer thinner than a band errs as the band's whole length does, and more where its two edges err apart.
  ByBand ripple_weight;
  for (int band = 0; band < kBands; ++band) {
    const float low = deviation.rms[band], high = deviation.rms[band + 1];
    const float correlation = deviation.correlation[band + 1];
    const float apart = 1 - std::max(correlation, 0.f);
    ripple_weight[band] =
        (kLeastRippleWeight + kRippleWeight * apart * apart) * (low * low + high * high - 2 * correlation * low * high);
  }

  Float4 carried{}, squares{}, hiding{};
  for (int band = 0; band < kBands; ++band) {
    const Float4 term = deviation.rms[band] * contrast.steps[band];
    const Float4 ripple = contrast.ripples[band], weighted_ripple = ripple_weight[band] * ripple;
    const Float4 before = carried * deviation.correlation[band];
    carried = before + term;
    squares += term * (before + carried) + weighted_ripple * ripple;
    hiding += term * carried[3] + before * term[3] + weighted_ripple * ripple[3];
  }
  return {hiding, squares[0] + squares[1] + squares[2]};
}

// Shares each band's volume out among the kinds of patch whose range holds it, or nearly does.
Patchiness find_patchiness(const Summary& summary, const BandOptics& optics, float mean_depth) {
  const PatchMap& map = summary.patches;
  std::array<int, kPatchKinds> counts{};
  for (int patch = 0; patch < kPatches; ++patch) ++counts[map.kind(patch)];
  Float4 shares{}, lows{}, highs{};
  for (int kind = 0; kind < kPatchKinds; ++kind) {
    shares[kind] = static_cast<float>(counts[kind]) / kPatches;
    lows[kind] = map.lows[kind] / PatchMap::kStepsPerBand;
    highs[kind] = map.highs[kind] / PatchMap::kStepsPerBand;
  }
  Float4 depths{};
  for (int band = 0; band < kBands; ++band) {
    const Float4 outside = larger(larger(band + 0.5f - highs, lows - (band + 0.5f)) + kPatchMarginBands, Float4{});
    Float4 weights = 1 / (1 + 2 * outside * outside);
    weights *= weights;
    const Float4 volumes = weights * shares;
    depths += weights * (from_log_byte(summary.share[band]) * optics.light[band][3] /
                         (volumes[0] + volumes[1] + volumes[2] + volumes[3]));
  }
  return {2 * depths / (1 + kClumpingInPatch * depths), depths / mean_depth + kLeastErrorWeight, map};
}

std::pair<Cloud, Look> look_of(const Summary& summary, const Palette& palette) {
  const BandOptics optics = palette.over_bands(summary);
  Float4 light{};
  for (int band = 0; band < kBands; ++band) light += from_log_byte(summary.share[band]) * optics.light[band];
  const float mean = std::max(light[3], 1e-12f);

  // Rays' optical depths are taken to follow a gamma distribution, of this scale.
  const Clumps clumps = find_clumps(summary, optics);
  const float scale = std::max(clumps.variance / mean, 1e-6f);
  Cloud cloud{.colour = clamp_to_unit(light / mean)};
  Look look{.fullness = fullness_of(summary, palette)};
  cloud.depth = mean * std::log1p(scale) / scale;
  cloud.depth_of_square = mean * std::log1p(2 * scale) / scale;
  cloud.covered = std::min(1.0f, kCoverGain * mean / (mean + scale));

  cloud.is_patchy = mean > kLeastPatchyDepth && scale > kLeastPatchyDepth;
  if (cloud.is_patchy) look.patchiness = find_patchiness(summary, optics, mean);

  const Contrast contrast = find_contrast(optics, clumps, mean);
  // Probes can miss a small clump, so the block's densest value alone counts for a little.
  const float peak = std::ranges::max(optics.light, {}, [](Float4 band) { return band[3]; })[3];
  const float missed = kMissedClumpVariance * peak * peak / (1 + kMissedClumpLength * peak);
  for (size_t n = 0; n < summary.coarsening.size(); ++n) {
    std::tie(look.errors.hiding[n], look.errors.light[n]) = error_of(summary.coarsening[n], contrast);
    look.errors.light[n] += missed;
  }
  look.errors.growth_to_level_3 = kGrowthUnit * from_log_byte(summary.growth_to_level_3);
  return {cloud, look};
}

}  // namespace

std::array<float, kLevels> LevelErrors::in_front_of(Float4 colour) const {
  const auto error = [&](int n) {
    const Float4 change = colour * (colour * hiding[n][3] - 2 * hiding[n]);
    return light[n] + change[0] + change[1] + change[2];
  };
  return {0, error(0), error(1), error(1) * growth_to_level_3};
}

Looks::Looks(std::span<const Summary> summaries, const Palette& palette) {
  int32_t count = 0;
  for (const Summary& summary : summaries) {
    index_of_block.push_back(summary.has_data() && !palette.is_clear(summary.min, summary.max) ? count++ : kClear);
  }
  clouds.reserve(count);
  shown.reserve(count);
  for (size_t block = 0; block < summaries.size(); ++block) {
    if (index_of_block[block] == kClear) continue;
    std::tie(clouds.emplace_back(), shown.emplace_back()) = look_of(summaries[block], palette);
  }
}

}  // namespace dlvr
