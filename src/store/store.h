// A holder's disk: whole blocks and coarse regions. docs/formats.md describes the files.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "store/index.h"

namespace dlvr {

struct StoreOptions {
  std::filesystem::path dir;
  uint64_t limit_bytes = 0;  // 0: as much as the disk has.
};

// The caller has checked the bytes against the checksums and the geometry.
struct NewItem {
  PackItem item;
  LevelBytes levels;  // Empty where finer than the item.
};

// A level that is being read in pieces.
struct PartialRead {
  std::vector<float> values;  // It starts empty, but may have room.
  RunningChecksum checksum;
};

// Thread-safe. What it lists is synced. A copy that fails its checksum is never returned, and is no longer listed.
class Store {
 public:
  // Creates the folder if need be. Throws a Fault if it holds another version of the format.
  explicit Store(const StoreOptions& options) : Store(open_disk(options.dir), options.limit_bytes) {}
  Store(std::shared_ptr<Disk> disk, uint64_t limit_bytes);

  // These touch no disk, so the event loop may call them.
  bool has(const ItemKey& key) const { return index_.find(key).has_value(); }
  std::vector<BlockKey> blocks() const { return index_.blocks(); }
  std::vector<RegionKey> regions() const { return index_.regions(); }
  std::optional<Geometry> geometry_of(const ItemKey& key) const;  // Its shape and block edge alone.
  StoreUsage usage() const { return index_.usage(); }
  uint64_t store_id() const { return folder_.store_id(); }
  uint64_t boot_id() const { return folder_.boot_id(); }

  // Whether it has the block, cut from this geometry. If so, the block counts as recent.
  bool confirm(const BlockKey& key, const Geometry& geometry, Time now) { return index_.confirm(key, geometry, now); }

  // `listener` hears of every later change, in order, on the thread that made it. It must not call the store.
  void listen(std::function<void(const StoreChange&)> listener) { index_.listen(std::move(listener)); }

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
  void withdraw(std::span<const RegionKey> regions) { index_.withdraw(regions); }
  void drop_dataset(DatasetId dataset);

 private:
  using Place = StoreIndex::Place;

  Place place_of(const ItemKey& key, Level level) const;
  // False if the copy is damaged, and then it is gone.
  bool read_or_discard(const ItemKey& key, const Place& place, Level level, std::span<std::byte> bytes);
  void discard(const ItemKey& key, const Place& place);
  void evict_regions_for(uint64_t bytes);
  void reserve(uint64_t bytes, bool for_region);
  uint64_t room_given(uint64_t free_bytes, const StoreUsage& usage) const;
  void release(std::span<const Place> places);

  Folder folder_;
  StoreIndex index_;
  const uint64_t limit_bytes_;
  std::mutex reserving_;
  std::atomic<uint64_t> reserved_bytes_ = 0;  // For packs that are being written.
};

}  // namespace dlvr
