// The files of a store, and the order of writes and syncs that makes each change safe against a power cut.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string>

#include "store/disk.h"
#include "store/pack.h"

namespace dlvr {

// Called between small pieces of work. It may sleep, to let more urgent work go first.
using Pace = std::function<void()>;

struct Pack {
  Pack(std::string name, PackTable table);

  const std::string name;
  const PackTable table;
  std::vector<uint64_t> offsets;  // Of each item's voxels, and of the file's end.
  std::vector<uint8_t> dropped;   // Only Folder changes it.
};

// Thread-safe. Calls throw std::system_error when the disk refuses.
class Folder {
 public:
  // Throws a Fault if the folder has another version of the format.
  explicit Folder(std::shared_ptr<Disk> disk);

  uint64_t store_id() const { return store_id_; }
  uint64_t boot_id() const { return boot_id_; }
  uint64_t free_bytes() const { return disk_->free_bytes(); }

  // Call once, first. Clears away what a crash left, and packs with a damaged table, which it counts.
  std::vector<std::shared_ptr<Pack>> load(uint64_t& damaged);

  // After a crash the pack is either whole or not there. `voxels` runs parallel to the table's items.
  std::shared_ptr<Pack> write(PackTable table, std::span<const LevelBytes> voxels, const Pace& pace);

  // False if the bytes are gone, unreadable or fail their checksum.
  [[nodiscard]] bool read(const Pack& pack, size_t slot, Level level, std::span<std::byte> bytes) const;
  // The same for some bytes of the level, from `start` on, but unchecked.
  [[nodiscard]] bool read_part(const Pack& pack, size_t slot, Level level, uint64_t start,
                               std::span<std::byte> bytes) const;

  // Whether the file's table and flag would bring the item back at a start.
  [[nodiscard]] bool is_listed_on_disk(const Pack& pack, size_t slot) const;

  // Gives the items' space back, and needs none itself. Follow it with sync_names().
  void release(Pack& pack, std::span<const size_t> slots);
  void sync_names() { disk_->sync_names(); }

 private:
  uint64_t load_identity();
  std::shared_ptr<Pack> load_pack(const std::string& name) const;
  void write_file(const std::string& name, std::span<const std::span<const std::byte>> pieces, const Pace& pace);

  const std::shared_ptr<Disk> disk_;
  const uint64_t boot_id_, store_id_;
  std::atomic<uint64_t> packs_written_ = 0;
  std::mutex release_mutex_;
};

}  // namespace dlvr
