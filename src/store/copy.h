// A block as it travels between nodes, and the checksums that tie every copy to the catalog's record.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "base/hash.h"
#include "protocol/storage.pb.h"
#include "volume/keys.h"
#include "volume/voxels.h"

namespace dlvr {

// checksum() of each level's bytes.
using LevelChecksums = std::array<uint64_t, kLevels>;

using LevelBytes = std::array<std::span<const std::byte>, kLevels>;

// Senders close a batch once it has this many bytes, so it exceeds this by less than one block.
constexpr size_t kBatchBytes = 8 << 20;

Fingerprint fingerprint_of(const LevelChecksums& checksums);

// One block's share of wire::TimestepDigest.
constexpr uint64_t digest_term(BlockId block, Fingerprint fingerprint) {
  return scramble(fingerprint ^ scramble(block + uint64_t{1}));
}

// Adds a block to a batch, and its levels to `voxels`, the batch's attachment. The caller sets the other fields.
Fingerprint add_block(wire::PutBlocks& batch, std::string& voxels, BlockId block, const BlockLevels& levels);

// Takes levels `finest` to `coarsest` of `blocks` off the front of `voxels`. Throws a Fault if they are cut short, or
// do not match their checksums.
LevelBytes take_verified(const Geometry& geometry, const IndexBox& blocks, const LevelChecksums& checksums,
                         Level finest, Level coarsest, std::span<const std::byte>& voxels);

// The answer to a wire::ReadBlocks of one level of one block. Throws a Fault unless it is that block.
Voxels verified_level(const Geometry& geometry, const BlockKey& key, Level level, const wire::BlockCopies& answer,
                      std::span<const std::byte> voxels);

// Throws a Fault unless there are four.
LevelChecksums checksums_from_wire(const google::protobuf::RepeatedField<uint64_t>& checksums);

// The blocks, and the voxels of one level with their border, that a stored item covers.
IndexBox blocks_of(const Geometry& geometry, const RegionKey& region);
IndexBox stored_box(const Geometry& geometry, const IndexBox& blocks, Level level);

// The bytes of levels `finest` to 3 of these blocks, stored as one item.
uint64_t stored_bytes(const Geometry& geometry, const IndexBox& blocks, Level finest = 0);

// Throws a Fault if the two lists differ in length.
std::vector<BlockKey> from_wire(const wire::BlockSet& message);

std::vector<RegionKey> from_wire(const google::protobuf::RepeatedPtrField<wire::RegionKey>& messages);

// `key` is of the same timestep as those already in the set.
void add_key(wire::BlockSet& set, const BlockKey& key);

}  // namespace dlvr
