// How the cache of parts groups them. See docs/internals/caches.md.
#pragma once

#include <vector>

#include "common/volume/block_tree.h"

namespace dlvr {

// A smaller block is too little work to be worth spreading.
constexpr int kSmallestBundledBlock = 128;

// All copies of the parts may add this much to what the blocks take on disk. It leaves a little of a fifth for files.
constexpr double kPartAllowance = 0.19;

// What each copy of a part may take, as a share of what its voxels take in one copy of their block.
constexpr double share_for_part(int copies) { return kPartAllowance * kCopies / std::max(copies, 2); }

// A bundle is the same octant of up to 32 blocks that lie far apart. So the parts in a close view are in different
// bundles, and yet a timestep has few bundles to place and to announce.
class Bundles {
 public:
  static constexpr BlockId kMostParts = 32;

  explicit Bundles(BlockTree tree);

  // Its number, which is the `corner` of its RegionKey.
  BlockId bundle_of(BlockId block, int octant) const { return block % stride_ * 8 + octant; }
  static int octant_of(BlockId bundle) { return static_cast<int>(bundle % 8); }

  // Both in rising order. They leave out parts that lie outside the volume, and bundles that have no others.
  std::vector<BlockId> blocks_in(BlockId bundle) const;
  std::vector<BlockId> all() const;

 private:
  // The first from this one on, in its bundle, that has the octant. It may lie past the last id.
  BlockId next_with_part(BlockId block, int octant) const;

  BlockTree tree_;
  BlockId stride_;  // Between the ids of a bundle's blocks.
};

}  // namespace dlvr
