// A holder's disk: whole blocks and coarse regions. docs/formats.md describes the files.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "volume/keys.h"
#include "volume/voxels.h"

namespace dlvr {

// What one operation changed.
struct StoreChange {
  std::vector<RegionKey> regions_added, regions_removed;
  std::vector<BlockKey> blocks_removed;
  bool damage = false;  // The removed ones were found damaged or gone, and not dropped on purpose.
};

struct StoreOptions {
  std::filesystem::path dir;
  uint64_t limit_bytes = 0;  // 0: as much as the disk has.
};

// Thread-safe. What it lists is synced. A copy that fails its checksum is never returned, and is no longer listed.
class Store {
 public:
  // Creates the folder if need be. Throws a Fault if it holds a newer format.
  explicit Store(StoreOptions options);
  ~Store();

  // These touch no disk, so the event loop may call them.
  bool has(const BlockKey& key) const;
  bool has(const RegionKey& key) const;
  std::vector<RegionKey> regions() const;

  // One level with its border, checked. Throws a not_found Fault, with the reason "absent" or "damaged".
  Voxels read(const BlockKey& key, Level level);
  Voxels read(const RegionKey& key, Level level);

  // `listener` hears of every later change, in order, on the thread that made it. It must not call the store.
  void listen(std::function<void(const StoreChange&)> listener);
};

}  // namespace dlvr
