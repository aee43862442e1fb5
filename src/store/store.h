// A holder's disk: whole blocks and coarse regions. docs/formats.md describes the files.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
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

struct StoreOptions {
  std::filesystem::path dir;
  uint64_t limit_bytes = 0;  // 0: as much as the disk has.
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
  auto operator<=>(const ItemKey&) const = default;

  TimestepKey of;
  Level finest = 0;
  BlockId id = 0;
  Fingerprint fingerprint = 0;
};

// The caller has checked the bytes against the checksums and the geometry.
struct NewItem {
  PackItem item;
  LevelBytes levels;  // Empty where finer than the item.
};

// A level that is being read in pieces.
class PartialRead {
 private:
  friend class Store;
  Voxels voxels_;
  RunningChecksum checksum_;
};

// Thread-safe. What it lists is synced. A copy that fails its checksum is never returned, and is no longer listed.
class Store {
 public:
  // Creates the folder if need be. Throws a Fault if it holds another version of the format.
  explicit Store(const StoreOptions& options) : Store(open_disk(options.dir), options.limit_bytes) {}
  Store(std::shared_ptr<Disk> disk, uint64_t limit_bytes);

  // These touch no disk, so the event loop may call them.
  bool has(const ItemKey& key) const;
  std::vector<BlockKey> blocks() const;
  std::vector<RegionKey> regions() const;
  std::optional<Geometry> geometry_of(const ItemKey& key) const;  // Its shape and block edge alone.
  StoreUsage usage() const;
  uint64_t store_id() const { return folder_.store_id(); }
  uint64_t boot_id() const { return folder_.boot_id(); }

  // Whether it has the block, cut from this geometry. If so, the block counts as recent.
  bool confirm(const BlockKey& key, const Geometry& geometry, Time now);

  // `listener` hears of every later change, in order, on the thread that made it. It must not call the store.
  void listen(std::function<void(const StoreChange&)> listener);

  // For blocks, which push regions out if they must.
  uint64_t room_bytes() const;

  // One level with its border, checked. Throws a not_found Fault, with the reason "absent" or "damaged".
  Voxels read(const ItemKey& key, Level level);
  // The same, up to `most_bytes` at a time. Gives the level with its last piece.
  std::optional<Voxels> read_more(const ItemKey& key, Level level, size_t most_bytes, PartialRead& partial);

  // Appends these levels to `bytes`, and gives the item's checksums. Does neither if it is absent or damaged.
  std::optional<LevelChecksums> append(const ItemKey& key, Level finest, Level coarsest, std::string& bytes);
  // How much that would append.
  uint64_t bytes_of(const ItemKey& key, Level finest, Level coarsest) const;

  // Reads every level, and the pack's table. False if the item is absent or damaged.
  bool verify(const ItemKey& key, const Pace& pace);

  // Returns once all are synced; they count as recent from `now`. Throws a Fault: "disk_full" or "disk_failed".
  void put(const TimestepKey& of, const Geometry& geometry, std::span<const NewItem> items, Time now, const Pace& pace);

  // Drops those that were last put or confirmed before `spare_from`. What the store started with dates from its start.
  void drop(std::span<const ItemKey> keys, Time spare_from = Time::max());
  // No longer lists these, and announces them as removed. They can still be read until they are dropped.
  void withdraw(std::span<const RegionKey> regions);
  void drop_dataset(DatasetId dataset);

 private:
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
  Place place_of(const ItemKey& key, Level level) const;
  // False if the copy is damaged, and then it is gone.
  bool read_or_discard(const ItemKey& key, const Place& place, Level level, std::span<std::byte> bytes);
  void discard(const ItemKey& key, const Place& place);
  void evict_regions_for(uint64_t bytes);
  void reserve(uint64_t bytes, bool for_region);
  void unreserve(uint64_t bytes);
  void admit(const std::shared_ptr<Pack>& pack, Time now);
  size_t remove_if(std::span<const ItemKey> keys, bool damage, const std::function<bool(const Place&)>& wanted);
  void release(std::span<const Place> places);

  // With the mutex held.
  uint64_t room_given(uint64_t free_bytes) const;
  uint64_t& bytes_like(const ItemKey& key) { return key.finest == 0 ? usage_.block_bytes : usage_.region_bytes; }
  void announce(const StoreChange& change) const;

  Folder folder_;
  const uint64_t limit_bytes_;
  mutable std::mutex mutex_;  // Never held across a call on the disk.
  std::map<ItemKey, Place> index_;
  StoreUsage usage_;
  uint64_t reserved_bytes_ = 0;
  std::vector<std::function<void(const StoreChange&)>> listeners_;
};

}  // namespace dlvr
