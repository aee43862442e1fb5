#include "common/tiles/tile_index.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <numeric>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace dlvr {
namespace {

static_assert(sizeof(TileEntry) == 20);

// So that their numbers fit 16 bits.
constexpr size_t kMostTiles = 1 << 15;

// Tiles lie by their largest magnitude, falling, and those without data last. So a threshold selects one run.
std::vector<uint16_t> order_of(std::span<const TileEntry> entries) {
  if (entries.size() == 1) return {0};
  constexpr int kDigitBits = 8, kDigits = 4, kNumberBits = 16;
  const auto digit_of = [](uint64_t key, int place) -> uint8_t { return key >> (kNumberBits + kDigitBits * place); };
  std::vector<uint64_t> keys, sorted(entries.size());
  keys.reserve(entries.size());
  std::array<std::array<uint32_t, 1 << kDigitBits>, kDigits> starts{};
  for (const auto& [range, bytes] : entries) {
    const float largest = range.low > range.high ? 0 : std::max(std::abs(range.low), std::abs(range.high));
    keys.push_back(uint64_t{~std::bit_cast<uint32_t>(largest)} << kNumberBits | keys.size());
    for (int place = 0; place < kDigits; ++place) ++starts[place][digit_of(keys.back(), place)];
  }
  // A radix sort. Comparing the keys took a third of the time to read a cold block.
  for (int place = 0; place < kDigits; ++place) {
    std::exclusive_scan(starts[place].begin(), starts[place].end(), starts[place].begin(), 0U);
    for (const uint64_t key : keys) sorted[starts[place][digit_of(key, place)]++] = key;
    keys.swap(sorted);
  }
  return {keys.begin(), keys.end()};
}

std::vector<TileEntry> checked_entries(const IndexBox& voxels, uint64_t raw_checksum,
                                       std::span<const std::byte> bytes) {
  const size_t size = TileIndex::bytes_for(voxels);
  uint64_t sum = 0;
  if (bytes.size() < size) throw bad_tiles();
  std::memcpy(&sum, bytes.data(), sizeof sum);
  bytes = bytes.first(size).subspan(sizeof sum);
  if (sum != checksum(bytes, raw_checksum)) throw bad_tiles();
  std::vector<TileEntry> entries(bytes.size() / sizeof(TileEntry));
  std::memcpy(entries.data(), bytes.data(), bytes.size());
  return entries;
}

}  // namespace

TileGrid::TileGrid(const IndexBox& voxels) : voxels_(voxels) {
  for (int axis = 0; axis < 3; ++axis) tiles_.high[axis] = std::max((voxels.size(axis) + kTileSide / 2) / kTileSide, 1);
}

IndexBox TileGrid::voxels_of(const Index3& tile) const {
  IndexBox box;
  for (int axis = 0; axis < 3; ++axis) {
    box.low[axis] = voxels_.low[axis] + kTileSide * tile[axis];
    box.high[axis] = tile[axis] + 1 == tiles_.high[axis] ? voxels_.high[axis] : box.low[axis] + kTileSide;
  }
  return box;
}

IndexBox TileGrid::tiles_meeting(const IndexBox& box) const {
  IndexBox tiles;
  for (int axis = 0; axis < 3; ++axis) {
    const int low = std::max(box.low[axis], voxels_.low[axis]), high = std::min(box.high[axis], voxels_.high[axis]);
    if (low >= high) return {};
    const auto tile_of = [&](int at) { return std::min((at - voxels_.low[axis]) / kTileSide, tiles_.high[axis] - 1); };
    tiles.low[axis] = tile_of(low);
    tiles.high[axis] = tile_of(high - 1) + 1;
  }
  return tiles;
}

IndexBox enclosing(IndexBox box, const IndexBox& other) {
  for (int axis = 0; axis < 3; ++axis) {
    box.low[axis] = std::min(box.low[axis], other.low[axis]);
    box.high[axis] = std::max(box.high[axis], other.high[axis]);
  }
  return box;
}

size_t bytes_of(std::span<const TilePiece> pieces) {
  size_t bytes = 0;
  for (const TilePiece& piece : pieces) bytes += piece.size;
  return bytes;
}

PieceChecksum piece_checksum(std::span<const std::byte> section_bytes, uint64_t raw_checksum, size_t tile,
                             int section) {
  return checksum(section_bytes) ^ scramble(raw_checksum + tile * kSections + section);
}

