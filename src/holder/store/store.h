// A holder's disk: whole blocks, coarse regions and bundles of parts. See docs/internals/formats.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "common/tiles/tile_set.h"
#include "holder/store/index.h"
#include "holder/store/mount_note.h"
#include "holder/store/tree_notes.h"

namespace dlvr {

struct StoreOptions {
  std::filesystem::path dir;
  uint64_t limit_bytes = 0;          // 0: as much as the disk has.
  std::filesystem::path mount_note;  // See MountNote. Empty for none.
};

// The caller has checked the bytes against the checksums and the geometry.
struct NewItem {
  PackItem item;
  LevelBytes levels;   // Empty where finer than the item.
  bool coded = false;  // Whether they are encode_level's bytes, and not floats.
};

// Room for a coded level, which is used again and again.
struct ScanBuffer {
  std::unique_ptr<std::byte[]> bytes;
  size_t size = 0;
};

// Thread-safe. What it lists is synced. A copy that fails its checksum is never returned, and is no longer
// listed, but a block's bytes stay: they may be the last. Any read may throw "disk_failed", which may pass.
class Store {
 public:
  // Creates the folder if need be. Throws a Fault if it holds another version of the format, or is on other mounts.
  explicit Store(const StoreOptions& options);
  Store(std::shared_ptr<Disk> disk, uint64_t limit_bytes);

  // These touch no disk, so the event loop may call them.
  bool has(const ItemKey& key) const { return index_.find(key).has_value(); }
  std::vector<BlockKey> blocks() const { return index_.blocks(); }
  std::vector<RegionKey> regions() const { return index_.regions(); }
  std::vector<ItemKey> items() const { return index_.items(); }
  std::vector<ItemKey> parts_of(const RegionKey& bundle) const;
  // The most that it can be drawn with. 0 if it is absent.
  int bits_of(const ItemKey& key) const;
  // Whether the level with this checksum is the one that it has now, and can be drawn with so many bits.
  bool has_bits(const ItemKey& key, Level level, uint64_t raw_checksum, int bits) const;
  std::set<DatasetId> datasets_with_damage() const { return index_.datasets_withheld(); }
  std::optional<Geometry> geometry_of(const ItemKey& key) const;  // Its shape and block edge alone.
  uint64_t tree_of(const ItemKey& key) const;  // The digest of the tree that it is cut from. 0 if it is absent.
  StoreUsage usage() const { return index_.usage(); }
  uint64_t store_id() const { return folder_.store_id(); }
  uint64_t boot_id() const { return folder_.boot_id(); }
  // A put keeps the tree first, if that has splits.
  TreeNotes& trees() { return trees_; }
  const TreeNotes& trees() const { return trees_; }
  // For small files beside the packs.
  Disk& disk() const { return folder_.disk(); }
  const Folder& folder() const { return folder_; }

  // Whether it has the block, cut from this tree. If so, the block counts as recent.
  bool confirm(const BlockKey& key, const BlockTree& tree, Time now) { return index_.confirm(key, tree, now); }

  // `listener` hears of every later change, in order, on the thread that made it. It must not call the store.
  void listen(std::function<void(const StoreChange&)> listener) { index_.listen(std::move(listener)); }

  // For blocks, which push regions out if they must. 0 if the disk does not tell.
  uint64_t room_bytes() const;

  // One level with its border, checked. These four throw a not_found Fault, with the reason "absent" or "damaged".
  Voxels read(const ItemKey& key, Level level);
  // The part of the level that lies in `box`, from only the tiles that it meets. The whole level if it lacks some.
  Voxels read(const ItemKey& key, Level level, const IndexBox& box);
  // Opening a pack takes longer than reading a small level of it. So a run of reads passes this from one to the next.
  struct OpenPack {
    std::shared_ptr<Pack> pack;
    std::unique_ptr<File> file;
  };
  // The level's index. A small level, or one that is not yet converted, comes with all its tiles.
  TileSet open_tiles(const ItemKey& key, Level level, OpenPack* last = nullptr);
  // Adds at least these of the pieces that `tiles` lacks. Its index may then be another.
  void read_tiles(const ItemKey& key, Level level, std::span<const TilePiece> pieces, TileSet& tiles);
  // The same for a single pass over much of a level, with no copy and no fresh memory: `tiles` then borrows `buffer`.
  void scan_tiles(const ItemKey& key, Level level, const TileSelection& wanted, TileSet& tiles, ScanBuffer& buffer,
                  const Pace& pace);

