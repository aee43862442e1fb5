#include "store/copy.h"

#include <bit>
#include <cstring>

#include "base/fault.h"
#include "protocol/convert.h"

namespace dlvr {

static_assert(std::endian::native == std::endian::little, "voxels and headers are stored as they lie in memory");

Fingerprint fingerprint_of(const LevelChecksums& checksums) { return checksum(std::as_bytes(std::span(checksums))); }

Fingerprint add_block(wire::PutBlocks& batch, BlockId block, const BlockLevels& levels) {
  wire::BlockCopy& copy = *batch.add_copies();
  copy.set_block(block);
  for (const Voxels& voxels : levels) {
    const auto bytes = std::as_bytes(std::span(voxels.values));
    copy.add_checksums(checksum(bytes));
    copy.add_levels()->assign(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  return fingerprint_of(checksums_from_wire(copy.checksums()));
}

std::span<const std::byte> verified_bytes(const Geometry& geometry, const wire::BlockCopy& copy,
                                          Fingerprint fingerprint, Level level) {
  require_wire(copy.block() < geometry.block_count() && copy.levels_size() == kLevels, "block");
  const LevelChecksums checksums = checksums_from_wire(copy.checksums());
  const auto bytes = std::as_bytes(std::span(copy.levels(level)));
  const IndexBox box = stored_box(geometry, IndexBox::of(geometry.block_at(copy.block())), level);
  require_wire(bytes.size() == box.count() * sizeof(float), "level");
  if (fingerprint_of(checksums) != fingerprint || checksum(bytes) != checksums[level]) {
    throw Fault(FaultKind::bad_input, "bad_checksum", "a block's bytes do not match its fingerprint");
  }
  return bytes;
}

Voxels verified_level(const Geometry& geometry, const wire::BlockCopy& copy, Fingerprint fingerprint, Level level) {
  const auto bytes = verified_bytes(geometry, copy, fingerprint, level);
  Voxels voxels{level, stored_box(geometry, IndexBox::of(geometry.block_at(copy.block())), level), {}};
  voxels.values.resize(voxels.box.count());
  std::memcpy(voxels.values.data(), bytes.data(), bytes.size());
  return voxels;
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

void add_key(wire::BlockSet& set, const BlockKey& key) {
  if (!set.has_of()) *set.mutable_of() = to_wire(key.of);
  set.add_blocks(key.block);
  set.add_fingerprints(key.fingerprint);
}

}  // namespace dlvr
