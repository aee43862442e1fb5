#include "image/render/tile_source.h"

namespace dlvr {
namespace {

// A brick up to this size is made in place.
constexpr size_t kMostBytesAtOnce = 1 << 20;

static_assert(kTileSide == 1 << KnownRanges::kShift);

std::vector<BrickSource::Part> rows_of_tiles(const TileGrid& grid, const TileSelection& selection,
                                             const IndexBox& box) {
  std::vector<BrickSource::Part> parts;
  const IndexBox met = grid.tiles_meeting(box);
  for (Index3 at = met.low; at[2] < met.high[2]; ++at[2]) {
    for (at[1] = met.low[1]; at[1] < met.high[1]; ++at[1]) {
      const IndexBox tile = grid.voxels_of(at);
      IndexBox part = box;
      for (const int axis : {1, 2}) {
        part.low[axis] = std::max(box.low[axis], tile.low[axis]);
        part.high[axis] = std::min(box.high[axis], tile.high[axis]);
      }
      const auto depths = std::span(selection).subspan(grid.tiles().offset(at), met.size(0));
      parts.push_back({part, std::ranges::max(depths) == 0});
    }
  }
  return parts;
}

}  // namespace

BrickSource tile_source(Level level, const TileSet& tiles, const TileSelection& selection, const IndexBox& box,
                        int bits) {
  const TileGrid& grid = tiles.index().grid();
  const auto read = [&, bits](const IndexBox& part, auto values) { tiles.decode(selection, part, values, bits); };
  const auto range_around = [&, bits](const Index3& voxel) -> ValueRange {
    Index3 at{};
    for (int axis = 0; axis < 3; ++axis)
      at[axis] = std::min((voxel[axis] - grid.voxels().low[axis]) / kTileSide, grid.tiles().high[axis] - 1);
    const int64_t tile = grid.tiles().offset(at);
    if (selection[tile] == 0) return {1, 0};
    const auto [low, high] = with_bits(tiles.index().entries()[tile].range, bits);
    return {low, high};
  };
  BrickSource source{level, box, {{box}}, BrickSource::Read<float>(read), KnownRanges{grid.voxels().low, range_around}};
  if (voxel_bytes(bits) == sizeof(HalfWord)) source.read = BrickSource::Read<HalfWord>(read);
  if (voxel_bytes(bits) * box.count() > kMostBytesAtOnce) source.parts = rows_of_tiles(grid, selection, box);
  return source;
}

std::shared_ptr<const Brick> decode_brick(const Geometry& geometry, Level level, const TileSet& tiles,
                                          const TileSelection& selection, int bits) {
  const IndexBox box = tiles.index().crop_to(selection);
  if (box.count() == 0) return nullptr;
  return std::make_shared<const Brick>(geometry, tile_source(level, tiles, selection, box, bits));
}

}  // namespace dlvr
