#include "tools/bench/zooms.h"

#include <algorithm>
#include <cmath>

#include "tools/bench/traffic.h"

namespace dlvr {
namespace {

constexpr size_t kLeavesSampled = 8;  // Of each tier.

Vec3 centre_of(const LeafTree& tree, const TierBlock& leaf) {
  const Box bounds = tree.bounds_of(leaf);
  return 0.5 * (bounds.min + bounds.max);
}

// The centre of the leaf that is nearest to the middle of them all.
Vec3 middle_of(const LeafTree& tree, std::span<const TierBlock> leaves) {
  Vec3 mean{};
  for (const TierBlock& leaf : leaves) mean = mean + 1.0 / static_cast<double>(leaves.size()) * centre_of(tree, leaf);
  const auto distance = [&](const TierBlock& leaf) { return length(centre_of(tree, leaf) - mean); };
  return centre_of(tree, std::ranges::min(leaves, {}, distance));
}

}  // namespace

std::vector<Zoom> zooms_into(const Geometry& geometry, const VolumeSource& timestep) {
  const LeafTree tree(geometry, std::string(timestep.split()));
  std::vector<std::vector<TierBlock>> by_tier(tree.finest_tier() + 1);
  for (BlockId id = 0; id < tree.leaf_count(); ++id) by_tier[tree.leaf(id).tier].push_back(tree.leaf(id));
  const Vec3 focus = middle_of(tree, by_tier.back());
  const auto distance = [&](const TierBlock& leaf) { return length(centre_of(tree, leaf) - focus); };

  std::vector<Zoom> zooms;
  for (std::vector<TierBlock>& leaves : std::span(by_tier).subspan(1)) {
    std::ranges::sort(leaves, {}, distance);
    leaves.resize((leaves.size() + 1) / 2);
    float low = INFINITY, high = -INFINITY;
    for (size_t n = 0; n < leaves.size(); n += leaves.size() / kLeavesSampled + 1) {
      for (const float value : read_voxels(timestep, tree.voxels_of(leaves[n]), leaves[n].tier).values) {
        if (std::isfinite(value)) low = std::min(low, value), high = std::max(high, value);
      }
    }
    if (!(low < high)) continue;
    const Box outermost = tree.bounds_of(leaves.back());
    const double height = 2 * distance(leaves.back()) + length(outermost.max - outermost.min);
    const Geometry in_view{.shape = {1, 1, 1}, .spacing = {{height, height, height}}};
    zooms.push_back({focus, height, usual_transfers(in_view, low > 0 ? Scale::log : Scale::linear, low, high)});
  }
  return zooms;
}

}  // namespace dlvr
