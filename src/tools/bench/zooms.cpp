#include "tools/bench/zooms.h"

#include <algorithm>
#include <cmath>

#include "tools/bench/traffic.h"

namespace dlvr {
namespace {

constexpr size_t kSampledOfATier = 8, kSampledOfAll = 32;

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

// For a view of that size. Empty if the leaves' values are all alike.
std::vector<Transfer> transfers_for(const LeafTree& tree, const VolumeSource& timestep,
                                    std::span<const TierBlock> leaves, const Geometry& in_view) {
  float low = INFINITY, high = -INFINITY;
  for (const TierBlock& leaf : leaves) {
    for (const float value : read_voxels(timestep, tree.voxels_of(leaf), leaf.tier).values) {
      if (std::isfinite(value)) low = std::min(low, value), high = std::max(high, value);
    }
  }
  if (!(low < high)) return {};
  return usual_transfers(in_view, low > 0 ? Scale::log : Scale::linear, low, high);
}

}  // namespace

std::vector<Transfer> transfers_for_whole(const Geometry& geometry, const VolumeSource& timestep) {
  const LeafTree tree(geometry, std::string(timestep.split()));
  std::vector<TierBlock> sample;
  double due = 0.5;  // Leaves are taken at even steps of the volume.
  for (BlockId id = 0; id < tree.leaf_count(); ++id) {
    const TierBlock leaf = tree.leaf(id);
    double share = 1;
    for (int axis = 0; axis < 3; ++axis)
      share *= 1.0 * tree.voxels_of(leaf).size(axis) / tree.geometry(leaf.tier).shape[axis];
    due += kSampledOfAll * share;
    if (due >= 1) sample.push_back(leaf);
    due -= std::floor(due);
  }
  return transfers_for(tree, timestep, sample, geometry);
}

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
    if (leaves.empty()) continue;
    std::vector<TierBlock> sample;
    for (size_t n = 0; n < leaves.size(); n += leaves.size() / kSampledOfATier + 1) sample.push_back(leaves[n]);
    const Box outermost = tree.bounds_of(leaves.back());
    const double height = 2 * distance(leaves.back()) + length(outermost.max - outermost.min);
    const Geometry in_view{.shape = {1, 1, 1}, .spacing = {{height, height, height}}};
    const std::vector<Transfer> transfers = transfers_for(tree, timestep, sample, in_view);
    if (!transfers.empty()) zooms.push_back({focus, height, transfers});
  }
  return zooms;
}

}  // namespace dlvr
