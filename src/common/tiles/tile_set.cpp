#include "common/tiles/tile_set.h"

#include <algorithm>
#include <cmath>

#include "common/base/check.h"
#include "common/volume/left_out.h"
#include "common/volume/voxels.h"

namespace dlvr {
namespace {

void fill_with_no_data(const IndexBox& part, const IndexBox& box, std::span<float> values) {
  const int left = std::max(part.low[0], box.low[0]), length = std::min(part.high[0], box.high[0]) - left;
  for (int z = std::max(part.low[2], box.low[2]); z < std::min(part.high[2], box.high[2]); ++z) {
    for (int y = std::max(part.low[1], box.low[1]); y < std::min(part.high[1], box.high[1]); ++y) {
      float* const row = &values[box.offset({left, y, z})];
      int x = 0;
      for (; x + kTileSide <= length; x += kTileSide)
        std::fill_n(row + x, kTileSide, kLeftOut);  // This compiles to vectors.
      std::fill(row + x, row + length, kLeftOut);
    }
  }
}

}  // namespace

TileSet::TileSet(std::shared_ptr<const TileIndex> index)
    : index_(std::move(index)), depths_(index_->nothing()), sections_(depths_.size()) {}

TileSet::TileSet(const IndexBox& voxels, uint64_t raw_checksum, std::string coded) {
  const auto buffer = std::make_shared<const std::string>(std::move(coded));
  *this = viewing(voxels, raw_checksum, std::as_bytes(std::span(*buffer)));
  buffers_.push_back(buffer);
}

TileSet TileSet::viewing(const IndexBox& voxels, uint64_t raw_checksum, std::span<const std::byte> coded) {
  TileSet set(std::make_shared<const TileIndex>(voxels, raw_checksum, coded));
  set.point_at(set.lacking(set.index().everything()), coded.subspan(TileIndex::bytes_for(voxels)));
  return set;
}

size_t TileSet::memory_bytes() const {
  size_t bytes = sizeof *this + index_->memory_bytes() + depths_.size() * (1 + sizeof sections_[0]);
  for (const auto& buffer : buffers_) bytes += buffer->capacity();
  return bytes;
}

void TileSet::add(std::span<const TilePiece> pieces, std::string bytes) {
  buffers_.reserve(buffers_.size() + 1);
  auto buffer = std::make_shared<const std::string>(std::move(bytes));
  point_at(pieces, std::as_bytes(std::span(*buffer)));
  buffers_.push_back(std::move(buffer));
}

void TileSet::add_in_place(std::span<const TilePiece> pieces, std::span<const std::byte> coded) {
  for (const TilePiece& piece : pieces) point_at({&piece, 1}, coded.subspan(piece.offset, piece.size));
}

void TileSet::point_at(std::span<const TilePiece> pieces, std::span<const std::byte> bytes) {
  if (bytes.size() != bytes_of(pieces)) throw bad_tiles();
  const std::byte* next = bytes.data();
  for (const TilePiece& piece : pieces) {
    if (piece_checksum({next, piece.size}) != index_->entries()[piece.tile].checksums[piece.section]) throw bad_tiles();
    next += piece.size;
  }
  next = bytes.data();
  for (const TilePiece& piece : pieces) {
    DLVR_CHECK(piece.section == depths_[piece.tile]);
    sections_[piece.tile][depths_[piece.tile]++] = next;
    next += piece.size;
  }
}

void TileSet::merge(const TileSet& other) {
  // Another holder's encoder may have chosen other layers for the same voxels.
  const auto entries = [](const TileSet& set) { return std::as_bytes(std::span(set.index_->entries())); };
  if (index_ != other.index_ && !std::ranges::equal(entries(*this), entries(other))) return;
  if (covers(depths_, other.depths_)) return;
  if (covers(other.depths_, depths_)) {
    *this = other;
    return;
  }
  for (size_t tile = 0; tile < depths_.size(); ++tile) {
    for (uint8_t& depth = depths_[tile]; depth < other.depths_[tile]; ++depth)
      sections_[tile][depth] = other.sections_[tile][depth];
  }
  for (const auto& buffer : other.buffers_) {
    if (std::ranges::find(buffers_, buffer) == buffers_.end()) buffers_.push_back(buffer);
  }
}

void TileSet::append(std::span<const TilePiece> pieces, std::string& out) const {
  for (const TilePiece& piece : pieces) {
    DLVR_CHECK(piece.section < depths_[piece.tile]);
    out.append(reinterpret_cast<const char*>(sections_[piece.tile][piece.section]), piece.size);
  }
}

void TileSet::decode(const TileSelection& selection, const IndexBox& box, std::span<float> values) const {
  const TileGrid& grid = index_->grid();
  DLVR_CHECK(grid.voxels().contains(box) && std::ssize(values) == box.count() && covers(depths_, selection));
  const IndexBox tiles = grid.tiles_meeting(box);
  thread_local std::vector<float> whole_tile;
  for (int64_t n = 0; n < tiles.count(); ++n) {
    Index3 at = tiles.at(n);
    const int64_t tile = grid.tiles().offset(at);
    IndexBox part = grid.voxels_of(at);
    if (selection[tile] == 0) {
      for (int64_t next = tile + 1; ++at[0] < tiles.high[0] && selection[next] == 0; ++next, ++n)
        part.high = grid.voxels_of(at).high;
      fill_with_no_data(part, box, values);
      continue;
    }
    const bool is_inside = box.contains(part);
    if (!is_inside) whole_tile.resize(part.count());
    const IndexBox& to = is_inside ? box : part;
    const TileTarget target{is_inside ? &values[box.offset(part.low)] : whole_tile.data(), to.size(0),
                            int64_t{to.size(0)} * to.size(1)};
    decode(tile, part, selection[tile], target);
    if (!is_inside) copy_overlap(part, whole_tile, box, values);
  }
}

void TileSet::decode_exactly(size_t tile, float* values) const {
  DLVR_CHECK(depths_[tile] == index_->entries()[tile].sections());
  const IndexBox voxels = index_->grid().voxels_of(index_->grid().tiles().at(static_cast<int64_t>(tile)));
  decode(tile, voxels, depths_[tile], {values, voxels.size(0), int64_t{voxels.size(0)} * voxels.size(1)});
}

void TileSet::decode(size_t tile, const IndexBox& voxels, size_t sections, const TileTarget& target) const {
  if (!decode_tile({voxels.size(0), voxels.size(1), voxels.size(2)}, index_->entries()[tile].form,
                   TileIndex::dither_seed(voxels, index_->raw_checksum()), std::span(sections_[tile]).first(sections),
                   target))
    throw bad_tiles();
}

}  // namespace dlvr
