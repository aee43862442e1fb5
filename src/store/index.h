#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <span>
#include <vector>

#include "base/time.h"
#include "store/folder.h"

namespace dlvr {

// What one operation changed.
struct StoreChange {
  std::vector<RegionKey> regions_added, regions_removed;
  std::vector<BlockKey> blocks_removed;
  bool damage = false;  // The removed ones were found damaged or gone, and not dropped on purpose.
};

struct StoreUsage {
  uint64_t items = 0;
  uint64_t block_bytes = 0, region_bytes = 0;
  uint64_t damaged_copies = 0;  // Found since the start.
};

// A block or a region. Keys sort by timestep, with its blocks first.
struct ItemKey {
  ItemKey() = default;
  ItemKey(const BlockKey& key) : of(key.of), id(key.block), fingerprint(key.fingerprint) {}
  ItemKey(const RegionKey& key) : of(key.of), finest(key.finest), id(key.corner), fingerprint(key.content) {}
  ItemKey(const TimestepKey& of, const PackItem& item);
  BlockKey as_block() const { return {of, id, fingerprint}; }
  RegionKey as_region() const { return {of, finest, id, fingerprint}; }
  auto operator<=>(const ItemKey&) const = default;

  TimestepKey of;
  Level finest = 0;
  BlockId id = 0;
  Fingerprint fingerprint = 0;
};

// Which items a store has, and in which packs. Thread-safe, and touches no disk. Store describes the calls that it
// passes on.
class StoreIndex {
 public:
  struct Place {
    std::shared_ptr<Pack> pack;
    size_t slot = 0;
    Time recent;
    bool withdrawn = false;

    const PackItem& item() const { return pack->table.items[slot]; }
    IndexBox box(Level level) const { return stored_box(pack->table.geometry, pack->table.blocks(item()), level); }
    uint64_t bytes() const { return pack->offsets[slot + 1] - pack->offsets[slot]; }
  };

  std::optional<Place> find(const ItemKey& key) const;
  std::vector<BlockKey> blocks() const;
  std::vector<RegionKey> regions() const;
  std::vector<ItemKey> items_of(DatasetId dataset) const;
  StoreUsage usage() const;

  void listen(std::function<void(const StoreChange&)> listener);
  bool confirm(const BlockKey& key, const Geometry& geometry, Time now);
  void withdraw(std::span<const RegionKey> regions);
  void count_damaged(uint64_t copies);

  // Both give the places whose space should be given back.
  [[nodiscard]] std::vector<Place> admit(const std::shared_ptr<Pack>& pack, Time now);
  [[nodiscard]] std::vector<Place> remove_if(std::span<const ItemKey> keys, bool damage,
                                             const std::function<bool(const Place&)>& wanted);

 private:
  // With the mutex held.
  uint64_t& bytes_like(const ItemKey& key) { return key.finest == 0 ? usage_.block_bytes : usage_.region_bytes; }
  void announce(const StoreChange& change) const;

  mutable std::mutex mutex_;
  std::map<ItemKey, Place> index_;
  StoreUsage usage_;
  std::vector<std::function<void(const StoreChange&)>> listeners_;
};

}  // namespace dlvr
