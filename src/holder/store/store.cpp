#include "holder/store/store.h"

#include <spdlog/spdlog.h>

#include <cstring>
#include <deque>
#include <system_error>

#include "common/base/check.h"
#include "common/base/huge_pages.h"
#include "common/tiles/coded_level.h"
#include "holder/store/disk_faults.h"

namespace dlvr {
namespace {

// Left free for the file system's own records and for logs.
constexpr uint64_t kSpareBytes = 64 << 20;

// Regions are a luxury, and may not take the last of the room from uploads and repair.
constexpr double kShareKeptForBlocks = 0.1;

uint64_t minus_or_zero(uint64_t from, uint64_t amount) { return from - std::min(from, amount); }

// Throws unless the level decodes to floats with its checksum, so that no fault of the coder can lose voxels.
void check_decoding(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> coded) {
  std::vector<float> values;
  reserve_huge(values, box.count());
  values.resize(box.count());
  decode_level(box, raw_checksum, coded, values);
}

std::span<const std::byte> encode_checked(const IndexBox& box, uint64_t raw_checksum, std::span<const std::byte> floats,
                                          std::string& coded) {
  std::vector<float> values;
  reserve_huge(values, box.count());
  values.resize(box.count());
  DLVR_CHECK(floats.size() == sizeof(float) * values.size());
  std::memcpy(values.data(), floats.data(), floats.size());
  encode_level(box, values, coded, [&] { values = std::vector<float>(); });
  check_decoding(box, raw_checksum, std::as_bytes(std::span(coded)));
  return std::as_bytes(std::span(coded));
}

// What goes into one pack.
struct PackContents {
  void add(NewItem next, const Pace& pace) {
    table.items.push_back(next.item);
    for (Level level = next.item.finest; level < kLevels; ++level) {
      auto& bytes = next.levels[level];
      if (!next.coded) {
        const IndexBox box = table.box(table.items.size() - 1, level);
        bytes = encode_checked(box, next.item.checksums[level], bytes, coded.emplace_back());
      }
      next.item.coded_bytes[level] = bytes.size();
    }
    if (!next.coded) pace();
    table.items.back() = next.item;
    voxels.push_back(next.levels);
    bytes += table.bytes(next.item);
  }

