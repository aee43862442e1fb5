// What a holder reads and keeps in memory as one thing.
#pragma once

#include "common/volume/keys.h"

namespace dlvr {

// One level of a whole block or of a region.
struct BrickKey {
  TimestepKey of;
  Level region = 0;  // As in Task.
  Level level = 0;
  BlockId corner = 0;           // Its lowest block.
  Fingerprint fingerprint = 0;  // A whole block's, or a region's content.
  auto operator<=>(const BrickKey&) const = default;
};

inline BrickKey brick_of(const BlockKey& block, Level level) {
  return {block.of, 0, level, block.block, block.fingerprint};
}
inline BrickKey brick_of(const RegionKey& region, Level level) {
  return {region.of, region.finest, level, region.corner, region.content};
}

// The brick that covers this block, without a fingerprint.
BrickKey brick_around(const TimestepKey& of, const Geometry& geometry, const Index3& block, Level region, Level level);

size_t brick_bytes(const Geometry& geometry, const BrickKey& key);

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
