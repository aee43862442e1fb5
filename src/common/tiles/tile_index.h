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
  TileRange range;  // Of the tile, and of the voxels within kStepReach of it.
  TileForm form;
  std::array<uint32_t, kMaxSections> checksums{};

  int sections() const { return 1 + form.layers; }
};

// For each tile, a number of its sections: 0 leaves it out, 1 is its top alone, and all of them are exact.
using TileSelection = std::vector<uint8_t>;

// One section of one tile. The offset counts from the start of the index.
struct TilePiece {
  uint32_t offset = 0, size = 0;
  uint16_t tile = 0;
  uint8_t section = 0;
};

size_t bytes_of(std::span<const TilePiece> pieces);
uint32_t piece_checksum(std::span<const std::byte> bytes);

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

  static uint64_t dither_seed(const IndexBox& tile_voxels, uint64_t raw_checksum);

  const TileGrid& grid() const { return grid_; }
  uint64_t raw_checksum() const { return raw_checksum_; }
  const std::vector<TileEntry>& entries() const { return entries_; }
  size_t coded_bytes() const { return coded_bytes_; }  // Of the index and all tiles.
  size_t memory_bytes() const;

  TileSelection nothing() const { return TileSelection(entries_.size()); }
  TileSelection everything() const;
  // Exactly the tiles that meet the box.
  TileSelection all_of(const IndexBox& box) const;
  // The part of the level that a brick of these tiles takes. It is empty if there are none.
  IndexBox crop_to(const TileSelection& selection) const;

  // Those that `wanted` has beyond `held`, in the order in which they lie.
  std::vector<TilePiece> pieces(const TileSelection& held, const TileSelection& wanted) const;

 private:
  template <class Visit>
  void for_each_piece(Visit visit) const;

  TileGrid grid_;
  uint64_t raw_checksum_;
  std::vector<TileEntry> entries_;
  std::vector<uint16_t> order_, layer_bytes_;
  size_t coded_bytes_ = 0;
};

// Whether `held` has all of `wanted`.
bool covers(const TileSelection& held, const TileSelection& wanted);

}  // namespace dlvr
