#include "holder/store/index.h"

#include <ranges>
#include <unordered_set>

#include "common/volume/bundles.h"

namespace dlvr {

ItemKey::ItemKey(const TimestepKey& of, const PackItem& item)
    : ItemKey(item.finest == 0 ? ItemKey(BlockKey{of, item.id, fingerprint_of(item.checksums)})
                               : ItemKey(item.region(of))) {}

ItemKey::ItemKey(const PackTable& table, size_t slot) : ItemKey(table.of, table.items[slot]) {
  if (slot == 0 || !table.is_bundle()) return;
  const RegionKey bundle = table.items.front().region(of);
  *this = PartKey{of, id, Bundles::octant_of(bundle.corner), bundle.content};
}

std::vector<ItemKey> keys_kept_with(const PackTable& table, size_t slot) {
  if (!table.is_bundle()) return {ItemKey(table, slot)};
  std::vector<ItemKey> keys;
  keys.reserve(table.items.size());
  for (size_t n = 0; n < table.items.size(); ++n) keys.emplace_back(table, n);
  return keys;
}

std::optional<StoreIndex::Place> StoreIndex::find(const ItemKey& key) const {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(key);
  return found == index_.end() ? std::nullopt : std::optional(found->second);
}

std::vector<BlockKey> StoreIndex::blocks() const {
  const std::lock_guard lock(mutex_);
  std::vector<BlockKey> keys;
  for (const auto& [key, place] : index_) {
    if (key.is_block()) keys.push_back(key.as_block());
  }
  return keys;
}

std::vector<RegionKey> StoreIndex::regions() const {
  const std::lock_guard lock(mutex_);
  std::vector<RegionKey> keys;
  for (const auto& [key, place] : index_) {
    if (key.finest > 0 && !place.withdrawn) keys.push_back(place.item().region(key.of));
  }
  return keys;
}

std::vector<ItemKey> StoreIndex::items() const {
  const std::lock_guard lock(mutex_);
  const auto keys = std::views::keys(index_);
  return {keys.begin(), keys.end()};
}

StoreUsage StoreIndex::usage() const {
  const std::lock_guard lock(mutex_);
  StoreUsage usage = usage_;
  usage.items = index_.size();
  return usage;
}

bool StoreIndex::confirm(const BlockKey& key, const BlockTree& tree, Time now) {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(key);
  if (found == index_.end() || !found->second.pack->table.is_cut_from(tree)) return false;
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
  for (const auto& [key, place] : withheld_) {
    if (key.of.dataset == dataset) keys.push_back(key);
  }
  return keys;
}

std::set<DatasetId> StoreIndex::datasets_withheld() const {
  const std::lock_guard lock(mutex_);
  std::set<DatasetId> datasets;
  for (const auto& [key, place] : withheld_) datasets.insert(key.of.dataset);
  return datasets;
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
  const bool is_refused = pack->table.is_bundle() && !is_welcome(*pack);
  for (size_t slot = 0; slot < pack->flags.size(); ++slot) {
    const Place place{pack, slot, now};
    const ItemKey key(pack->table, slot);
    if (is_refused || pack->flags[slot] == Pack::kDropped) {
      unwanted.push_back(place);
    } else if (pack->flags[slot] != Pack::kListed) {
      withheld_.emplace(key, place);
    } else if (const auto [old, added] = index_.emplace(key, place); added) {
      count_bytes(key, place.bytes());
      take_withheld(key, unwanted);
      if (key.finest > 0) change.regions_added.push_back(place.item().region(key.of));
    } else {
      old->second.recent = std::max(old->second.recent, now);
      unwanted.push_back(choose_twin(key, old->second, place));
    }
  }
  if (!change.regions_added.empty()) announce(change);
  return unwanted;
}

// Twins may differ in their bits, so the parts of two are never mixed.
bool StoreIndex::is_welcome(const Pack& bundle) const {
  return std::ranges::count(bundle.flags, Pack::kListed) == std::ssize(bundle.flags) &&
         std::ranges::none_of(keys_kept_with(bundle.table, 0),
                              [&](const ItemKey& key) { return index_.contains(key); });
}

std::vector<StoreIndex::Place> StoreIndex::admit_converted(const std::shared_ptr<Pack>& pack) {
  const std::lock_guard lock(mutex_);
  std::vector<Place> unwanted;
  for (size_t slot = 0; slot < pack->flags.size(); ++slot) {
    const Place place{pack, slot};
    const auto old = index_.find(ItemKey(pack->table.of, place.item()));
    unwanted.push_back(old == index_.end() ? place : choose_twin(old->first, old->second, place));
  }
  return unwanted;
}

StoreIndex::Place StoreIndex::choose_twin(const ItemKey& key, Place& listed, Place other) {
  if (listed.pack->table.is_current() || !other.pack->table.is_current()) return other;
  count_bytes(key, static_cast<int64_t>(other.bytes()) - static_cast<int64_t>(listed.bytes()));
  std::swap(listed.pack, other.pack);
  std::swap(listed.slot, other.slot);
  return other;
}

std::vector<std::shared_ptr<Pack>> StoreIndex::packs_to_list() const {
  const std::lock_guard lock(mutex_);
  std::unordered_set<const Pack*> seen;
  std::vector<std::shared_ptr<Pack>> packs;
  for (const auto& [key, place] : index_) {
    if (!place.pack->table.fits_in_name() && seen.insert(place.pack.get()).second) packs.push_back(place.pack);
  }
  return packs;
}

std::map<std::shared_ptr<Pack>, std::vector<ItemKey>> StoreIndex::items_by_pack() const {
  const std::lock_guard lock(mutex_);
  std::map<std::shared_ptr<Pack>, std::vector<ItemKey>> packs;
  for (const auto& [key, place] : index_) packs[place.pack].push_back(key);
  return packs;
}

std::vector<std::vector<ItemKey>> StoreIndex::old_items() const {
  const std::lock_guard lock(mutex_);
  std::map<const Pack*, size_t> numbers;
  std::vector<std::vector<ItemKey>> packs;
  for (const auto& [key, place] : index_) {
    if (place.pack->table.is_current()) continue;
    if (numbers.try_emplace(place.pack.get(), packs.size()).second) packs.emplace_back();
    packs[numbers[place.pack.get()]].push_back(key);
  }
  return packs;
}

std::vector<StoreIndex::Place> StoreIndex::remove_if(std::span<const ItemKey> keys,
                                                     const std::function<bool(const Place&)>& wanted) {
  const std::lock_guard lock(mutex_);
  std::vector<Place> removed;
  StoreChange change;
  for (const ItemKey& key : keys) {
    const auto found = index_.find(key);
    take_withheld(key, removed);
    if (found == index_.end() || !wanted(found->second)) continue;
    for (const ItemKey& each : keys_kept_with(found->second.pack->table, found->second.slot)) {
      removed.push_back(index_.at(each));
      unlist(each, change);
    }
  }
  if (!removed.empty()) announce(change);
  return removed;
}

bool StoreIndex::withhold(const ItemKey& key, const Place& place) {
  const std::lock_guard lock(mutex_);
  const auto found = index_.find(key);
  if (found == index_.end() || found->second.pack != place.pack) return false;
  StoreChange change{.damage = true};
  for (const ItemKey& each : keys_kept_with(place.pack->table, place.slot)) {
    withheld_.emplace(each, index_.at(each));
    unlist(each, change);
  }
  ++usage_.damaged_copies;
  announce(change);
  return true;
}

void StoreIndex::count_bytes(const ItemKey& key, int64_t change) {
  (key.is_block() ? usage_.block_bytes : usage_.region_bytes) += change;
  if (key.part != kWholeBlock) usage_.part_bytes += change;
  usage_.dataset_bytes[key.of.dataset] += change;
  if (usage_.dataset_bytes[key.of.dataset] == 0) usage_.dataset_bytes.erase(key.of.dataset);
}

void StoreIndex::unlist(const ItemKey& key, StoreChange& change) {
  const Place place = std::move(index_.extract(key).mapped());
  count_bytes(key, -static_cast<int64_t>(place.bytes()));
  if (key.is_block()) change.blocks_removed.push_back(key.as_block());
  if (key.finest > 0) change.regions_removed.push_back(place.item().region(key.of));
  if (key.part != kWholeBlock) change.parts_removed.push_back({key.of, key.id, key.part, key.fingerprint});
}

void StoreIndex::take_withheld(const ItemKey& key, std::vector<Place>& places) {
  while (auto node = withheld_.extract(key)) places.push_back(std::move(node.mapped()));
}

}  // namespace dlvr
