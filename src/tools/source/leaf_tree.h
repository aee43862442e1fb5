// A timestep's octree, followed plainly from its definition. The reference renderer walks this one and not a BlockTree,
// so that a bug in that index cannot approve itself.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/volume/geometry.h"

namespace dlvr {

// A block of some tier, whether or not a tree has it.
struct TierBlock {
  int tier = 0;
  Index3 at{};

  TierBlock child(int octant) const {
    return {tier + 1, {2 * at[0] + octant % 2, 2 * at[1] + octant / 2 % 2, 2 * at[2] + octant / 4}};
  }
  TierBlock parent() const { return {tier - 1, {at[0] / 2, at[1] / 2, at[2] / 2}}; }
  auto operator<=>(const TierBlock&) const = default;
};

class LeafTree {
 public:
  // `split` is empty for a uniform dataset. Throws a bad_input Fault unless it is a tree of this geometry.
  LeafTree(const Geometry& geometry, std::string split = "");

  const std::string& split() const { return split_; }
  int finest_tier() const { return finest_tier_; }
  Geometry geometry(int tier = 0) const;

  BlockId leaf_count() const;
  TierBlock leaf(BlockId id) const;

  // Whether the block is a leaf or is split, and does not lie within a coarser leaf or outside the volume.
  bool has(const TierBlock& block) const;
  // Of a block that the tree has. Nothing if it is split.
  std::optional<BlockId> id_of(const TierBlock& block) const;

  // In its own tier, and cut off at the volume's faces.
  IndexBox voxels_of(const TierBlock& block) const;
  Box bounds_of(const TierBlock& block) const { return geometry(block.tier).bounds_of(IndexBox::of(block.at)); }
  bool is_in_volume(const TierBlock& block) const;

 private:
  void read(const TierBlock& block, size_t& digit);

  Geometry geometry_;
  std::string split_;
  int finest_tier_ = 0;
  // Both are empty for a uniform dataset.
  std::vector<TierBlock> leaves_;
  std::map<TierBlock, std::optional<BlockId>> ids_;
};

}  // namespace dlvr