Fault bad_tiles() { return {FaultKind::bad_input, "bad_checksum", "a copy's bytes do not match their checksum"}; }

bool covers(const TileSelection& held, const TileSelection& wanted) {
  return std::ranges::equal(held, wanted, std::ranges::greater_equal());
}

size_t TileIndex::bytes_for(const IndexBox& voxels) {
  return sizeof(uint64_t) + sizeof(TileEntry) * TileGrid(voxels).size();
}

TileIndex::TileIndex(const IndexBox& voxels, uint64_t raw_checksum, std::span<const std::byte> bytes)
    : TileIndex(voxels, raw_checksum, checked_entries(voxels, raw_checksum, bytes)) {}

TileIndex::TileIndex(const IndexBox& voxels, uint64_t raw_checksum, std::vector<TileEntry> entries)
    : grid_(voxels), raw_checksum_(raw_checksum), entries_(std::move(entries)), order_(order_of(entries_)) {
  DLVR_CHECK(voxels.count() > 0 && entries_.size() == grid_.size() && entries_.size() <= kMostTiles);
  std::array<uint64_t, kSections + 1> sizes{bytes_for(voxels)};
  for (const auto& [range, bytes] : entries_) {
    if (std::ranges::min(bytes) < sizeof(PieceChecksum) || std::isnan(range.low) || std::isnan(range.high))
      throw bad_tiles();
    for (int section = 0; section < kSections; ++section) sizes[section + 1] += bytes[section];
  }
  std::partial_sum(sizes.begin(), sizes.end(), sizes.begin());
  if (sizes.back() > UINT32_MAX) throw bad_tiles();
  std::ranges::copy(sizes, starts_.begin());
}

void TileIndex::append_to(std::string& out) const {
  const auto bytes = std::as_bytes(std::span(entries_));
  const uint64_t sum = checksum(bytes, raw_checksum_);
  out.append(reinterpret_cast<const char*>(&sum), sizeof sum);
  out.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

size_t TileIndex::memory_bytes() const {
  return sizeof *this + entries_.size() * (sizeof(TileEntry) + sizeof(uint16_t));
}

TileSelection TileIndex::all_of(const IndexBox& box) const {
  TileSelection selection = nothing();
  const IndexBox tiles = grid_.tiles_meeting(box);
  for (int64_t n = 0; n < tiles.count(); ++n) {
    const int64_t tile = grid_.tiles().offset(tiles.at(n));
    selection[tile] = kSections;
  }
  return selection;
}

IndexBox TileIndex::crop_to(const TileSelection& selection) const {
  constexpr int kCropMargin = kStepReach + 1;
  IndexBox tiles{grid_.tiles().high, {}};
  const int width = grid_.tiles().high[0];
  for (int z = 0; z < grid_.tiles().high[2]; ++z) {
    for (int y = 0; y < grid_.tiles().high[1]; ++y) {
      const uint8_t* row = &selection[grid_.tiles().offset({0, y, z})];
      int first = 0, end = width;
      while (first < end && row[first] == 0) ++first;
      while (first < end && row[end - 1] == 0) --end;
      if (first < end) tiles = enclosing(tiles, {{first, y, z}, {end, y + 1, z + 1}});
    }
  }
  if (tiles.size(0) <= 0) return {};
  IndexBox box = enclosing(grid_.voxels_of(tiles.low), grid_.voxels_of(tiles.at(tiles.count() - 1)));
  for (int axis = 0; axis < 3; ++axis) {
    box.low[axis] = std::max(box.low[axis] - kCropMargin, grid_.voxels().low[axis]);
    box.high[axis] = std::min(box.high[axis] + kCropMargin, grid_.voxels().high[axis]);
  }
  return box;
}

std::vector<TilePiece> TileIndex::pieces(const TileSelection& held, const TileSelection& wanted) const {
  if (held.size() != entries_.size() || wanted.size() != entries_.size()) throw bad_tiles();
  std::vector<TilePiece> found;
  const uint8_t end = std::min<uint8_t>(std::ranges::max(wanted), kSections);
  for (uint8_t section = std::ranges::min(held); section < end; ++section) {
    uint32_t offset = starts_[section];
    for (const uint16_t tile : order_) {
      const uint32_t size = entries_[tile].bytes[section];
      if (held[tile] <= section && section < wanted[tile]) found.push_back({offset, size, tile, section});
      offset += size;
    }
  }
  return found;
}

}  // namespace dlvr
