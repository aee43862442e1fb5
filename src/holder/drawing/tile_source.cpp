#include "holder/drawing/tile_source.h"

#include "common/protocol/brick_key.h"

namespace dlvr {

BrickSource tile_source(const TileSet& tiles, const TileSelection& selection, const IndexBox& box, int bits) {
  const TileGrid& grid = tiles.index().grid();
  BrickSource source{.read = [&, bits](Voxels& part) { tiles.decode(selection, part.box, part.values, bits); }};
  if (sizeof(float) * box.count() < kLargeBrickBytes) {
    source.parts = {{box}};
    return source;
  }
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
      source.parts.push_back({part, std::ranges::max(depths) == 0});
    }
  }
  return source;
}

}  // namespace dlvr
