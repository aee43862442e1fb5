#include "common/volume/bundles.h"

#include <cmath>

namespace dlvr {
namespace {

// A prime shares no factor with the grid's rows, so the blocks of a bundle are not stacked behind each other.
BlockId prime_from(BlockId least) {
  for (BlockId number = std::max<BlockId>(least, 2);; ++number) {
    BlockId factor = 2;
    while (factor * factor <= number && number % factor != 0) ++factor;
    if (factor * factor > number) return number;
  }
}

// A small timestep has smaller bundles, or it would have too few to spread over a fleet.
BlockId stride_for(BlockId blocks) {
  const BlockId fewest = (blocks + Bundles::kMostParts - 1) / Bundles::kMostParts;
  return prime_from(std::max(fewest, static_cast<BlockId>(2 * std::sqrt(blocks))));
}

}  // namespace

Bundles::Bundles(BlockTree tree) : tree_(std::move(tree)), stride_(stride_for(tree_.leaf_count())) {}

BlockId Bundles::next_with_part(BlockId block, int octant) const {
  while (block < tree_.leaf_count() && is_empty(tree_.voxels_of(tree_.leaf(block).octant(octant)))) block += stride_;
  return block;
}

std::vector<BlockId> Bundles::blocks_in(BlockId bundle) const {
  std::vector<BlockId> blocks;
  for (BlockId block = bundle / 8; (block = next_with_part(block, octant_of(bundle))) < tree_.leaf_count();
       block += stride_)
    blocks.push_back(block);
  return blocks;
}

std::vector<BlockId> Bundles::all() const {
  std::vector<BlockId> bundles;
  for (BlockId bundle = 0; bundle < 8 * stride_; ++bundle) {
    if (next_with_part(bundle / 8, octant_of(bundle)) < tree_.leaf_count()) bundles.push_back(bundle);
  }
  return bundles;
}

}  // namespace dlvr
