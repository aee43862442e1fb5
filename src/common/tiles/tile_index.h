// The index of a coded level: what its tiles hold, and where their sections lie. See docs/internals/tiles.md.
#pragma once

#include <vector>

#include "common/base/fault.h"
#include "common/tiles/tile_code.h"

namespace dlvr {

// How a box of voxels is cut. Along each axis the last tile takes the remainder, unless that is half a tile or more.
class TileGrid {
 public:
  explicit TileGrid(const IndexBox& voxels);

  const IndexBox& voxels() const { return voxels_; }
  const IndexBox& tiles() const { return tiles_; }
  size_t size() const { return tiles_.count(); }
  IndexBox voxels_of(const Index3& tile) const;
  // The tiles that hold some voxel of the box.
  IndexBox tiles_meeting(const IndexBox& box) const;

 private:
  IndexBox voxels_, tiles_;
};

IndexBox enclosing(IndexBox box, const IndexBox& other);

// A step's two samples draw on voxels at most this far apart.
constexpr int kStepReach = 2;

// As it is stored.
struct TileEntry {
  TileRange range;                          // Of the tile, and of the voxels within kStepReach of it.
  std::array<uint16_t, kSections> bytes{};  // Of its pieces.
};

// For each tile, a number of its sections: 0 leaves it out, and kSections are exact.
using TileSelection = std::vector<uint8_t>;

// One section of one tile, followed by its checksum. The offset counts from the start of the index.
struct TilePiece {
  uint32_t offset = 0, size = 0;
  uint16_t tile = 0;
  uint8_t section = 0;
};

size_t bytes_of(std::span<const TilePiece> pieces);

// It ties a section to its place, and to the checksum of the level's floats.
using PieceChecksum = uint32_t;
PieceChecksum piece_checksum(std::span<const std::byte> section_bytes, uint64_t raw_checksum, size_t tile, int section);

// What every check of coded bytes throws.
Fault bad_tiles();

class TileIndex {
 public:
  static size_t bytes_for(const IndexBox& voxels);

  // `bytes` begin with the index. `raw_checksum` is that of the level's floats, which ties the index to the block's
  // fingerprint. Throws bad_tiles().
  TileIndex(const IndexBox& voxels, uint64_t raw_checksum, std::span<const std::byte> bytes);
  TileIndex(const IndexBox& voxels, uint64_t raw_checksum, std::vector<TileEntry> entries);
  void append_to(std::string& out) const;

  const TileGrid& grid() const { return grid_; }
  uint64_t raw_checksum() const { return raw_checksum_; }
  const std::vector<TileEntry>& entries() const { return entries_; }
  size_t coded_bytes() const { return starts_.back(); }  // Of the index and all tiles.
  size_t memory_bytes() const;

  TileSelection nothing() const { return TileSelection(entries_.size()); }
  TileSelection everything() const { return all_for(kEveryBit); }
  // Every tile, as far as it takes to know so many bits.
  TileSelection all_for(int bits) const { return TileSelection(entries_.size(), sections_for(bits)); }
  // Exactly the tiles that meet the box.
  TileSelection all_of(const IndexBox& box) const;
  // The part of the level that a brick of these tiles takes. It is empty if there are none.
  IndexBox crop_to(const TileSelection& selection) const;

  // Those that `wanted` has beyond `held`, in the order in which they lie.
  std::vector<TilePiece> pieces(const TileSelection& held, const TileSelection& wanted) const;

 private:
  TileGrid grid_;
  uint64_t raw_checksum_;
  std::vector<TileEntry> entries_;
  std::vector<uint16_t> order_;                   // Of the tiles, within each section.
  std::array<uint32_t, kSections + 1> starts_{};  // Of each section's pieces, and the end.
};

// Whether `held` has all of `wanted`.
bool covers(const TileSelection& held, const TileSelection& wanted);

}  // namespace dlvr
