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
  const IndexBox grid = geometry.grid();
  std::vector<Palette> palettes;
  for (int tier = 0; tier <= tree.finest_tier(); ++tier)
    palettes.emplace_back(transfer_, block_length(tree.geometry(tier)));
  for (BlockId id = 0; id < summaries.size(); ++id) {
    if (summaries[id].has_data() && !palettes[0].is_clear(summaries[id].min, summaries[id].max)) ids.push_back(id);
  }
  ids.shrink_to_fit();
  roots.assign(grid.count(), kClear);
  clouds.reserve(ids.size());
  shown.reserve(ids.size());
  const ErrorModel model(geometry.block);
  for (const BlockId id : ids) {
    throw_if_stopped(stop);
    const TreeBox leaf = tree.leaf(id);
    graft(grid, leaf, static_cast<Node>(shown.size()));
    if (surfaces_) {
      std::tie(clouds.emplace_back(), shown.emplace_back()) =
          look_of_surfaces(summaries[id], *surfaces_, geometry.block);
    } else {
      add(summaries[id], palettes[leaf.tier], model);
    }
  }
  for (size_t n = 0; n < ids.size(); ++n) meet_neighbours(grid, tree.leaf(ids[n]), shown[n]);
  patchy.shrink_to_fit();
  branches.shrink_to_fit();
}

size_t Looks::bytes() const {
  const auto of = [](const auto& items) { return std::span(items).size_bytes(); };
  return of(roots) + of(branches) + of(ids) + of(clouds) + of(shown) + of(patchy);
}

void Looks::graft(const IndexBox& grid, const TreeBox& leaf, Node node) {
  // No branch may move while `link` points into one.
  if (branches.capacity() < branches.size() + leaf.tier) branches.reserve(2 * branches.size() + leaf.tier);
  Node* link = &roots[grid.offset(leaf.ancestor(0).at)];
  for (int tier = 0; tier < leaf.tier; ++tier) {
    if (*link == kClear) {
      *link = kClear - 1 - static_cast<Node>(branches.size());
      branches.push_back({TreeBox::block(leaf.ancestor(tier).at, tier)});
      branches.back().children.fill(kClear);
    }
    link = &branches[kClear - 1 - *link].children[leaf.ancestor(tier + 1).octant_number()];
  }
  *link = node;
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

// Those of its own tier across its low faces, and the coarser ones across any face. So each pair meets once.
void Looks::meet_neighbours(const IndexBox& grid, const TreeBox& leaf, Look& look) {
  const auto meet = [&](int axis, int way) {
    TreeBox other = leaf;
    other.at[axis] += way;
    if (other.at[axis] < 0 || other.at[axis] >> leaf.tier >= grid.high[axis]) return;
    Node node = roots[grid.offset(other.ancestor(0).at)];
    int tier = 0;
    while (tier < leaf.tier && is_branch(node)) node = branch(node).children[other.ancestor(++tier).octant_number()];
    if (node <= kClear || (tier == leaf.tier && way > 0)) return;
    look.errors.of_neighbours += shown[node].errors.light[1];
    shown[node].errors.of_neighbours += look.errors.light[1];
  };
  for (int axis = 0; axis < 3; ++axis) {
    meet(axis, -1);
    if (leaf.tier > 0 && leaf.at[axis] % 2) meet(axis, 1);
  }
}

}  // namespace dlvr
