#include "holder/lending/own_tiles.h"

#include <spdlog/spdlog.h>

#include "common/base/fault.h"

namespace dlvr {

FindTiles own_tiles(const Store& store, std::function<TileSet(const BrickKey&, const ChooseTiles&)> read) {
  return [&store, read = std::move(read)](const BrickKey& key, const Geometry&,
                                          const ChooseTiles& choose) -> std::optional<CheckedTiles> {
    const BlockKey block{key.of, key.corner, key.fingerprint};
    if (!store.has(block)) return std::nullopt;
    try {
      return CheckedTiles{store.checksums_of(block), read(key, choose)};
    } catch (const Fault& fault) {
      spdlog::debug("cannot lend: {}", fault.what());
      return std::nullopt;
    }
  };
}

}  // namespace dlvr
