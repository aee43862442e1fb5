#include "store/copy.h"

#include <bit>
#include <cstring>

#include "base/fault.h"
#include "protocol/convert.h"

namespace dlvr {

static_assert(std::endian::native == std::endian::little, "voxels and headers are stored as they lie in memory");

Fingerprint fingerprint_of(const LevelChecksums& checksums) { return checksum(std::as_bytes(std::span(checksums))); }

Fingerprint add_block(wire::PutBlocks& batch, std::string& voxels, BlockId block, const BlockLevels& levels) {
  wire::BlockCopy& copy = *batch.add_copies();
  copy.set_block(block);
  for (const Voxels& level : levels) {
    const auto bytes = std::as_bytes(std::span(level.values));
    copy.add_checksums(checksum(bytes));
    voxels.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  }
  return fingerprint_of(checksums_from_wire(copy.checksums()));
}

LevelBytes take_verified(const Geometry& geometry, const IndexBox& blocks, const LevelChecksums& checksums,
                         Level finest, Level coarsest, std::span<const std::byte>& voxels) {
  LevelBytes levels;
  for (Level level = finest; level <= coarsest; ++level) {
    const size_t size = stored_box(geometry, blocks, level).count() * sizeof(float);
    require_wire(size <= voxels.size(), "attachment");
    levels[level] = voxels.first(size);
    voxels = voxels.subspan(size);
    if (checksum(levels[level]) != checksums[level]) {
      throw Fault(FaultKind::bad_input, "bad_checksum", "a copy's bytes do not match their checksum");
    }
  }
  return levels;
}

Voxels verified_level(const Geometry& geometry, const BlockKey& key, Level level, const wire::BlockCopies& answer,
                      std::span<const std::byte> voxels) {
  if (answer.copies().empty()) throw Fault(FaultKind::not_found, "absent", "the holder has no such copy");
  const LevelChecksums checksums = checksums_from_wire(answer.copies(0).checksums());
  require_wire(fingerprint_of(checksums) == key.fingerprint, "fingerprint");
  const IndexBox blocks = IndexBox::of(geometry.block_at(key.block));
  const auto bytes = take_verified(geometry, blocks, checksums, level, level, voxels)[level];
  Voxels result{level, stored_box(geometry, blocks, level), {}};
  result.values.resize(result.box.count());
  std::memcpy(result.values.data(), bytes.data(), bytes.size());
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

void add_key(wire::BlockSet& set, const BlockKey& key) {
  if (!set.has_of()) *set.mutable_of() = to_wire(key.of);
  set.add_blocks(key.block);
  set.add_fingerprints(key.fingerprint);
}

}  // namespace dlvr
