#include "common/protocol/brick_key.h"

#include "common/base/hash.h"
#include "common/volume/block_tree.h"
#include "common/volume/voxels.h"

namespace dlvr {

BrickKey brick_around(const TimestepKey& of, const Geometry& geometry, const Index3& block, Level region, Level level) {
  const BlockTree tree(geometry);
  return {of, region, level, tree.id_of(tree.region_around(TreeBox::block(block), region))};
}

size_t brick_bytes(const Geometry& geometry, const BrickKey& key) {
  const BlockTree tree(geometry);
  return sizeof(float) *
         tree.voxels_of(tree.region_around(tree.leaf(key.corner), key.region), key.level, kBorder).count();
}

size_t full_brick_bytes(const Geometry& geometry, Level region, Level level) {
  const size_t side = (region ? region_edge(geometry.block, region) : 1) * (geometry.block >> level) + 2 * kBorder;
  return sizeof(float) * side * side * side;
}

BrickTag tag_of(const BrickKey& key) {
  const uint64_t place = uint64_t{key.corner} << 4 | key.region << 2 | key.level;
  return scramble(scramble(scramble(key.of.dataset) + key.of.timestep) + place);
}

}  // namespace dlvr
