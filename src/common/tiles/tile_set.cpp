#include "common/tiles/tile_set.h"

#include <algorithm>
#include <cstring>

#include "common/base/check.h"
#include "common/volume/left_out.h"

namespace dlvr {
namespace {

template <class Voxel>
void fill_with_no_data(const IndexBox& part, const IndexBox& box, std::span<Voxel> values) {
  constexpr Voxel kNoData = std::is_same_v<Voxel, float> ? kLeftOut : kLeftOutBits >> 16;
  const int left = std::max(part.low[0], box.low[0]), length = std::min(part.high[0], box.high[0]) - left;
  for (int z = std::max(part.low[2], box.low[2]); z < std::min(part.high[2], box.high[2]); ++z) {
    for (int y = std::max(part.low[1], box.low[1]); y < std::min(part.high[1], box.high[1]); ++y) {
      Voxel* const row = &values[box.offset({left, y, z})];
      int x = 0;
      for (; x + kTileSide <= length; x += kTileSide)
        std::fill_n(row + x, kTileSide, kNoData);  // This compiles to vectors.
      std::fill(row + x, row + length, kNoData);
    }
  }
}

template <class Voxel>
void copy_into(const IndexBox& part, const Voxel* from, const IndexBox& box, std::span<Voxel> values) {
  const int left = std::max(part.low[0], box.low[0]), length = std::min(part.high[0], box.high[0]) - left;
  for (int z = std::max(part.low[2], box.low[2]); z < std::min(part.high[2], box.high[2]); ++z) {
    for (int y = std::max(part.low[1], box.low[1]); y < std::min(part.high[1], box.high[1]); ++y)
      std::copy_n(from + part.offset({left, y, z}), length, &values[box.offset({left, y, z})]);
  }
}

template <class Voxel>
TileTarget<Voxel> target_in(const IndexBox& box, Voxel* first) {
  return {first, box.size(0), int64_t{box.size(0)} * box.size(1)};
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
    PieceChecksum stated = 0;
    const std::span section(next, piece.size - sizeof stated);
    std::memcpy(&stated, next + section.size(), sizeof stated);
    if (piece_checksum(section, index_->raw_checksum(), piece.tile, piece.section) != stated) throw bad_tiles();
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
  // Another holder's encoder may have coded the same voxels otherwise.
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

template <class Voxel>
void TileSet::decode_box(const TileSelection& selection, const IndexBox& box, std::span<Voxel> values, int bits) const {
  const TileGrid& grid = index_->grid();
  DLVR_CHECK(grid.voxels().contains(box) && std::ssize(values) == box.count() && selection.size() == depths_.size());
  const IndexBox tiles = grid.tiles_meeting(box);
  thread_local std::vector<Voxel> whole_tile;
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
    if (box.contains(part)) {
      decode_tile(tile, part, bits, target_in(box, &values[box.offset(part.low)]));
      continue;
    }
    whole_tile.resize(part.count());
    decode_tile(tile, part, bits, target_in(part, whole_tile.data()));
    copy_into(part, whole_tile.data(), box, values);
  }
}

void TileSet::decode(const TileSelection& selection, const IndexBox& box, std::span<float> values, int bits) const {
  decode_box(selection, box, values, bits);
}

void TileSet::decode(const TileSelection& selection, const IndexBox& box, std::span<uint16_t> values, int bits) const {
  decode_box(selection, box, values, bits);
}

template <class Voxel>
void TileSet::decode_tile(size_t tile, int bits, const TileTarget<Voxel>& target) const {
  decode_tile(tile, index_->grid().voxels_of(index_->grid().tiles().at(static_cast<int64_t>(tile))), bits, target);
}

template void TileSet::decode_tile(size_t, int, const TileTarget<float>&) const;
template void TileSet::decode_tile(size_t, int, const TileTarget<uint16_t>&) const;

void TileSet::decode_exactly(size_t tile, float* values) const {
  const IndexBox voxels = index_->grid().voxels_of(index_->grid().tiles().at(static_cast<int64_t>(tile)));
  decode_tile(tile, voxels, kEveryBit, target_in(voxels, values));
}

template <class Voxel>
void TileSet::decode_tile(size_t tile, const IndexBox& voxels, int bits, const TileTarget<Voxel>& target) const {
  DLVR_CHECK(depths_[tile] >= sections_for(bits));
  std::array<std::span<const std::byte>, kSections> sections;
  for (int n = 0; n < depths_[tile]; ++n)
    sections[n] = {sections_[tile][n], index_->entries()[tile].bytes[n] - sizeof(PieceChecksum)};
  if (!dlvr::decode_tile({voxels.size(0), voxels.size(1), voxels.size(2)}, sections, bits, target)) throw bad_tiles();
}

}  // namespace dlvr
