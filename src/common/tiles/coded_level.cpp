#include "common/tiles/coded_level.h"

#include "common/base/check.h"
#include "common/base/hash.h"
#include "common/base/huge_pages.h"
#include "common/tiles/tile_set.h"
#include "common/volume/voxels.h"

namespace dlvr {
namespace {

IndexBox within_reach(IndexBox part, const IndexBox& whole) {
  for (int axis = 0; axis < 3; ++axis) {
    part.low[axis] = std::max(part.low[axis] - kStepReach, whole.low[axis]);
    part.high[axis] = std::min(part.high[axis] + kStepReach, whole.high[axis]);
  }
  return part;
}

// Gives the voxels of each layer of tiles.
template <class Visit>
void for_each_layer(const TileGrid& grid, const std::function<void()>& pace, Visit visit) {
  int64_t unpaced = 0;
  for (Index3 tile = grid.tiles().low; tile[2] < grid.tiles().high[2]; ++tile[2]) {
    IndexBox layer = grid.voxels();
    layer.low[2] = grid.voxels_of(tile).low[2];
    layer.high[2] = grid.voxels_of(tile).high[2];
    visit(layer);
    unpaced += layer.count();
    if (!pace || unpaced < kPacedVoxels) continue;
    unpaced = 0;
    pace();
  }
}

}  // namespace

uint64_t encode_level(const IndexBox& box, std::span<const float> values, std::string& out,
                      const std::function<void()>& on_read, const std::function<void()>& pace) {
  DLVR_CHECK(std::ssize(values) == box.count());
  const uint64_t raw_checksum = checksum(std::as_bytes(values));
  const TileGrid grid(box);
  std::vector<TileEntry> entries(grid.size());
  std::vector<size_t> next_byte(grid.size());
  std::vector<float> around, own;
  TileSections sections;
  std::string by_tile;
  reserve_huge(by_tile, ample_coded_bytes(values.size_bytes()));
  for (size_t tile = 0; tile < grid.size(); ++tile) {
    const IndexBox part = grid.voxels_of(grid.tiles().at(tile)), reach = within_reach(part, box);
    around.resize(reach.count());
    own.resize(part.count());
    copy_overlap(box, values, reach, around);
    copy_overlap(reach, around, part, own);
    TileEntry& entry = entries[tile];
    next_byte[tile] = by_tile.size();
    entry.range = finite_range(around);
    encode_tile({part.size(0), part.size(1), part.size(2)}, own, sections);
    for (int n = 0; n < kSections; ++n) {
      const PieceChecksum sum = piece_checksum(std::as_bytes(std::span(sections[n])), raw_checksum, tile, n);
      by_tile.append(sections[n]).append(reinterpret_cast<const char*>(&sum), sizeof sum);
      entry.bytes[n] = sections[n].size() + sizeof sum;
    }
    if (pace) pace();
  }
  if (on_read) on_read();
  const TileIndex index(box, raw_checksum, std::move(entries));
  if (const size_t size = out.size() + index.coded_bytes(); size > out.capacity()) reserve_huge(out, size);
  index.append_to(out);
  for (const TilePiece& piece : index.pieces(index.nothing(), index.everything())) {
    out.append(by_tile, next_byte[piece.tile], piece.size);
    next_byte[piece.tile] += piece.size;
  }
  return raw_checksum;
}

void check_level(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> coded) {
  TileSet::viewing(box, raw_checksum, coded);
}

void decode_level(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> coded, std::span<float> values,
                  const std::function<void()>& pace) {
  const TileSet set = TileSet::viewing(box, raw_checksum, coded);
  for_each_layer(set.index().grid(), pace, [&](const IndexBox& layer) {
    set.decode(set.depths(), layer, values.subspan(box.offset(layer.low), layer.count()));
  });
  if (checksum(std::as_bytes(values)) != raw_checksum) throw bad_tiles();
}

void check_ranges(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> coded,
                  std::span<const float> values, const std::function<void()>& pace) {
  const TileIndex index(box, raw_checksum, coded);
  const TileGrid& grid = index.grid();
  std::vector<float> around;
  for_each_layer(grid, pace, [&](const IndexBox& layer) {
    const IndexBox tiles = grid.tiles_meeting(layer);
    for (int64_t n = 0; n < tiles.count(); ++n) {
      const IndexBox reach = within_reach(grid.voxels_of(tiles.at(n)), box);
      around.resize(reach.count());
      copy_overlap(box, values, reach, around);
      const TileRange found = finite_range(around), stated = index.entries()[grid.tiles().offset(tiles.at(n))].range;
      if (found.low != stated.low || found.high != stated.high) throw bad_tiles();
    }
  });
}

}  // namespace dlvr
