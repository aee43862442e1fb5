#pragma once

#include <memory>

#include "common/tiles/tile_index.h"

namespace dlvr {

// Some sections of a level's tiles, in memory and checked. Copies share their bytes.
class TileSet {
 public:
  explicit TileSet(std::shared_ptr<const TileIndex> index);
  // All of a coded level. Throws bad_tiles().
  TileSet(const IndexBox& voxels, uint64_t raw_checksum, std::string coded);
  // The same, but `coded` must outlive the set and its copies.
  static TileSet viewing(const IndexBox& voxels, uint64_t raw_checksum, std::span<const std::byte> coded);

  const TileIndex& index() const { return *index_; }
  const std::shared_ptr<const TileIndex>& shared_index() const { return index_; }
  const TileSelection& depths() const { return depths_; }
  size_t memory_bytes() const;

  std::vector<TilePiece> lacking(const TileSelection& wanted) const { return index_->pieces(depths_, wanted); }

  // `pieces` are the first few that lacking() gave, and `bytes` has them back to back. Throws bad_tiles(), and then
  // has added nothing.
  void add(std::span<const TilePiece> pieces, std::string bytes);
  // The same, but they lie at their offsets in `coded`, which must outlive the set and its copies. If it throws, it
  // has added those before the bad one.
  void add_in_place(std::span<const TilePiece> pieces, std::span<const std::byte> coded);
  // Takes what another set of the same level has more.
  void merge(const TileSet& other);

  // Appends pieces that it holds, back to back.
  void append(std::span<const TilePiece> pieces, std::string& out) const;

  // Fills `values` with a box of the level, as decode_tile gives it. Tiles that `selection` leaves out become kLeftOut,
  // a NaN. Of the others, the set has enough for so many bits. Throws bad_tiles().
  void decode(const TileSelection& selection, const IndexBox& box, std::span<float> values, int bits = kEveryBit) const;
  void decode(const TileSelection& selection, const IndexBox& box, std::span<uint16_t> values, int bits) const;
  // Likewise one whole tile, as floats or half-words.
  template <class Voxel>
  void decode_tile(size_t tile, int bits, const TileTarget<Voxel>& target) const;
  // One tile that it holds whole, x fastest. Throws likewise.
  void decode_exactly(size_t tile, float* values) const;

 private:
  template <class Voxel>
  void decode_box(const TileSelection& selection, const IndexBox& box, std::span<Voxel> values, int bits) const;
  template <class Voxel>
  void decode_tile(size_t tile, const IndexBox& voxels, int bits, const TileTarget<Voxel>& target) const;
  void point_at(std::span<const TilePiece> pieces, std::span<const std::byte> bytes);

  std::shared_ptr<const TileIndex> index_;
  TileSelection depths_;
  std::vector<std::array<const std::byte*, kSections>> sections_;
  std::vector<std::shared_ptr<const std::string>> buffers_;
};

}  // namespace dlvr
