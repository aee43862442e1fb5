// The files of a store, and the order of writes and syncs that makes each change safe against a power cut.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "holder/store/disk.h"
#include "holder/store/pack.h"

namespace dlvr {

// Called between small pieces of work. It may sleep, to let more urgent work go first.
using Pace = std::function<void()>;

struct Pack {
  // Only kDropped gives space back. Any flag but these counts as damage, so that one flipped bit destroys nothing.
  static constexpr uint8_t kListed = 0, kDamaged = 1, kDropped = 0xFF;

  Pack(std::string name, PackTable table);

  // A pack of leaves has one level of all its items after another, since an overview needs a coarse level of each.
  // Any other has one item after another.
  bool is_by_level() const { return table.tree != 0; }
  // Where an item's level begins. In a pack by level, the slot past the last gives where that level of all ends.
  uint64_t offset_of(size_t slot, Level level) const;
  uint64_t bytes(size_t slot, Level finest, Level coarsest) const {
    return table.bytes(table.items[slot], finest) - table.bytes(table.items[slot], coarsest + 1);
  }
  uint64_t file_bytes() const { return offsets.back(); }

  // Before a read of this level. If it is small, its neighbours' come with it, since they cost less than a seek each.
  void prefetch_around(File& file, size_t slot, Level level) const;

  // By slot: whether the file's table and flag would bring the item back at a start.
  std::vector<bool> listed_in(File& file) const;

  const std::string name;
  const PackTable table;
  std::vector<uint64_t> offsets;  // Of each item, or each of their levels, in the file's order, and of its end.
  std::vector<uint8_t> flags;     // Only Folder changes them.
};

// Whether a Folder has ever been opened there.
bool has_store(const std::filesystem::path& dir);

// Thread-safe. Calls throw std::system_error when the disk refuses.
class Folder {
 public:
  // Throws a Fault if the folder has another version of the format.
  explicit Folder(std::shared_ptr<Disk> disk);

  uint64_t store_id() const { return store_id_; }
  uint64_t boot_id() const { return boot_id_; }
  Disk& disk() const { return *disk_; }
  uint64_t free_bytes() const { return disk_->free_bytes(); }

  // Whether it still has the identity that it was opened with. If not, it has been emptied or overwritten.
  [[nodiscard]] bool has_its_identity() const;

  // Call once, first. Clears away what a crash left. Packs whose table it cannot read are counted, and left alone.
  std::vector<std::shared_ptr<Pack>> load(uint64_t& damaged);
  // If not, the disk took no writes then, and a power cut may take some of those packs away.
  bool names_are_synced() const { return names_are_synced_; }

  // The packs that a start would have to open, or a few more.
  uint64_t packs_not_in_listing() const { return packs_not_in_listing_; }
  // `packs` gives those of several items.
  void write_listing(const std::function<std::vector<std::shared_ptr<Pack>>()>& packs);

  // After a crash the pack is either whole or not there. `voxels` runs parallel to the table's items.
  std::shared_ptr<Pack> write(PackTable table, std::span<const LevelBytes> voxels, const Pace& pace);

  // Null if the file is gone.
  std::unique_ptr<File> open(const Pack& pack, OpenMode mode) const;

  // Keeps the item's bytes, but no start will list it.
  void mark_damaged(Pack& pack, size_t slot);

  // Gives the items' space back, and needs none itself. Follow it with sync_names().
  void release(Pack& pack, std::span<const size_t> slots);
  void sync_names() { disk_->sync_names(); }

 private:
  void save_identity();
  std::shared_ptr<Pack> try_to_load_pack(const std::string& name) const;
  void punch_out_dropped(const Pack& pack);

  const std::shared_ptr<Disk> disk_;
  const uint64_t boot_id_;
  uint64_t store_id_ = 0;
  std::atomic<bool> identity_is_saved_ = false;  // In today's version. No pack is written before.
  std::atomic<uint64_t> packs_written_ = 0, packs_not_in_listing_ = 0;
  uint64_t packs_in_listing_ = 0;
  bool names_are_synced_ = false;
  bool listing_is_stale_ = false;  // It has old flags, so no hole may be punched until it is gone.
  std::mutex identity_mutex_, release_mutex_;
};

}  // namespace dlvr
