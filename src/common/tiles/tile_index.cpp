#include "common/tiles/tile_index.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "common/base/check.h"
#include "common/base/hash.h"

namespace dlvr {
namespace {

static_assert(sizeof(TileEntry) == 48);

// So that a level's offsets fit 32 bits, whatever its index says.
constexpr size_t kMostTiles = 1 << 15;

// Views mostly need the rough tiles, and seldom their last layers. So smooth tiles lie behind all of those.
bool is_smooth(const TileEntry& entry) { return entry.form.layers < 5; }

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

uint32_t piece_checksum(std::span<const std::byte> bytes) { return checksum(bytes); }

Fault bad_tiles() { return {FaultKind::bad_input, "bad_checksum", "a copy's bytes do not match their checksum"}; }

bool covers(const TileSelection& held, const TileSelection& wanted) {
  return std::ranges::equal(held, wanted, std::ranges::greater_equal());
}

size_t TileIndex::bytes_for(const IndexBox& voxels) {
  return sizeof(uint64_t) + sizeof(TileEntry) * TileGrid(voxels).size();
}

template <class Visit>
void TileIndex::for_each_piece(Visit visit) const {
  uint32_t offset = bytes_for(grid_.voxels());
  const auto smooth = std::ranges::partition_point(order_, [&](uint16_t tile) { return !is_smooth(entries_[tile]); });
  for (const auto tiles : {std::span(order_.begin(), smooth), std::span(smooth, order_.end())}) {
    for (uint8_t section = 0; section < kMaxSections; ++section) {
      for (const uint16_t tile : tiles) {
        const TileForm& form = entries_[tile].form;
        if (section > form.layers) continue;
        const uint32_t size = section == 0 ? form.top_bytes : layer_bytes_[tile];
        visit(TilePiece{offset, size, tile, section});
        offset += size;
      }
    }
  }
}

TileIndex::TileIndex(const IndexBox& voxels, uint64_t raw_checksum, std::span<const std::byte> bytes)
    : TileIndex(voxels, raw_checksum, checked_entries(voxels, raw_checksum, bytes)) {}

TileIndex::TileIndex(const IndexBox& voxels, uint64_t raw_checksum, std::vector<TileEntry> entries)
    : grid_(voxels),
      raw_checksum_(raw_checksum),
      entries_(std::move(entries)),
      order_(entries_.size()),
      coded_bytes_(bytes_for(voxels)) {
  DLVR_CHECK(voxels.count() > 0 && entries_.size() == grid_.size() && entries_.size() <= kMostTiles);
  layer_bytes_.reserve(entries_.size());
  for (const auto& [range, form, checksums] : entries_) {
    const int64_t count = grid_.voxels_of(grid_.tiles().at(layer_bytes_.size())).count();
    const int most_layers = count >= kLeastLayeredVoxels && form.shift == 0 ? kMaxLayers : 0;
    if (form.layers > most_layers || form.shift > 31 || std::isnan(range.low) || std::isnan(range.high))
      throw bad_tiles();
    coded_bytes_ += form.top_bytes + form.layers * layer_bytes_.emplace_back(layer_bytes(count));
  }
  std::iota(order_.begin(), order_.end(), 0);
  std::ranges::sort(order_, {}, [&](uint16_t tile) {
    return std::tuple(is_smooth(entries_[tile]), -entries_[tile].range.high, tile);
  });
}

void TileIndex::append_to(std::string& out) const {
  const auto bytes = std::as_bytes(std::span(entries_));
  const uint64_t sum = checksum(bytes, raw_checksum_);
  out.append(reinterpret_cast<const char*>(&sum), sizeof sum);
  out.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

uint64_t TileIndex::dither_seed(const IndexBox& tile_voxels, uint64_t raw_checksum) {
  return checksum(std::as_bytes(std::span(tile_voxels.low)), raw_checksum);
}

size_t TileIndex::memory_bytes() const {
  return sizeof *this + entries_.size() * (sizeof(TileEntry) + 2 * sizeof(uint16_t));
}

TileSelection TileIndex::everything() const {
  TileSelection selection(entries_.size());
  std::ranges::transform(entries_, selection.begin(), &TileEntry::sections);
  return selection;
}

TileSelection TileIndex::all_of(const IndexBox& box) const {
  TileSelection selection = nothing();
  const IndexBox tiles = grid_.tiles_meeting(box);
  for (int64_t n = 0; n < tiles.count(); ++n) {
    const int64_t tile = grid_.tiles().offset(tiles.at(n));
    selection[tile] = entries_[tile].sections();
  }
  return selection;
}

IndexBox TileIndex::crop_to(const TileSelection& selection) const {
  constexpr int kCropMargin = kStepReach + 1;
  IndexBox tiles{grid_.tiles().high, {}};
  auto depth = selection.begin();
  for (int z = 0; z < grid_.tiles().high[2]; ++z) {
    for (int y = 0; y < grid_.tiles().high[1]; ++y) {
      for (int x = 0; x < grid_.tiles().high[0]; ++x) {
        if (*depth++) tiles = enclosing(tiles, IndexBox::of({x, y, z}));
      }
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
  for_each_piece([&](const TilePiece& piece) {
    if (held[piece.tile] <= piece.section && piece.section < wanted[piece.tile]) found.push_back(piece);
  });
  return found;
}

}  // namespace dlvr
