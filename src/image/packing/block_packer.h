#pragma once

#include <span>
#include <string>
#include <vector>

#include "common/protocol/seams.h"
#include "common/protocol/storage.pb.h"
#include "common/protocol/voxel_hash.h"
#include "common/volume/keys.h"
#include "image/score/summary.h"

namespace dlvr {
namespace wire {
class PackedBlock;
}

// What the catalog records of a block, apart from its replicas.
struct PackedBlock {
  BlockId block = 0;
  Fingerprint fingerprint = 0;
  Summary summary;
  VoxelHash hash{};
  SeamSums seams;
};

// All but its fingerprint.
PackedBlock describe_block(const BlockTree& tree, BlockId block, const BlockLevels& levels);

wire::PackedBlock to_wire(const PackedBlock& packed);
// Throws a Fault if it is malformed.
PackedBlock from_wire(const wire::PackedBlock& message);

// A batch of fewer coded bytes goes straight to all its holders. Passing it on would take a handshake and three more
// round trips, to spare its sender next to nothing.
constexpr size_t kLeastBytesToPass = 256 << 10;

// Blocks of one timestep, cut into levels and summarised, as one call to a holder. Loaders and gateways both use it.
struct BlockBatch {
  BlockBatch() = default;
  BlockBatch(const TimestepKey& timestep, const BlockTree& tree);

  // `values` fills `box`, which holds the block with its margin.
  void add(BlockId block, const IndexBox& box, std::span<const float> values);
  void add(BlockId block, BlockLevels levels);

  // What stands in for `put` once another holder has them. It lacks the grant, the giver and the pass.
  wire::TakeBlocks order_to_take() const;

  BlockTree tree;
  wire::PutBlocks put;  // Without a grant.
  std::string voxels;   // Its attachment.
  std::vector<PackedBlock> blocks;
};

// What add() would give as the fingerprint, for less work.
Fingerprint fingerprint_block(const BlockTree& tree, BlockId block, const IndexBox& box, std::span<const float> values);

}  // namespace dlvr
