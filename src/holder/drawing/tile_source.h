#pragma once

#include "common/tiles/tile_set.h"
#include "image/render/brick.h"

namespace dlvr {

// Decodes a box of the level, a row of tiles at a time. The tiles and the selection must outlive it. It throws as
// TileSet::decode does.
BrickSource tile_source(const TileSet& tiles, const TileSelection& selection, const IndexBox& box,
                        int bits = kEveryBit);

}  // namespace dlvr
