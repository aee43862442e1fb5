#include "holder/store/assembly.h"

#include <cstring>

#include "common/protocol/convert.h"

namespace dlvr {

void validate(const Geometry& geometry, const RegionKey& region) {
  require_wire(
      region.corner < geometry.block_count() && blocks_of(geometry, region).low == geometry.block_at(region.corner),
      "region");
}

RegionAssembly::RegionAssembly(const Geometry& geometry, const RegionKey& region)
    : geometry_(geometry), region_(region), blocks_(blocks_of(geometry, region)) {
  for (Level level = region.finest; level < kLevels; ++level) {
    levels_[level].resize(stored_box(geometry, blocks_, level).count());
  }
}

void RegionAssembly::add(BlockId block, const Voxels& level) {
  const IndexBox cell = IndexBox::of(geometry_.block_at(block));
  const IndexBox from = level.box, to = stored_box(geometry_, blocks_, level.level);
  // A block gives its own voxels, and its border only on the region's faces, so no voxel is written twice.
  IndexBox part = geometry_.voxels_of(cell, level.level);
  for (int axis = 0; axis < 3; ++axis) {
    if (cell.low[axis] == blocks_.low[axis]) part.low[axis] = from.low[axis];
    if (cell.high[axis] == blocks_.high[axis]) part.high[axis] = from.high[axis];
  }
  for (int z = part.low[2]; z < part.high[2]; ++z) {
    for (int y = part.low[1]; y < part.high[1]; ++y) {
      const Index3 start{part.low[0], y, z};
      std::memcpy(&levels_[level.level][to.offset(start)], &level.values[from.offset(start)],
                  part.size(0) * sizeof(float));
    }
  }
}

NewItem RegionAssembly::finish() const {
  LevelBytes levels;
  LevelChecksums checksums{};
  for (Level level = region_.finest; level < kLevels; ++level) {
    levels[level] = std::as_bytes(std::span(levels_[level]));
    checksums[level] = checksum(levels[level]);
  }
  return {PackItem::of_region(region_, checksums), levels};
}

}  // namespace dlvr
