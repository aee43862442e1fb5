#include "tools/source/leaf_tree.h"

#include <cmath>

#include "common/volume/block_tree.h"

namespace dlvr {

LeafTree::LeafTree(const Geometry& geometry, std::string split) : geometry_(geometry), split_(std::move(split)) {
  if (split_.empty()) return;
  BlockTree::parse(geometry_, split_);  // Only for its refusals.
  size_t digit = 0;
  for (BlockId root = 0; root < geometry_.block_count(); ++root) read({0, geometry_.block_at(root)}, digit);
}

void LeafTree::read(const TierBlock& block, size_t& digit) {
  finest_tier_ = std::max(finest_tier_, block.tier);
  if (split_.at(digit++) == '0') {
    ids_[block] = leaves_.size();
    return leaves_.push_back(block);
  }
  ids_[block] = std::nullopt;
  for (int octant = 0; octant < 8; ++octant) {
    if (is_in_volume(block.child(octant))) read(block.child(octant), digit);
  }
}

Geometry LeafTree::geometry(int tier) const {
  Geometry refined = geometry_;
  for (int axis = 0; axis < 3; ++axis) {
    if (refined.shape[axis] == 1) continue;
    refined.shape[axis] <<= tier;
    refined.spacing[axis] = std::ldexp(refined.spacing[axis], -tier);
  }
  return refined;
}

BlockId LeafTree::leaf_count() const { return split_.empty() ? geometry_.block_count() : leaves_.size(); }

TierBlock LeafTree::leaf(BlockId id) const {
  return split_.empty() ? TierBlock{0, geometry_.block_at(id)} : leaves_.at(id);
}

bool LeafTree::has(const TierBlock& block) const { return block.tier == 0 || ids_.contains(block); }

std::optional<BlockId> LeafTree::id_of(const TierBlock& block) const {
  return split_.empty() ? geometry_.block_id(block.at) : ids_.at(block);
}

IndexBox LeafTree::voxels_of(const TierBlock& block) const {
  IndexBox voxels;
  for (int axis = 0; axis < 3; ++axis) {
    const int32_t side = geometry_.shape[axis] == 1 ? 1 : geometry_.shape[axis] << block.tier;
    voxels.low[axis] = block.at[axis] * geometry_.block;
    voxels.high[axis] = std::min(voxels.low[axis] + geometry_.block, side);
  }
  return voxels;
}

bool LeafTree::is_in_volume(const TierBlock& block) const {
  const IndexBox voxels = voxels_of(block);
  return voxels.size(0) > 0 && voxels.size(1) > 0 && voxels.size(2) > 0;
}

}  // namespace dlvr
