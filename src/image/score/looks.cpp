#include "image/score/looks.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include "image/score/stopping.h"
#include "image/score/surface_looks.h"

namespace dlvr {
namespace {

// Fitted to true errors: see journal/score.md.
constexpr float kCoverGain = 1.25f;
constexpr float kPatchMarginBands = 0.55f;  // A patch holds little of the values at the ends of its range.
constexpr float kPatchSharpness = 6;
constexpr float kPatchDepthGain = 3.4f;
constexpr float kClumpingByDepth = 0.48f, kClumpingBySpread = 0.25f;
constexpr float kErrorSaturation = 0.85f, kLeastErrorWeight = 0.05f;
constexpr float kLeastPatchyDepth = 0.03f;  // Fainter or smoother blocks hide others as an even cloud would.

// Shares each band's volume out among the kinds of patch whose range holds it, or nearly does.
Patchiness find_patchiness(const Summary& summary, const BandOptics& optics) {
  const PatchMap& map = summary.patches;
  const std::array<int, kPatchKinds> counts = map.counts();
  Float4 shares{}, lows{}, highs{};
  for (int kind = 0; kind < kPatchKinds; ++kind) {
    shares[kind] = static_cast<float>(counts[kind]) / kPatches;
    lows[kind] = map.lows[kind] / PatchMap::kStepsPerBand;
    highs[kind] = map.highs[kind] / PatchMap::kStepsPerBand;
  }
  Float4 depths{}, squares{};
  for (int band = 0; band < kBands; ++band) {
    const Float4 outside = larger(larger(band + 0.5f - highs, lows - (band + 0.5f)) + kPatchMarginBands, Float4{});
    Float4 weights = 1 / (1 + kPatchSharpness * outside * outside);
    weights *= weights;
    const float opacity = optics.opacity[band];
    const Float4 part = weights * (optics.share[band] * opacity / sum_of(weights * shares));
    depths += part;
    squares += part * opacity;
  }
  // A patch that is solid hides more than one with the same opacity in a few dense strands.
  const Float4 spread = larger(squares / (depths + 1e-20f) - depths, Float4{});
  // Errors lie where there is opacity and the values vary.
  const Float4 errors = depths / (1 + kErrorSaturation * depths) * (larger(highs - lows, Float4{}) + 0.5f) + 1e-20f;
  return {kPatchDepthGain * depths / (1 + kClumpingByDepth * depths + kClumpingBySpread * spread),
          (1 - kLeastErrorWeight) * errors / sum_of(errors * shares) + kLeastErrorWeight, map};
}

}  // namespace

Looks::Looks(const BlockTree& tree, std::span<const Summary> summaries, const View& view, const std::stop_token& stop)
    : sensitivities(view.transfer), transfer_(view.transfer), surfaces_(view.surfaces) {
  const Geometry& geometry = tree.geometry();
  const Palette palette(transfer_, block_length(geometry));
  int32_t count = 0;
  index_of_block.reserve(summaries.size());
  for (const Summary& summary : summaries) {
    index_of_block.push_back(summary.has_data() && !palette.is_clear(summary.min, summary.max) ? count++ : kClear);
  }
  clouds.reserve(count);
  shown.reserve(count);
  const ErrorModel model(geometry.block);
  for (size_t block = 0; block < summaries.size(); ++block) {
    if (index_of_block[block] == kClear) continue;
    throw_if_stopped(stop);
    if (surfaces_) {
      std::tie(clouds.emplace_back(), shown.emplace_back()) =
          look_of_surfaces(summaries[block], *surfaces_, geometry.block);
    } else {
      add(summaries[block], palette, model);
    }
  }
  patchy.shrink_to_fit();
  meet_neighbours(tree);
}

size_t Looks::bytes() const {
  const auto of = [](const auto& items) { return std::span(items).size_bytes(); };
  return of(index_of_block) + of(clouds) + of(shown) + of(patchy);
}

void Looks::add(const Summary& summary, const Palette& palette, const ErrorModel& model) {
  const BandOptics optics = palette.over_bands(summary);
  Float4 light{};
  for (int band = 0; band < kBands; ++band) light += optics.share[band] * optics.light[band];
  const float mean = std::max(light[3], 1e-12f);
  const Clumps clumps = find_clumps(summary, optics, mean);
  const Look& look = shown.emplace_back(fullness_of(summary, palette, optics), model.errors_of(summary, optics, clumps),
                                        sensitivities.over(summary.min, summary.max));

  // Rays' optical depths are taken to follow a gamma distribution, of this scale.
  const float scale = std::max(clumps.variance / mean, 1e-6f);
  const float thinning = static_cast<float>(std::log(1.0 + scale)) / scale;
  Cloud& cloud = clouds.emplace_back(clamp_to_unit(light / mean), look.errors.heading());
  cloud.depth = mean * thinning;
  cloud.depth_of_square = 2 * mean * thinning / (2 - thinning);  // Close to the thinning at twice the scale.
  cloud.covered = std::min(1.0f, kCoverGain * mean / (mean + scale));
  if (mean > kLeastPatchyDepth && scale > kLeastPatchyDepth) {
    cloud.patchiness = static_cast<int32_t>(patchy.size());
    patchy.push_back(find_patchiness(summary, optics));
  }
}

void Looks::meet_neighbours(const BlockTree& tree) {
  tree.for_each_leaf([&](BlockId id, const TreeBox& leaf) {
    const int32_t one = index_of_block[id];
    if (one == kClear) return;
    tree.for_each_neighbour_below(leaf, [&](BlockId below) {
      const int32_t other = index_of_block[below];
      if (other == kClear) return;
      shown[one].errors.of_neighbours += shown[other].errors.light[1];
      shown[other].errors.of_neighbours += shown[one].errors.light[1];
    });
  });
}

}  // namespace dlvr
