// The two things that a holder keeps: whole blocks, and coarse copies of regions.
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
struct RegionKey {
  TimestepKey of;
  Level finest = 1;
  BlockId corner = 0;       // Its lowest block.
  Fingerprint content = 0;  // Of its timestep, which can be saved again with other voxels after a catalog restore.
  auto operator<=>(const RegionKey&) const = default;
};

// In blocks. A region's finest level is at most 256 voxels a side.
constexpr int region_edge(int block, Level finest) { return std::min(2 << finest, 256 / (block >> finest)); }

}  // namespace dlvr
