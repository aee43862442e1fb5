#include "store/index.h"

namespace dlvr {

ItemKey::ItemKey(const TimestepKey& of, const PackItem& item)
    : ItemKey(item.finest == 0 ? ItemKey(BlockKey{of, item.id, fingerprint_of(item.checksums)})
                               : ItemKey(item.region(of))) {}

std::optional<StoreIndex::Place> StoreIndex::find(const ItemKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(key);
  return found == index_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<BlockKey> StoreIndex::blocks() const {
  const std::lock_guard lock(mutex_);
  std::vector<BlockKey> keys;
  for (const auto& [key, place] : index_) {
    if (key.finest == 0) keys.push_back(key.as_block());
  }
  return keys;
}

std::vector<RegionKey> StoreIndex::regions() const {
  const std::lock_guard lock(mutex_);
  std::vector<RegionKey> keys;
  for (const auto& [key, place] : index_) {
    if (key.finest > 0 && !place.withdrawn) keys.push_back(key.as_region());
  }
  return keys;
}

StoreUsage StoreIndex::usage() const {
  const std::lock_guard lock(mutex_);
  StoreUsage usage = usage_;
  usage.items = index_.size();
  return usage;
}

bool StoreIndex::confirm(const BlockKey& key, const Geometry& geometry, Time now) {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(key);
  if (found == index_.end() || !found->second.pack->table.is_cut_from(geometry)) return false;
  found->second.recent = std::max(found->second.recent, now);
  return true;
}

void StoreIndex::listen(std::function<void(const StoreChange&)> listener) {
  const std::lock_guard lock(mutex_);
  listeners_.push_back(std::move(listener));
}

void StoreIndex::withdraw(std::span<const RegionKey> regions) {
  const std::lock_guard lock(mutex_);
  for (const RegionKey& region : regions) {
    if (const auto found = index_.find(region); found != index_.end()) found->second.withdrawn = true;
  }
  announce({.regions_removed = {regions.begin(), regions.end()}});
}

void StoreIndex::announce(const StoreChange& change) const {
  for (const auto& listener : listeners_) listener(change);
}

std::vector<ItemKey> StoreIndex::items_of(DatasetId dataset) const {
  const std::lock_guard lock(mutex_);
  std::vector<ItemKey> keys;
  for (const auto& [key, place] : index_) {
    if (key.of.dataset == dataset) keys.push_back(key);
  }
  return keys;
}

void StoreIndex::count_damaged(uint64_t copies) {
  const std::lock_guard lock(mutex_);
  usage_.damaged_copies += copies;
}

std::vector<StoreIndex::Place> StoreIndex::admit(const std::shared_ptr<Pack>& pack, Time now) {
  const std::lock_guard lock(mutex_);
  // Twins, left by two writers of one item, and dropped items, since a crash may have come before their holes.
  std::vector<Place> unwanted;
  StoreChange change;
  for (size_t slot = 0; slot < pack->dropped.size(); ++slot) {
    const Place place{pack, slot, now};
    const ItemKey key(pack->table.of, place.item());
    if (pack->dropped[slot]) {
      unwanted.push_back(place);
    } else if (const auto [old, added] = index_.emplace(key, place); added) {
      bytes_like(key) += place.bytes();
      if (key.finest > 0) change.regions_added.push_back(key.as_region());
    } else {
      old->second.recent = std::max(old->second.recent, now);
      unwanted.push_back(place);
    }
  }
  if (!change.regions_added.empty()) announce(change);
  return unwanted;
}

std::vector<StoreIndex::Place> StoreIndex::remove_if(std::span<const ItemKey> keys, bool damage,
                                                     const std::function<bool(const Place&)>& wanted) {
  const std::lock_guard lock(mutex_);
  std::vector<Place> removed;
  StoreChange change{.damage = damage};
  for (const ItemKey& key : keys) {
    const auto found = index_.find(key);
    if (found == index_.end() || !wanted(found->second)) continue;
    bytes_like(key) -= found->second.bytes();
    if (key.finest == 0) change.blocks_removed.push_back(key.as_block());
    if (key.finest > 0) change.regions_removed.push_back(key.as_region());
    removed.push_back(std::move(found->second));
    index_.erase(found);
  }
  if (damage) usage_.damaged_copies += removed.size();
  if (!removed.empty()) announce(change);
  return removed;
}

}  // namespace dlvr
