// What a holder reads and keeps in memory as one thing.
#pragma once

#include "common/view/bits.h"
#include "common/volume/block_tree.h"

namespace dlvr {

// One level of a whole block, of a region, or of a part that is kept apart from its block.
struct BrickKey {
  TimestepKey of;
  Level region = 0;  // As in Task.
  Level level = 0;
  BlockId corner = 0;           // Its lowest block.
  Fingerprint fingerprint = 0;  // A whole block's, or else its timestep's content.
  Part part = kWholeBlock;
  int bits = kEveryBit;  // To which its voxels are rounded.
  auto operator<=>(const BrickKey&) const = default;
};

inline BrickKey brick_of(const BlockKey& block, Level level) {
  return {block.of, 0, level, block.block, block.fingerprint};
}
inline BrickKey brick_of(const RegionKey& region, Level level) {
  return {region.of, region.finest, level, region.corner, region.content};
}

// The brick of the block or the region that covers this box, without a fingerprint.
BrickKey brick_around(const TimestepKey& of, const BlockTree& tree, const TreeBox& box, Level region, Level level);

// As floats. `stored` is a block, a region or a part.
size_t brick_bytes(const BlockTree& tree, const TreeBox& stored, Level level);

// From this size on, as floats, gateways are told who has a brick in memory.
constexpr size_t kLargeBrickBytes = 1 << 20;

// Of a brick of this kind that no face of the volume cuts short.
size_t full_brick_bytes(const Geometry& geometry, Level region, Level level);

inline bool may_be_large(const Geometry& geometry, Level region, Level level) {
  return full_brick_bytes(geometry, region, level) >= kLargeBrickBytes;
}

// A short name. Two bricks that share one only spoil an estimate.
using BrickTag = uint32_t;
BrickTag tag_of(const BrickKey& key);

}  // namespace dlvr
