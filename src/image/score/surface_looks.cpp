#include "image/score/surface_looks.h"

namespace dlvr {
namespace {

// A surface is straddled by the cells in a layer that is this many voxels thick, and a ray meets half of its area.
constexpr float kStraddledVoxelsPerHit = 2 * 1.5f * kVoxelsPerCell;

// Probes can miss a speck.
constexpr float kLeastStraddling = 0.003f;

// A sheet hides more than the same area in scattered flakes, and a solid hides all.
constexpr float kDepthPerHit = 5, kDepthOfSolid = 8;

// Hits come in pairs, and the more there are, the more share a ray.
constexpr float kCoverPerHit = 0.75f;

// A surface that coarsening moves by this many voxels has turned so far that its shading has half the greatest error.
constexpr float kTellingShift = 2, kGreatestError = 8, kLeastShift = 0.02f;

// Of the colours on a face, at levels 1 and 2.
constexpr std::array kErrorOfFace{1e-4f, 5e-4f};

constexpr float kGrowthToLevel3 = 2.5f;

}  // namespace

std::pair<Cloud, Look> look_of_surfaces(const Summary& summary, const Surfaces& surfaces, int block_edge) {
  Cloud cloud{.colour = {0.5f, 0.5f, 0.5f, 1}};
  Look look{{.of_volume = 0, .of_cells = {}}, {.growth_to_level_3 = kGrowthToLevel3}};
  for (const Surface& surface : surfaces.list) {
    const Split split = split_at(summary, surface.value);
    const auto opacity = static_cast<float>(surface.opacity);
    if (surface.fill != Solid::none) {
      const float below = std::min(split.share_below, 1.0f), filled = surface.fill == Solid::below ? below : 1 - below;
      cloud.depth += opacity == 1 ? kDepthOfSolid * filled : 0;
      cloud.covered += filled * filled;
      for (int n = 0; n < 2; ++n) look.errors.light[n] += kErrorOfFace[n] * filled * opacity * opacity;
    }
    if (surface.value <= summary.min || surface.value > summary.max) continue;
    const Float4 straddling = larger(split.straddling, Float4{} + kLeastStraddling);
    const float hits = straddling[0] * block_edge / kStraddledVoxelsPerHit;
    look.fullness.hits += hits;
    for (Level level = 0; level < kLevels; ++level)
      look.fullness.of_cells[level] = std::min(look.fullness.of_cells[level] + straddling[level], 1.0f);
    cloud.depth += kDepthPerHit * hits * opacity;
    cloud.covered += kCoverPerHit * hits / (1 + hits);
    const int edge = std::clamp<int>(std::lround(band_position(summary, surface.value)), 1, kBands - 1);
    for (int n = 0; n < 2; ++n) {
      // A probe's length inside the surface changes by the sum of the shifts at its hits.
      const float shift = from_log_byte(summary.coarsening[n].rms[edge]) * block_edge / std::sqrt(hits) + kLeastShift;
      const float turn = shift * shift / (kTellingShift * kTellingShift);
      look.errors.light[n] += kGreatestError * hits / (1 + hits * opacity) * opacity * opacity * turn / (1 + turn);
    }
  }
  cloud.depth_of_square = cloud.depth;
  cloud.covered = std::min(cloud.covered, 1.0f);
  return {cloud, look};
}

}  // namespace dlvr
