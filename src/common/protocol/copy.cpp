#include "common/protocol/copy.h"

#include <bit>

#include "common/base/fault.h"
#include "common/base/huge_pages.h"
#include "common/protocol/convert.h"
#include "common/tiles/coded_level.h"

namespace dlvr {

static_assert(std::endian::native == std::endian::little, "voxels and headers are stored as they lie in memory");

Fingerprint fingerprint_of(const LevelChecksums& checksums) { return checksum(std::as_bytes(std::span(checksums))); }

Fingerprint add_block(wire::PutBlocks& batch, std::string& voxels, BlockId block, BlockLevels levels) {
  wire::BlockCopy& copy = *batch.add_copies();
  copy.set_block(block);
  for (Voxels& level : levels) {
    const size_t start = voxels.size();
    copy.add_checksums(encode_level(level.box, level.values, voxels, [&] { level.values = std::vector<float>(); }));
    copy.add_coded_bytes(voxels.size() - start);
  }
  return fingerprint_of(checksums_from_wire(copy.checksums()));
}

void CodedCopy::take_levels(const google::protobuf::RepeatedField<uint32_t>& sizes, Level finest, Level coarsest,
                            std::span<const std::byte>& voxels) {
  require_wire(sizes.size() == kLevels, "list of sizes");
  for (Level level = finest; level <= coarsest; ++level) {
    require_wire(sizes[level] <= voxels.size(), "attachment");
    levels_[level] = voxels.first(sizes[level]);
    voxels = voxels.subspan(sizes[level]);
  }
}

void CodedCopy::check_tiles(Level level) const {
  check_level(stored_box(geometry_, blocks_, level), checksums_[level], levels_[level]);
}

void CodedCopy::decode(Level level, Voxels& voxels, const std::function<void()>& pace) const {
  voxels.level = level;
  voxels.box = stored_box(geometry_, blocks_, level);
  reserve_huge(voxels.values, voxels.box.count());
  voxels.values.resize(voxels.box.count());
  decode_level(voxels.box, checksums_[level], levels_[level], voxels.values, pace);
}

Voxels verified_level(const BlockTree& tree, const BlockKey& key, Level level, const wire::BlockCopies& answer,
                      std::span<const std::byte> voxels) {
  if (answer.copies().empty()) throw Fault(FaultKind::not_found, "absent", "the holder has no such copy");
  const CodedCopy copy(tree, tree.leaf(key.block), answer.copies(0), level, level, voxels);
  require_wire(fingerprint_of(copy.checksums()) == key.fingerprint, "fingerprint");
  Voxels result;
  copy.decode(level, result);
  return result;
}

LevelChecksums checksums_from_wire(const google::protobuf::RepeatedField<uint64_t>& checksums) {
  require_wire(checksums.size() == kLevels, "list of checksums");
  LevelChecksums result;
  std::ranges::copy(checksums, result.begin());
  return result;
}

IndexBox blocks_of(const Geometry& geometry, const RegionKey& region) {
  return geometry.cell_around(geometry.block_at(region.corner), region_edge(geometry.block, region.finest));
}

IndexBox stored_box(const Geometry& geometry, const IndexBox& blocks, Level level) {
  return geometry.voxels_of(blocks, level, kBorder);
}

uint64_t stored_bytes(const Geometry& geometry, const IndexBox& blocks, Level finest) {
  uint64_t bytes = 0;
  for (Level level = finest; level < kLevels; ++level) {
    bytes += stored_box(geometry, blocks, level).count() * sizeof(float);
  }
  return bytes;
}

std::vector<BlockKey> from_wire(const wire::BlockSet& message) {
  require_wire(message.blocks_size() == message.fingerprints_size(), "set of blocks");
  std::vector<BlockKey> keys;
  keys.reserve(message.blocks_size());
  for (int n = 0; n < message.blocks_size(); ++n) {
    keys.push_back({from_wire(message.of()), message.blocks(n), message.fingerprints(n)});
  }
  return keys;
}

std::vector<RegionKey> from_wire(const google::protobuf::RepeatedPtrField<wire::RegionKey>& messages) {
  std::vector<RegionKey> keys;
  for (const wire::RegionKey& message : messages) keys.push_back(from_wire(message));
  return keys;
}

std::vector<BlockKey> from_wire(const google::protobuf::RepeatedPtrField<wire::BlockSet>& sets) {
  std::vector<BlockKey> keys;
  for (const wire::BlockSet& set : sets) std::ranges::copy(from_wire(set), std::back_inserter(keys));
  return keys;
}

void add_key(google::protobuf::RepeatedPtrField<wire::BlockSet>& sets, const BlockKey& key) {
  if (sets.empty() || from_wire(sets.rbegin()->of()) != key.of) sets.Add();
  add_key(*sets.rbegin(), key);
}

void add_key(wire::BlockSet& set, const BlockKey& key) {
  if (!set.has_of()) *set.mutable_of() = to_wire(key.of);
  set.add_blocks(key.block);
  set.add_fingerprints(key.fingerprint);
}

}  // namespace dlvr
