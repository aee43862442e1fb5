#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>
#include <span>
#include <vector>

#include "common/base/time.h"
#include "holder/store/folder.h"

namespace dlvr {

// What one operation changed.
struct StoreChange {
  std::vector<RegionKey> regions_added, regions_removed;
  std::vector<BlockKey> blocks_removed;
  std::vector<PartKey> parts_removed;
  bool damage = false;  // The removed ones were found damaged or gone, and not dropped on purpose.
};

struct StoreUsage {
  uint64_t items = 0;
  uint64_t block_bytes = 0, region_bytes = 0;
  uint64_t part_bytes = 0;                      // The regions' bytes include these.
  uint64_t damaged_copies = 0;                  // Found since the start.
  std::map<DatasetId, uint64_t> dataset_bytes;  // Blocks and regions together.
};

// A block, a region, a bundle or one of its parts. Keys sort by timestep.
struct ItemKey {
  ItemKey() = default;
  ItemKey(const BlockKey& key) : of(key.of), id(key.block), fingerprint(key.fingerprint) {}
  ItemKey(const RegionKey& key)
      : of(key.of), finest(key.is_bundle() ? kLevels : key.finest), id(key.corner), fingerprint(key.content) {}
  ItemKey(const PartKey& key)
      : of(key.of), part(static_cast<Part>(key.octant)), id(key.block), fingerprint(key.content) {}
  // Not for a part.
  ItemKey(const TimestepKey& of, const PackItem& item);
  ItemKey(const PackTable& table, size_t slot);
  // All else is only a cache.
  bool is_block() const { return finest == 0 && part == kWholeBlock; }
  BlockKey as_block() const { return {of, id, fingerprint}; }
  auto operator<=>(const ItemKey&) const = default;

  TimestepKey of;
  Level finest = 0;  // As in PackItem.
  Part part = kWholeBlock;
  BlockId id = 0;
  Fingerprint fingerprint = 0;
};

// The item itself, or all that its bundle has.
std::vector<ItemKey> keys_kept_with(const PackTable& table, size_t slot);

// Which items a store has, and in which packs. Thread-safe, and touches no disk. Store describes the calls that it
// passes on. A bundle and its parts are listed all together or not at all.
class StoreIndex {
 public:
  struct Place {
    std::shared_ptr<Pack> pack;
    size_t slot = 0;
    Time recent;
    bool withdrawn = false;

    const PackItem& item() const { return pack->table.items[slot]; }
    IndexBox box(Level level) const { return pack->table.box(slot, level); }
    uint64_t bytes(Level level) const { return pack->bytes(slot, level, level); }
    uint64_t bytes() const { return pack->table.bytes(item()); }
  };

  std::optional<Place> find(const ItemKey& key) const;
  std::vector<BlockKey> blocks() const;
  std::vector<RegionKey> regions() const;
  std::vector<ItemKey> items() const;
  std::vector<ItemKey> items_of(DatasetId dataset) const;
  std::set<DatasetId> datasets_withheld() const;
  std::vector<std::shared_ptr<Pack>> packs_to_list() const;
  std::map<std::shared_ptr<Pack>, std::vector<ItemKey>> items_by_pack() const;
  // The listed items in the packs of earlier releases, pack by pack.
  std::vector<std::vector<ItemKey>> old_items() const;
  StoreUsage usage() const;

  void listen(std::function<void(const StoreChange&)> listener);
  bool confirm(const BlockKey& key, const BlockTree& tree, Time now);
  void withdraw(std::span<const RegionKey> regions);
  void count_damaged(uint64_t copies);

  // No longer lists the copy in `place`, and announces it as lost. Its bytes stay until a good copy is admitted or
  // the item is dropped. False if that copy was not listed.
  bool withhold(const ItemKey& key, const Place& place);

  // These give the places whose space should be given back.
  [[nodiscard]] std::vector<Place> admit(const std::shared_ptr<Pack>& pack, Time now);
  // Lists the pack's items in place of their old twins, and leaves out those that have none.
  [[nodiscard]] std::vector<Place> admit_converted(const std::shared_ptr<Pack>& pack);
  [[nodiscard]] std::vector<Place> remove_if(std::span<const ItemKey> keys,
                                             const std::function<bool(const Place&)>& wanted);

 private:
  // With the mutex held.
  void count_bytes(const ItemKey& key, int64_t change);
  // Keeps the converted one of two copies, or else the listed one. Gives the other.
  Place choose_twin(const ItemKey& key, Place& listed, Place other);
  void unlist(const ItemKey& key, StoreChange& change);
  bool is_welcome(const Pack& bundle) const;
  void take_withheld(const ItemKey& key, std::vector<Place>& places);
  void announce(const StoreChange& change) const;

  mutable std::mutex mutex_;
  std::map<ItemKey, Place> index_;
  std::multimap<ItemKey, Place> withheld_;
  StoreUsage usage_;
  std::vector<std::function<void(const StoreChange&)>> listeners_;
};

}  // namespace dlvr
