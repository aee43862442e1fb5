#pragma once

#include "holder/lending/loan.h"
#include "holder/store/store.h"

namespace dlvr {

// Reads the tiles of the blocks that a holder keeps. A copy that is absent, damaged or unreadable gives nothing.
FindTiles own_tiles(const Store& store, std::function<TileSet(const BrickKey&, const ChooseTiles&)> read);

}  // namespace dlvr
