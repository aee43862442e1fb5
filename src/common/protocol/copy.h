// A block as it travels between nodes, and the checksums that tie every copy to the catalog's record.
#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "common/base/hash.h"
#include "common/protocol/storage.pb.h"
#include "common/protocol/tree_wire.h"
#include "common/volume/keys.h"
#include "common/volume/voxels.h"

namespace dlvr {

// checksum() of each level's floats.
using LevelChecksums = std::array<uint64_t, kLevels>;

using LevelBytes = std::array<std::span<const std::byte>, kLevels>;

// Senders close a batch once it has this many bytes of floats, so it exceeds this by less than one block.
constexpr size_t kBatchBytes = 8 << 20;
// And it never has more blocks than this, however small they are.
constexpr size_t kBatchBlocks = 4096;

Fingerprint fingerprint_of(const LevelChecksums& checksums);

// One block's share of wire::TimestepDigest.
constexpr uint64_t digest_term(BlockId block, Fingerprint fingerprint) {
  return scramble(fingerprint ^ scramble(block + uint64_t{1}));
}

// Adds a block to a batch, and its coded levels to `voxels`, the batch's attachment. The caller sets the other fields.
Fingerprint add_block(wire::PutBlocks& batch, std::string& voxels, BlockId block, BlockLevels levels);

// Throws a Fault unless there are four.
LevelChecksums checksums_from_wire(const google::protobuf::RepeatedField<uint64_t>& checksums);

// A block or a region as it has arrived. It borrows its bytes. The checks throw a Fault.
class CodedCopy {
 public:
  // Takes levels `finest` to `coarsest` of `blocks` off the front of `voxels`. `Copy` is a BlockCopy or a RegionCopy.
  template <class Copy>
  CodedCopy(const Geometry& geometry, const IndexBox& blocks, const Copy& copy, Level finest, Level coarsest,
            std::span<const std::byte>& voxels)
      : geometry_(geometry), blocks_(blocks), checksums_(checksums_from_wire(copy.checksums())) {
    take_levels(copy.coded_bytes(), finest, coarsest, voxels);
  }

  CodedCopy(const BlockTree& tree, const TreeBox& box, const wire::BlockCopy& copy, Level finest, Level coarsest,
            std::span<const std::byte>& voxels)
      : CodedCopy(tree.geometry(box.tier), tree.blocks_of(box), copy, finest, coarsest, voxels) {}

  const LevelChecksums& checksums() const { return checksums_; }
  const LevelBytes& levels() const { return levels_; }

  // Finds damage, at the speed of memory. It trusts the sender to have coded the right floats.
  void check_tiles(Level level) const;
  // Checks the floats themselves. `voxels` keeps its memory from one call to the next.
  void decode(Level level, Voxels& voxels, const std::function<void()>& pace = {}) const;

 private:
  void take_levels(const google::protobuf::RepeatedField<uint32_t>& sizes, Level finest, Level coarsest,
                   std::span<const std::byte>& voxels);

  Geometry geometry_;
  IndexBox blocks_;
  LevelChecksums checksums_;
  LevelBytes levels_;
};

// The answer to a wire::ReadBlocks of one level of one block. Throws a Fault unless it is that block.
Voxels verified_level(const BlockTree& tree, const BlockKey& key, Level level, const wire::BlockCopies& answer,
                      std::span<const std::byte> voxels);

// The blocks, and the voxels of one level with their border, that a stored item covers.
IndexBox blocks_of(const Geometry& geometry, const RegionKey& region);
IndexBox stored_box(const Geometry& geometry, const IndexBox& blocks, Level level);

// The bytes of levels `finest` to 3 of these blocks as floats, taken as one item.
uint64_t stored_bytes(const Geometry& geometry, const IndexBox& blocks, Level finest = 0);

// Throws a Fault if the two lists differ in length.
std::vector<BlockKey> from_wire(const wire::BlockSet& message);

std::vector<RegionKey> from_wire(const google::protobuf::RepeatedPtrField<wire::RegionKey>& messages);

std::vector<BlockKey> from_wire(const google::protobuf::RepeatedPtrField<wire::BlockSet>& sets);

// `key` is of the same timestep as those already in the set.
void add_key(wire::BlockSet& set, const BlockKey& key);
// Starts another set when the timestep changes.
void add_key(google::protobuf::RepeatedPtrField<wire::BlockSet>& sets, const BlockKey& key);

}  // namespace dlvr
