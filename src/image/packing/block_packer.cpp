#include "image/packing/block_packer.h"

#include <cstring>

#include "common/protocol/convert.h"
#include "common/protocol/copy.h"
#include "common/protocol/packed_block.pb.h"
#include "common/volume/cut_levels.h"

namespace dlvr {

PackedBlock describe_block(const BlockTree& tree, BlockId block, const BlockLevels& levels) {
  VoxelHasher hasher;
  for (const Voxels& level : levels) hasher.add_level(level.values);
  return {block, 0, summarize(tree, block, levels), hasher.finish(), seam_sums(tree, block, levels)};
}

wire::PackedBlock to_wire(const PackedBlock& packed) {
  wire::PackedBlock message;
  message.set_block(packed.block);
  message.set_fingerprint(packed.fingerprint);
  message.set_summary(&packed.summary, sizeof(Summary));
  message.set_hash(packed.hash.data(), packed.hash.size());
  *message.mutable_seams() = to_wire(packed.seams);
  return message;
}

PackedBlock from_wire(const wire::PackedBlock& message) {
  require_wire(message.summary().size() == sizeof(Summary) && message.seams().blocks() == 1, "block's summary");
  PackedBlock packed{.block = message.block(),
                     .fingerprint = message.fingerprint(),
                     .hash = voxel_hash_from_wire(message.hash()),
                     .seams = from_wire(message.seams())};
  std::memcpy(static_cast<void*>(&packed.summary), message.summary().data(), sizeof(Summary));
  return packed;
}

BlockBatch::BlockBatch(const TimestepKey& timestep, const BlockTree& tree) : tree(tree) {
  *put.mutable_of() = to_wire(timestep);
  *put.mutable_geometry() = to_wire(tree);
}

void BlockBatch::add(BlockId block, const IndexBox& box, std::span<const float> values) {
  add(block, cut_levels(tree, block, box, values));
}

void BlockBatch::add(BlockId block, BlockLevels levels) {
  PackedBlock packed = describe_block(tree, block, levels);
  packed.fingerprint = add_block(put, voxels, block, std::move(levels));
  blocks.push_back(packed);
}

wire::TakeBlocks BlockBatch::order_to_take() const {
  wire::TakeBlocks order;
  *order.mutable_geometry() = put.geometry();
  for (const PackedBlock& packed : blocks) {
    add_key(*order.mutable_blocks(), {from_wire(put.of()), packed.block, packed.fingerprint});
    (*order.mutable_hashes())[packed.block].assign(packed.hash.data(), packed.hash.size());
  }
  return order;
}

Fingerprint fingerprint_block(const BlockTree& tree, BlockId block, const IndexBox& box,
                              std::span<const float> values) {
  const BlockLevels levels = cut_levels(tree, block, box, values);
  LevelChecksums checksums{};
  for (Level level = 0; level < kLevels; ++level)
    checksums[level] = checksum(std::as_bytes(std::span(levels[level].values)));
  return fingerprint_of(checksums);
}

}  // namespace dlvr
