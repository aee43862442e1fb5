#include "store/assembly.h"

#include <cstring>

#include "protocol/convert.h"

namespace dlvr {

void validate(const Geometry& geometry, const RegionKey& region) {
  require_wire(
      region.corner < geometry.block_count() && blocks_of(geometry, region).low == geometry.block_at(region.corner),
      "region");
}

RegionAssembly::RegionAssembly(const Geometry& geometry, const RegionKey& region)
    : geometry_(geometry), region_(region), blocks_(blocks_of(geometry, region)) {
  for (Level level = region.finest; level < kLevels; ++level) {
    levels_[level].resize(stored_box(geometry, blocks_, level).count() * sizeof(float));
  }
}

void RegionAssembly::add(const NewItem& block) {
  const IndexBox cell = IndexBox::of(geometry_.block_at(block.item.id));
  for (Level level = region_.finest; level < kLevels; ++level) {
    const IndexBox from = stored_box(geometry_, cell, level), to = stored_box(geometry_, blocks_, level);
    // A block gives its own voxels, and its border only on the region's faces, so no voxel is written twice.
    IndexBox part = geometry_.voxels_of(cell, level);
    for (int axis = 0; axis < 3; ++axis) {
      if (cell.low[axis] == blocks_.low[axis]) part.low[axis] = from.low[axis];
      if (cell.high[axis] == blocks_.high[axis]) part.high[axis] = from.high[axis];
    }
    for (int z = part.low[2]; z < part.high[2]; ++z) {
      for (int y = part.low[1]; y < part.high[1]; ++y) {
        const Index3 start{part.low[0], y, z};
        std::memcpy(&levels_[level][to.offset(start) * sizeof(float)],
                    &block.levels[level][from.offset(start) * sizeof(float)], part.size(0) * sizeof(float));
      }
    }
  }
}

NewItem RegionAssembly::finish() const {
  LevelBytes levels;
  LevelChecksums checksums{};
  for (Level level = region_.finest; level < kLevels; ++level) {
    levels[level] = levels_[level];
    checksums[level] = checksum(levels_[level]);
  }
  return {PackItem::of_region(region_, checksums), levels};
}

}  // namespace dlvr
