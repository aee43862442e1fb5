#pragma once

#include "common/tiles/tile_set.h"
#include "image/render/brick.h"

namespace dlvr {

// Of a brick with so many bits.
constexpr size_t voxel_bytes(int bits) { return bits <= kMostHalfWordBits ? sizeof(HalfWord) : sizeof(float); }

// Decodes a box of the level, a row of tiles at a time. The tiles and the selection must outlive it. It throws as
// TileSet::decode does.
BrickSource tile_source(Level level, const TileSet& tiles, const TileSelection& selection, const IndexBox& box,
                        int bits);

// The least brick that holds the selection. Null if that is empty.
std::shared_ptr<const Brick> decode_brick(const Geometry& geometry, Level level, const TileSet& tiles,
                                          const TileSelection& selection, int bits);

}  // namespace dlvr
