#include "common/protocol/brick_key.h"

#include "common/base/hash.h"
#include "common/volume/voxels.h"

namespace dlvr {
namespace {

int edge_in_blocks(const Geometry& geometry, Level region) { return region ? region_edge(geometry.block, region) : 1; }

}  // namespace

BrickKey brick_around(const TimestepKey& of, const Geometry& geometry, const Index3& block, Level region, Level level) {
  const Index3 corner = region ? geometry.cell_around(block, edge_in_blocks(geometry, region)).low : block;
  return {of, region, level, geometry.block_id(corner)};
}

size_t brick_bytes(const Geometry& geometry, const BrickKey& key) {
  const IndexBox blocks = geometry.cell_around(geometry.block_at(key.corner), edge_in_blocks(geometry, key.region));
  return sizeof(float) * geometry.voxels_of(blocks, key.level, kBorder).count();
}

size_t full_brick_bytes(const Geometry& geometry, Level region, Level level) {
  const size_t side = edge_in_blocks(geometry, region) * (geometry.block >> level) + 2 * kBorder;
  return sizeof(float) * side * side * side;
}

BrickTag tag_of(const BrickKey& key) {
  const uint64_t place = uint64_t{key.corner} << 4 | key.region << 2 | key.level;
  return scramble(scramble(scramble(key.of.dataset) + key.of.timestep) + place);
}

}  // namespace dlvr
