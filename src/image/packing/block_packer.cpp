#include "image/packing/block_packer.h"

#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/volume/cut_levels.h"

namespace dlvr {

BlockBatch::BlockBatch(const TimestepKey& timestep, const Geometry& geometry) : geometry(geometry) {
  *put.mutable_of() = to_wire(timestep);
  *put.mutable_geometry() = to_wire(geometry);
}

void BlockBatch::add(BlockId block, const IndexBox& box, std::span<const float> values) {
  add(block, cut_levels(geometry, block, box, values));
}

void BlockBatch::add(BlockId block, BlockLevels levels) {
  VoxelHasher hasher;
  for (const Voxels& level : levels) hasher.add_level(level.values);
  PackedBlock packed{block, 0, summarize(geometry, block, levels), hasher.finish(), seam_sums(geometry, block, levels)};
  packed.fingerprint = add_block(put, voxels, block, std::move(levels));
  blocks.push_back(packed);
}

Fingerprint fingerprint_block(const Geometry& geometry, BlockId block, const IndexBox& box,
                              std::span<const float> values) {
  const BlockLevels levels = cut_levels(geometry, block, box, values);
  LevelChecksums checksums{};
  for (Level level = 0; level < kLevels; ++level)
    checksums[level] = checksum(std::as_bytes(std::span(levels[level].values)));
  return fingerprint_of(checksums);
}

}  // namespace dlvr
