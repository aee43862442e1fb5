#include "protocol/work.h"

#include "volume/voxels.h"

namespace dlvr {

LevelCounts count_levels(const std::vector<Level>& levels) {
  LevelCounts counts{};
  for (const Level level : levels) {
    if (level != kMissing) ++counts[level];
  }
  return counts;
}

double bytes_drawn_from(const Geometry& geometry, const IndexBox& blocks, const LevelCounts& counts, Level region) {
  const IndexBox unit = geometry.cell_around(blocks.low, region ? region_edge(geometry.block, region) : 1);
  double voxels = 0;
  for (Level level = 0; level < kLevels; ++level) {
    if (counts[level] == 0) continue;
    voxels += (region ? std::min(counts[level], 1) : counts[level]) * geometry.voxels_of(unit, level, kBorder).count();
  }
  return voxels * sizeof(float);
}

}  // namespace dlvr
