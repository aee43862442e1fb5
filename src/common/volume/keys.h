// What a holder keeps: whole blocks, and as a cache, coarse regions and rounded parts of blocks.
#pragma once

#include <algorithm>
#include <span>

#include "common/base/hash.h"
#include "common/volume/geometry.h"

namespace dlvr {

struct TimestepKey {
  DatasetId dataset = 0;
  uint32_t timestep = 0;
  auto operator<=>(const TimestepKey&) const = default;
};

struct BlockKey {
  TimestepKey of;
  BlockId block = 0;
  Fingerprint fingerprint = 0;
  auto operator<=>(const BlockKey&) const = default;
};

// Names all the voxels of a wholly saved timestep, from its blocks' fingerprints in order of id.
inline Fingerprint content_of(std::span<const Fingerprint> blocks) { return checksum(std::as_bytes(blocks)); }

// Levels `finest` to 3 of an aligned cube of region_edge() blocks, each level as one array. A region is made from
// saved blocks, which never change. It can be made again, and never counts as a saved copy.
// With a `finest` of 0 it names a bundle of parts (see bundles.h), which is placed and announced in the same way.
struct RegionKey {
  bool is_bundle() const { return finest == 0; }

  TimestepKey of;
  Level finest = 1;
  BlockId corner = 0;       // Its lowest block, or a bundle's number.
  Fingerprint content = 0;  // Of its timestep, which can be saved again with other voxels after a catalog restore.
  int8_t bits = 0;          // The most that a bundle can be drawn with. Its builder chooses them, so orders have 0.
  auto operator<=>(const RegionKey&) const = default;
};

// One octant of a block, in a bundle.
struct PartKey {
  TimestepKey of;
  BlockId block = 0;
  int octant = 0;
  Fingerprint content = 0;  // As in RegionKey.
};

// In blocks. A region's finest level is at most 256 voxels a side.
constexpr int region_edge(int block, Level finest) { return std::min(2 << finest, 256 / (block >> finest)); }

}  // namespace dlvr
