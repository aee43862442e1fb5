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

// Senders close a batch once it has this many bytes, so it exceeds this by less than one block.
constexpr size_t kBatchBytes = 8 << 20;

Fingerprint fingerprint_of(const LevelChecksums& checksums);

// One block's share of wire::TimestepDigest.
constexpr uint64_t digest_term(BlockId block, Fingerprint fingerprint) {
  return scramble(fingerprint ^ scramble(block + uint64_t{1}));
}

// Adds a block to a batch. The caller sets the batch's other fields.
Fingerprint add_block(wire::PutBlocks& batch, BlockId block, const BlockLevels& levels);

// One level of the answer to wire::ReadBlocks. Throws a Fault unless it belongs to the block with this fingerprint.
Voxels verified_level(const Geometry& geometry, const wire::BlockCopy& copy, Fingerprint fingerprint, Level level);

// The same without a copy: the bytes, inside `copy`.
std::span<const std::byte> verified_bytes(const Geometry& geometry, const wire::BlockCopy& copy,
                                          Fingerprint fingerprint, Level level);

// Throws a Fault unless there are four.
LevelChecksums checksums_from_wire(const google::protobuf::RepeatedField<uint64_t>& checksums);

// The blocks, and the voxels of one level with their border, that a stored item covers.
IndexBox blocks_of(const Geometry& geometry, const RegionKey& region);
IndexBox stored_box(const Geometry& geometry, const IndexBox& blocks, Level level);

// The bytes of levels `finest` to 3 of these blocks, stored as one item.
uint64_t stored_bytes(const Geometry& geometry, const IndexBox& blocks, Level finest = 0);

// Throws a Fault if the two lists differ in length.
std::vector<BlockKey> from_wire(const wire::BlockSet& message);

// `key` is of the same timestep as those already in the set.
void add_key(wire::BlockSet& set, const BlockKey& key);

}  // namespace dlvr
