#include "store/store.h"

#include <spdlog/spdlog.h>

#include <system_error>

#include "base/fault.h"
#include "base/huge_pages.h"

namespace dlvr {
namespace {

// Left free for the file system's own records and for logs.
constexpr uint64_t kSpareBytes = 64 << 20;

// Regions are a luxury, and may not take the last of the room from uploads and repair.
constexpr double kShareKeptForBlocks = 0.1;

// So much stays in a core's own cache while it is cleared, read into and summed.
constexpr size_t kChunkBytes = 512 << 10;

uint64_t minus_or_zero(uint64_t from, uint64_t amount) { return from - std::min(from, amount); }

Fault damaged() { return {FaultKind::not_found, "damaged", "the holder's copy is damaged"}; }
Fault disk_full() { return {FaultKind::unavailable, "disk_full", "the holder has no room"}; }

template <class Work>
auto on_disk(Work work) {
  try {
    return work();
  } catch (const std::system_error& error) {
    if (error.code().value() == ENOSPC || error.code().value() == EDQUOT) throw disk_full();
    throw Fault(FaultKind::unavailable, "disk_failed", std::string("the holder's disk failed: ") + error.what());
  }
}

}  // namespace

Store::Store(std::shared_ptr<Disk> disk, uint64_t limit_bytes)
    : folder_(std::move(disk)), limit_bytes_(limit_bytes ? limit_bytes : UINT64_MAX) {
  const Time now = Clock::now();
  uint64_t damaged_packs = 0;
  for (const auto& pack : folder_.load(damaged_packs)) release(index_.admit(pack, now));
  index_.count_damaged(damaged_packs);
}

std::optional<Geometry> Store::geometry_of(const ItemKey& key) const {
  const std::optional<Place> place = index_.find(key);
  return place ? std::optional(place->pack->table.geometry) : std::nullopt;
}

uint64_t Store::room_bytes() const {
  const uint64_t free_bytes = on_disk([&] { return folder_.free_bytes(); });
  const StoreUsage used = usage();
  return minus_or_zero(room_given(free_bytes, used), reserved_bytes_) + used.region_bytes;
}

Store::Place Store::place_of(const ItemKey& key, Level level) const {
  std::optional<Place> place = index_.find(key);
  if (!place || level < key.finest || level > kCoarsest) {
    throw Fault(FaultKind::not_found, "absent", "the holder has no such copy");
  }
  return std::move(*place);
}

Voxels Store::read(const ItemKey& key, Level level) {
  const Place place = place_of(key, level);
  Voxels voxels{level, place.box(level), {}};
  reserve_huge(voxels.values, voxels.box.count());
  voxels.values.resize(voxels.box.count());
  if (!read_or_discard(key, place, level, std::as_writable_bytes(std::span(voxels.values)))) throw damaged();
  return voxels;
}

std::optional<Voxels> Store::read_more(const ItemKey& key, Level level, size_t most_bytes, PartialRead& partial) {
  const Place place = place_of(key, level);
  std::vector<float>& values = partial.values;
  const size_t count = place.box(level).count(), end = std::min(count, values.size() + most_bytes / sizeof(float));
  values.reserve(count);
  bool whole = true;
  for (size_t start = values.size(); whole && start < end; start = values.size()) {
    values.resize(std::min(start + kChunkBytes / sizeof(float), end));
    const auto chunk = std::as_writable_bytes(std::span(values).subspan(start));
    whole = on_disk([&] { return folder_.read_part(*place.pack, place.slot, level, start * sizeof(float), chunk); });
    partial.checksum.add(chunk);
  }
  if (whole && end < count) return std::nullopt;
  if (whole && partial.checksum.value() == place.item().checksums[level])
    return Voxels{level, place.box(level), std::move(values)};
  discard(key, place);
  throw damaged();
}

std::optional<LevelChecksums> Store::append(const ItemKey& key, Level finest, Level coarsest, std::string& bytes) {
  const auto place = index_.find(key);
  if (!place) return {};
  const size_t old_size = bytes.size();
  for (Level level = finest; level <= coarsest; ++level) {
    const size_t start = bytes.size();
    bytes.resize(start + place->box(level).count() * sizeof(float));
    if (!read_or_discard(key, *place, level, std::as_writable_bytes(std::span(bytes)).subspan(start))) {
      bytes.resize(old_size);
      return {};
    }
  }
  return place->item().checksums;
}

uint64_t Store::bytes_of(const ItemKey& key, Level finest, Level coarsest) const {
  const auto place = index_.find(key);
  uint64_t bytes = 0;
  for (Level level = finest; place && level <= coarsest; ++level) bytes += place->box(level).count() * sizeof(float);
  return bytes;
}

bool Store::verify(const ItemKey& key, const Pace& pace) {
  const auto place = index_.find(key);
  if (!place) return false;
  if (!on_disk([&] { return folder_.is_listed_on_disk(*place->pack, place->slot); })) {
    discard(key, *place);
    return false;
  }
  std::string bytes;
  reserve_huge(bytes, place->bytes());
  const bool whole = append(key, key.finest, kCoarsest, bytes).has_value();
  pace();
  return whole;
}

void Store::put(const TimestepKey& of, const Geometry& geometry, std::span<const NewItem> items, Time now,
                const Pace& pace) {
  PackTable table{of, geometry, {}};
  std::vector<LevelBytes> voxels;
  uint64_t bytes = 0;
  for (const auto& [item, levels] : items) {
    const ItemKey key(of, item);
    if (const auto old = index_.find(key); old && !old->pack->table.is_cut_from(geometry)) {
      throw Fault(FaultKind::conflict, "other_geometry", "the holder has this copy under another geometry");
    }
    // A copy that is there already is read back, since it is about to be promised again.
    if ((key.finest > 0 || confirm(key.as_block(), geometry, now)) && verify(key, pace)) continue;
    table.items.push_back(item);
    voxels.push_back(levels);
    bytes += table.bytes(item);
  }
  if (table.items.empty()) return;
  if (table.items.size() > kMaxPackItems) throw Fault(FaultKind::too_large, "too_large", "a batch has too many blocks");
  const bool for_region = table.items.front().finest > 0;
  if (!for_region) evict_regions_for(bytes);
  reserve(bytes, for_region);
  try {
    release(index_.admit(on_disk([&] { return folder_.write(std::move(table), voxels, pace); }), now));
  } catch (...) {
    reserved_bytes_ -= bytes;
    throw;
  }
  reserved_bytes_ -= bytes;
}

void Store::drop(std::span<const ItemKey> keys, Time spare_from) {
  release(index_.remove_if(keys, false, [&](const Place& place) { return place.recent < spare_from; }));
}

void Store::drop_dataset(DatasetId dataset) { drop(index_.items_of(dataset)); }

bool Store::read_or_discard(const ItemKey& key, const Place& place, Level level, std::span<std::byte> bytes) {
  if (on_disk([&] { return folder_.read(*place.pack, place.slot, level, bytes); })) return true;
  discard(key, place);
  return false;
}

// A drop that overtook the read is no damage, and a newer copy must stay.
void Store::discard(const ItemKey& key, const Place& place) {
  const auto removed = index_.remove_if({&key, 1}, true, [&](const Place& now) { return now.pack == place.pack; });
  release(removed);
  if (!removed.empty()) spdlog::warn("a copy in {} was damaged or gone, and has been dropped", place.pack->name);
}

// The finest go first, since each serves the fewest blocks.
void Store::evict_regions_for(uint64_t bytes) {
  const auto fits = [&] { return bytes + usage().region_bytes <= room_bytes(); };
  if (fits() || bytes > room_bytes()) return;
  std::vector<RegionKey> victims = regions();
  std::ranges::stable_sort(victims, {}, &RegionKey::finest);
  for (auto victim = victims.begin(); victim != victims.end() && !fits(); ++victim) drop(std::array{ItemKey(*victim)});
}

void Store::reserve(uint64_t bytes, bool for_region) {
  const uint64_t free_bytes = on_disk([&] { return folder_.free_bytes(); });
  const std::lock_guard lock(reserving_);
  // In this order, since a write that ends is first counted as used, and then no longer as reserved.
  const uint64_t reserved = reserved_bytes_;
  const StoreUsage used = usage();
  const uint64_t room = minus_or_zero(room_given(free_bytes, used), reserved),
                 capacity = room + used.block_bytes + used.region_bytes;
  if (bytes + (for_region ? kShareKeptForBlocks * capacity : 0) > room) throw disk_full();
  reserved_bytes_ += bytes;
}

// A failure only costs space: the items come back at the next start, and are dropped again.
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

uint64_t Store::room_given(uint64_t free_bytes, const StoreUsage& usage) const {
  const uint64_t under_limit = minus_or_zero(limit_bytes_, usage.block_bytes + usage.region_bytes);
  return std::min(under_limit, minus_or_zero(free_bytes, kSpareBytes));
}

}  // namespace dlvr
