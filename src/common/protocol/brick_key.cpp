#include "common/protocol/brick_key.h"

#include "common/base/hash.h"
#include "common/volume/voxels.h"

namespace dlvr {

BrickKey brick_around(const TimestepKey& of, const BlockTree& tree, const TreeBox& box, Level region, Level level) {
  return {of, region, level, tree.id_of(tree.region_around(box, region))};
}

size_t brick_bytes(const BlockTree& tree, const TreeBox& stored, Level level) {
  return sizeof(float) * tree.voxels_of(stored, level, kBorder).count();
}

size_t full_brick_bytes(const Geometry& geometry, Level region, Level level) {
  const size_t side = (region ? region_edge(geometry.block, region) : 1) * (geometry.block >> level) + 2 * kBorder;
  return sizeof(float) * side * side * side;
}

BrickTag tag_of(const BrickKey& key) {
  const uint64_t place =
      uint64_t(key.part - kWholeBlock) << 36 | uint64_t{key.corner} << 4 | key.region << 2 | key.level;
  return scramble(scramble(scramble(key.of.dataset) + key.of.timestep) + place);
}

}  // namespace dlvr