  // Appends these levels to `bytes`, and gives the item's checksums. Does neither if it is absent or damaged.
  std::optional<LevelChecksums> append(const ItemKey& key, Level finest, Level coarsest, std::string& bytes);
  // The same in their coded form. The item has the sizes of those that were appended.
  std::optional<PackItem> append_coded(const ItemKey& key, Level finest, Level coarsest, std::string& bytes);
  // Throws as read() does.
  LevelChecksums checksums_of(const BlockKey& key) const { return place_of(key, 0).item().checksums; }
  // What they take on disk.
  uint64_t bytes_of(const ItemKey& key, Level finest, Level coarsest) const;
  uint64_t bytes_read() const { return bytes_read_; }  // Since the start.

  // Reads every level and the pack's table from the device. False if the item is absent or damaged.
  // An item for which the disk has failed this three times in a row is not listed until the next start.
  bool verify(const ItemKey& key, const Pace& pace);
  // Those that verify() would pass, found with one sweep of each pack. It judges none of the others.
  std::set<BlockKey> find_whole(std::span<const BlockKey> keys, const Pace& pace);
  // Those for which the disk has failed a read, and that have not been verified since.
  std::vector<ItemKey> doubtful() const;
  // How often a read has met an error, or has found its file gone.
  uint64_t failed_reads() const { return failed_reads_; }
  // Verifies the items whose files are gone, and samples the others for being short or unreadable. If most are
  // unreadable, the fault is the disk's: it leaves the items as they are, and throws one such std::system_error.
  void check_files();

  // Returns once all are synced; they count as recent from `now`. Throws a Fault: "disk_full" or "disk_failed".
  // They are blocks, or one region, or one bundle and its parts.
  void put(const TimestepKey& of, const BlockTree& tree, std::span<const NewItem> items, Time now, const Pace& pace);

  // Whether the latest put that got as far as the disk met an error there.
  bool refuses_writes() const { return refuses_writes_; }

  // The items that an earlier release stored, pack by pack.
  std::vector<std::vector<ItemKey>> old_items() const { return index_.old_items(); }
  // Any read of those codes a whole level anew, and calls this between its tiles. Set it before the first.
  void pace_recoding_with(Pace pace) { recoding_pace_ = std::move(pace); }
  // Stores one such pack's items in today's code. Each has a whole, synced copy at every moment. Throws as put() does.
  void convert(std::span<const ItemKey> keys, const Pace& pace);

  // Writes the listing anew if a start would otherwise have to open at least so many packs. Throws as put() does.
  void update_listing(uint64_t least_packs);

  // Drops those that were last put or confirmed before `spare_from`. What the store started with dates from its start.
  void drop(std::span<const ItemKey> keys, Time spare_from = Time::max());
  // No longer lists these, and announces them as removed. They can still be read until they are dropped.
  void withdraw(std::span<const RegionKey> regions) { index_.withdraw(regions); }
  void drop_dataset(DatasetId dataset);

 private:
  using Place = StoreIndex::Place;

  Place place_of(const ItemKey& key, Level level) const;
  // `read` gives false for damage. If it does so twice, the copy is no longer listed. Throws as read() does.
  void read_copy(const ItemKey& key, Level level, const std::function<bool(const Place&, File&)>& read,
                 OpenMode mode = OpenMode::read, OpenPack* last = nullptr);
  bool read_bytes(const Place& place, File& file, Level level, uint64_t start, std::span<std::byte> bytes);
  bool read_floats(const Place& place, File& file, Level level, std::span<float> values);
  bool read_coded(const Place& place, File& file, Level level, std::string& bytes);
  bool read_pieces(const Place& place, File& file, Level level, std::span<const TilePiece> pieces, TileSet& tiles);
  bool read_all_tiles(const Place& place, File& file, Level level, TileSet& tiles);
  bool is_whole(const Place& place, File& file);
  bool has_whole_levels(const Place& place, File& file, Level finest = 0, Level coarsest = kCoarsest);
  void check_twins(const std::shared_ptr<Pack>& pack);
  void discard(const ItemKey& key, const Place& place);
  void evict_for(uint64_t bytes, Level finer_than);
  void reserve(uint64_t bytes, bool for_region);
  // If `kept_bytes` stay, and the disk has `free_bytes` beside them.
  uint64_t room_given(uint64_t free_bytes, uint64_t kept_bytes) const;
  void release(std::span<const Place> places);

  Folder folder_;
  std::unique_ptr<MountNote> mount_note_;
  StoreIndex index_;
  TreeNotes trees_{folder_.disk()};
  const uint64_t limit_bytes_;
  Pace recoding_pace_ = [] {};
  mutable std::mutex doubting_;
  std::map<ItemKey, int> failed_verifications_;
  std::atomic<uint64_t> bytes_read_ = 0, failed_reads_ = 0;
  std::atomic<bool> refuses_writes_ = false;
  std::mutex reserving_;
  std::atomic<uint64_t> reserved_bytes_ = 0;  // For packs that are being written.
};

}  // namespace dlvr