  PackTable table;
  std::vector<LevelBytes> voxels;
  std::deque<std::string> coded;
  uint64_t bytes = 0;
};

}  // namespace

Store::Store(const StoreOptions& options) : Store(open_disk(options.dir), options.limit_bytes) {
  if (options.mount_note.empty()) return;
  mount_note_ = std::make_unique<MountNote>(options.mount_note, options.dir);
  try {
    if (usage().block_bytes > 0) mount_note_->save();
  } catch (const std::system_error& error) {
    spdlog::error("{}", error.what());
    refuses_writes_ = true;
  }
}

Store::Store(std::shared_ptr<Disk> disk, uint64_t limit_bytes)
    : folder_(std::move(disk)), limit_bytes_(limit_bytes ? limit_bytes : UINT64_MAX) {
  const Time now = Clock::now();
  uint64_t damaged_packs = 0;
  for (const auto& pack : folder_.load(damaged_packs)) {
    check_twins(pack);
    release(index_.admit(pack, now));
  }
  index_.count_damaged(damaged_packs);
  refuses_writes_ = !folder_.names_are_synced();
}

std::optional<Geometry> Store::geometry_of(const ItemKey& key) const {
  const std::optional<Place> place = index_.find(key);
  return place ? std::optional(place->pack->table.geometry) : std::nullopt;
}

uint64_t Store::tree_of(const ItemKey& key) const {
  const std::optional<Place> place = index_.find(key);
  return place ? place->pack->table.tree : 0;
}

std::vector<ItemKey> Store::parts_of(const RegionKey& bundle) const {
  const std::optional<Place> place = index_.find(bundle);
  if (!place) return {};
  const std::vector<ItemKey> keys = keys_kept_with(place->pack->table, place->slot);
  return {keys.begin() + 1, keys.end()};
}

int Store::bits_of(const ItemKey& key) const {
  const std::optional<Place> place = index_.find(key);
  return place ? place->pack->table.bits() : 0;
}

bool Store::has_bits(const ItemKey& key, Level level, uint64_t raw_checksum, int bits) const {
  const std::optional<Place> place = index_.find(key);
  return place && place->item().checksums[level] == raw_checksum && place->pack->table.bits() >= bits;
}

uint64_t Store::room_bytes() const {
  if (!folder_.names_are_synced()) return 0;
  try {
    const uint64_t free_bytes = folder_.free_bytes();
    const StoreUsage used = usage();
    return minus_or_zero(room_given(free_bytes + used.region_bytes, used.block_bytes), reserved_bytes_);
  } catch (const std::system_error&) {
    return 0;
  }
}

void Store::put(const TimestepKey& of, const BlockTree& tree, std::span<const NewItem> items, Time now,
                const Pace& pace) {
  if (items.size() > kMaxPackItems) throw Fault(FaultKind::too_large, "too_large", "a batch has too many blocks");
  if (!folder_.names_are_synced()) throw Fault(FaultKind::unavailable, "disk_failed", "the disk takes no writes");
  const bool is_bundle = !items.empty() && items.front().item.is_bundle();
  std::vector<BlockKey> blocks;
  for (const NewItem& item : items) {
    if (!is_bundle && item.item.finest == 0) blocks.push_back(ItemKey(of, item.item).as_block());
  }
  const std::set<BlockKey> whole = find_whole(blocks, pace);
  PackContents pack{{.of = of, .geometry = tree.geometry(), .tree = tree.digest()}};
  if (!tree.is_uniform()) trees_.keep(of, tree.packed());
  for (const NewItem& item : items) {
    if (is_bundle) {
      pack.add(item, pace);
      continue;
    }
    const ItemKey key(of, item.item);
    if (const auto old = index_.find(key); old && !old->pack->table.is_cut_from(tree)) {
      throw Fault(FaultKind::conflict, "other_geometry", "the holder has this copy under another geometry");
    }
    // A copy that is there already is read back, since it is about to be promised again.
    const bool is_listed = key.finest > 0 || confirm(key.as_block(), tree, now);
    if (is_listed && (whole.contains(key.as_block()) || verify(key, pace))) continue;
    if (!tree.is_uniform()) pack.table.leaves.push_back(tree.leaf(item.item.id));
    pack.add(item, pace);
  }
  if (pack.table.items.empty()) return;
  const bool for_region = pack.table.items.front().finest > 0;
  if (!for_region) {
    evict_for(pack.bytes, kLevels);
  } else if (!is_bundle) {
    evict_for(pack.bytes + kShareKeptForBlocks * (room_bytes() + usage().block_bytes), 1);
  }
  reserve(pack.bytes, for_region);
  const std::shared_ptr<void> unreserve(nullptr, [&](void*) { reserved_bytes_ -= pack.bytes; });
  try {
    if (mount_note_) on_disk([&] { mount_note_->save(); });
    release(index_.admit(on_disk([&] { return folder_.write(std::move(pack.table), pack.voxels, pace); }), now));
    refuses_writes_ = false;
  } catch (const MediaFault&) {
    refuses_writes_ = true;
    throw;
  }
}

// Only what the new pack has more than the old one counts against the store's limit.
void Store::convert(std::span<const ItemKey> keys, const Pace& pace) {
  PackContents pack;
  uint64_t old_bytes = 0;
  for (const ItemKey& key : keys) {
    const std::optional<Place> place = index_.find(key);
    if (!place || place->pack->table.is_current()) continue;
    std::string& coded = pack.coded.emplace_back();
    const std::optional<PackItem> recoded = append_coded(key, key.finest, kCoarsest, coded);
    if (!recoded) continue;
    pack.table.of = key.of;
    pack.table.geometry = place->pack->table.geometry;
    auto rest = std::as_bytes(std::span(coded));
    NewItem item{.item = place->item(), .coded = true};
    for (Level level = key.finest; level < kLevels; ++level) {
      pace();
      item.levels[level] = rest.first(recoded->coded_bytes[level]);
      rest = rest.subspan(item.levels[level].size());
      check_decoding(place->box(level), item.item.checksums[level], item.levels[level]);
    }
    pack.add(item, pace);
    old_bytes += place->bytes();
  }
  if (pack.table.items.empty()) return;
  const uint64_t growth = minus_or_zero(pack.bytes, old_bytes);
  const bool for_region = pack.table.items.front().finest > 0;
  if (growth > 0 && !for_region) evict_for(growth, kLevels);
  reserve(growth, false);
  const std::shared_ptr<void> unreserve(nullptr, [&](void*) { reserved_bytes_ -= growth; });
  if (pack.bytes > on_disk([&] { return folder_.free_bytes(); })) throw disk_full();
  release(index_.admit_converted(on_disk([&] { return folder_.write(std::move(pack.table), pack.voxels, pace); })));
}

void Store::update_listing(uint64_t least_packs) {
  if (folder_.packs_not_in_listing() < least_packs) return;
  on_disk([&] { folder_.write_listing([&] { return index_.packs_to_list(); }); });
}

void Store::drop(std::span<const ItemKey> keys, Time spare_from) {
  release(index_.remove_if(keys, [&](const Place& place) { return place.recent < spare_from; }));
}

void Store::drop_dataset(DatasetId dataset) {
  drop(index_.items_of(dataset));
  trees_.drop(dataset);
}

// A drop that overtook the read is no damage, and a newer copy must stay.
void Store::discard(const ItemKey& key, const Place& place) {
  if (!index_.withhold(key, place)) return;
  spdlog::warn("a copy in {} is damaged or gone, and is no longer listed", place.pack->name);
  // A cache can be made again, so its bytes are not worth keeping.
  if (!key.is_block())
    return release(index_.remove_if(keys_kept_with(place.pack->table, place.slot), [](const Place&) { return false; }));
  try {
    folder_.mark_damaged(*place.pack, place.slot);
  } catch (const std::system_error& error) {
    spdlog::warn("could not mark it: {}", error.what());
  }
}

// The finest go first, since each serves the fewest blocks. So blocks push out regions, and both push out parts.
void Store::evict_for(uint64_t bytes, Level finer_than) {
  const auto fits = [&] { return bytes + usage().region_bytes <= room_bytes(); };
  if (fits() || bytes > room_bytes()) return;
  std::vector<RegionKey> victims = regions();
  std::erase_if(victims, [&](const RegionKey& region) { return region.finest >= finer_than; });
  std::ranges::stable_sort(victims, {}, &RegionKey::finest);
  for (auto victim = victims.begin(); victim != victims.end() && !fits(); ++victim) drop(std::array{ItemKey(*victim)});
}

void Store::reserve(uint64_t bytes, bool for_region) {
  const uint64_t free_bytes = on_disk([&] { return folder_.free_bytes(); });
  const std::lock_guard lock(reserving_);
  // In this order, since a write that ends is first counted as used, and then no longer as reserved.
  const uint64_t reserved = reserved_bytes_;
  const StoreUsage used = usage();
  const uint64_t room = minus_or_zero(room_given(free_bytes, used.block_bytes + used.region_bytes), reserved),
                 capacity = room + used.block_bytes + used.region_bytes;
  if (bytes + (for_region ? kShareKeptForBlocks * capacity : 0) > room) throw disk_full();
  reserved_bytes_ += bytes;
}

// After a failure the items come back at the next start, as spare copies or as twins.
void Store::release(std::span<const Place> places) {
  std::map<Pack*, std::vector<size_t>> slots;
  for (const Place& place : places) slots[place.pack.get()].push_back(place.slot);
  for (auto next = slots.begin(); next != slots.end();) {
    const auto& [pack, its_slots] = *next++;
    try {
      folder_.release(*pack, its_slots);
      if (next == slots.end()) folder_.sync_names();
    } catch (const std::system_error& error) {
      spdlog::warn("could not give back space in {}: {}", pack->name, error.what());
    }
  }
}

uint64_t Store::room_given(uint64_t free_bytes, uint64_t kept_bytes) const {
  return std::min(minus_or_zero(limit_bytes_, kept_bytes), minus_or_zero(free_bytes, kSpareBytes));
}

}  // namespace dlvr
