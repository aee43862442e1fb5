#include "common/volume/region_map.h"

#include <boost/iterator/function_output_iterator.hpp>

#include <algorithm>
#include <utility>

namespace dlvr {
namespace {

using Entries = std::vector<uint64_t>;

// About 50 MB.
constexpr size_t kMostIndexedCopies = 2'000'000;

constexpr uint64_t entry_of(uint32_t set, BlockId corner) { return uint64_t{set} << 32 | corner; }
constexpr uint32_t set_of(uint64_t entry) { return entry >> 32; }
constexpr BlockId corner_of(uint64_t entry) { return static_cast<BlockId>(entry); }

Entries as_set(Entries entries) {
  if (!std::ranges::is_sorted(entries)) std::ranges::sort(entries);
  entries.erase(std::ranges::unique(entries).begin(), entries.end());
  return entries;
}

template <class Visit>
void for_each_lacking(std::span<const uint64_t> of, std::span<const uint64_t> in, Visit visit) {
  std::set_difference(of.begin(), of.end(), in.begin(), in.end(), boost::make_function_output_iterator(visit));
}

// The shortest stretch of the list outside which neither change has any effect.
std::span<uint64_t> stretch_around(Entries& list, const Entries& added, const Entries& removed) {
  uint64_t lowest = UINT64_MAX, highest = 0;
  for (const Entries* change : {&added, &removed}) {
    if (change->empty()) continue;
    lowest = std::min(lowest, change->front());
    highest = std::max(highest, change->back());
  }
  const auto first = std::ranges::lower_bound(list, lowest);
  return {first, std::upper_bound(first, list.end(), highest)};
}

// It grows by an eighth, since these lists are nearly all of the map's memory.
void splice(Entries& list, ptrdiff_t first, ptrdiff_t count, const Entries& replacement) {
  const size_t size = list.size() - count + replacement.size();
  if (size > list.capacity()) list.reserve(std::max(size, list.size() + list.size() / 8));
  list.insert(list.erase(list.begin() + first, list.begin() + first + count), replacement.begin(), replacement.end());
}

}  // namespace

std::vector<std::pair<BlockId, HolderId>> RegionMap::SetSnapshot::copies() const {
  std::vector<std::pair<BlockId, HolderId>> copies;
  for (size_t holder = 0; holder < lists_.size(); ++holder) {
    if (!lists_[holder]) continue;
    const List& list = *lists_[holder];
    auto entry = std::ranges::lower_bound(list, entry_of(number_, 0));
    for (; entry != list.end() && set_of(*entry) == number_; ++entry) copies.emplace_back(corner_of(*entry), holder);
  }
  return copies;
}

void RegionMap::expect_everything(HolderId holder) {
  const std::scoped_lock lock(*mutex_);
  if (has_heard(holder)) is_current_[holder] = false;
}

void RegionMap::make_room_for(HolderId holder) {
  if (holder >= lists_.size()) {
    lists_.resize(holder + 1);
    ranks_.resize(holder + 1);
    digests_.resize(holder + 1);
    is_heard_.resize(holder + 1);
    is_current_.resize(holder + 1);
  }
  if (lists_[holder]) return;
  lists_[holder] = std::make_shared<List>();
  ranks_[holder] = ranked_++;
}

void RegionMap::announce(HolderId holder, std::span<const RegionKey> added, std::span<const RegionKey> removed,
                         RegionBuckets known) {
  const std::scoped_lock lock(*mutex_);
  make_room_for(holder);
  is_heard_[holder] = true;
  std::shared_ptr<List>& list = lists_[holder];
  const List more = number_added(added), fewer = number_removed(removed);
  std::span<uint64_t> before = *list;
  List kept, after;
  if (std::exchange(is_current_[holder], true) || known.all()) {
    before = stretch_around(*list, more, fewer);
    std::ranges::set_difference(before, fewer, std::back_inserter(kept));
  } else {
    const auto is_known = [&](uint64_t entry) { return known[bucket_of(sets_[set_of(entry)].key.of)]; };
    std::ranges::copy_if(before, std::back_inserter(kept), is_known);
  }
  after.reserve(kept.size() + more.size());
  std::ranges::set_union(kept, more, std::back_inserter(after));
  if (std::ranges::equal(before, after)) return;

  // In this order, or a set might give up its number between the two.
  for_each_lacking(after, before, [&](uint64_t entry) { note_added(holder, entry); });
  for_each_lacking(before, after, [&](uint64_t entry) { note_removed(holder, entry); });
  const ptrdiff_t first = before.data() - list->data();
  if (list.use_count() > 1) list = std::make_shared<List>(*list);
  splice(*list, first, std::ssize(before), after);
}

uint64_t RegionMap::Set::digest_term_of(BlockId corner) const {
  RegionKey region = key.region(corner);
  if (const auto fewest = bits.find(corner); fewest != bits.end()) region.bits = fewest->second;
  return digest_term(region);
}

RegionMap::Holders RegionMap::holders(const RegionKey& region) {
  const std::scoped_lock lock(*mutex_);
  Holders current;
  const auto number = numbers_.find(RegionSetKey::around(region));
  if (number == numbers_.end()) return current;
  Set& set = sets_[number->second];
  if (const auto bits = set.bits.find(region.corner); bits != set.bits.end() && bits->second < region.bits)
    return current;
  set.last_question = ++questions_;
  if (set.index.empty()) {
    make_room_to_index(set);
    for (const auto& [corner, holder] : snapshot(set.key).copies()) set.index[corner].push_back(holder);
    for (auto& [corner, all] : set.index) std::sort(all.begin(), all.end(), by_rank());
  }
  const auto all = set.index.find(region.corner);
  if (all == set.index.end()) return current;
  current.resize(all->second.size(), boost::container::default_init);
  const auto is_current = [this](HolderId holder) { return is_current_[holder]; };
  current.erase(std::copy_if(all->second.begin(), all->second.end(), current.begin(), is_current), current.end());
  return current;
}

void RegionMap::make_room_to_index(const Set& wanted) {
  std::vector<Set*> indexed;
  for (Set& set : sets_) {
    if (!set.index.empty()) indexed.push_back(&set);
  }
  std::ranges::sort(indexed, std::greater(), &Set::last_question);
  size_t copies = wanted.copies;
  for (Set* set : indexed) {
    copies += set->copies;
    if (copies > kMostIndexedCopies) set->index = decltype(set->index)();
  }
}

std::vector<RegionSetKey> RegionMap::sets() const {
  std::vector<RegionSetKey> keys;
  keys.reserve(numbers_.size());
  for (const auto& [key, number] : numbers_) keys.push_back(key);
  return keys;
}

size_t RegionMap::count_copies(const RegionSetKey& key) const {
  const auto number = numbers_.find(key);
  return number == numbers_.end() ? 0 : sets_[number->second].copies;
}

RegionMap::SetSnapshot RegionMap::snapshot(const RegionSetKey& key) const {
  SetSnapshot snapshot;
  if (const auto number = numbers_.find(key); number != numbers_.end()) {
    snapshot.number_ = number->second;
    snapshot.lists_ = lists_;
  }
  return snapshot;
}

// Sorted regions lack only the order of their sets' numbers, and there are far fewer sets to sort than regions.
RegionMap::List RegionMap::number_added(std::span<const RegionKey> regions) {
  std::vector<std::pair<SetNumber, std::span<const RegionKey>>> runs;
  for (auto first = regions.begin(); first != regions.end(); first = runs.back().second.end()) {
    const RegionSetKey key = RegionSetKey::around(*first);
    const auto is_of_other = [&](const RegionKey& region) { return RegionSetKey::around(region) != key; };
    runs.emplace_back(number_of(key), std::span(first, std::find_if(first, regions.end(), is_of_other)));
  }
  std::ranges::sort(runs, {}, [](const auto& run) { return run.first; });
  List entries;
  entries.reserve(regions.size());
  for (const auto& [number, run] : runs) {
    for (const RegionKey& region : run) {
      entries.push_back(entry_of(number, region.corner));
      if (!region.is_bundle()) continue;
      int8_t& bits = sets_[number].bits.try_emplace(region.corner, region.bits).first->second;
      bits = std::min(bits, region.bits);
    }
  }
  return as_set(std::move(entries));
}

RegionMap::List RegionMap::number_removed(std::span<const RegionKey> regions) const {
  List entries;
  for (const RegionKey& region : regions) {
    const auto number = numbers_.find(RegionSetKey::around(region));
    if (number != numbers_.end()) entries.push_back(entry_of(number->second, region.corner));
  }
  return as_set(std::move(entries));
}

RegionMap::SetNumber RegionMap::number_of(const RegionSetKey& key) {
  const auto [number, is_new] = numbers_.try_emplace(key, sets_.size());
  if (!is_new) return number->second;
  if (free_numbers_.empty()) {
    sets_.emplace_back();
  } else {
    number->second = free_numbers_.back();
    free_numbers_.pop_back();
  }
  sets_[number->second].key = key;
  return number->second;
}

void RegionMap::note_added(HolderId holder, uint64_t entry) {
  Set& set = sets_[set_of(entry)];
  ++set.copies;
  digests_[holder][bucket_of(set.key.of)] += set.digest_term_of(corner_of(entry));
  if (set.index.empty()) return;
  auto& holders = set.index[corner_of(entry)];
  holders.insert(std::ranges::lower_bound(holders, holder, by_rank()), holder);
}

void RegionMap::note_removed(HolderId holder, uint64_t entry) {
  Set& set = sets_[set_of(entry)];
  digests_[holder][bucket_of(set.key.of)] -= set.digest_term_of(corner_of(entry));
  if (--set.copies == 0) {
    numbers_.erase(std::exchange(set, {}).key);
    free_numbers_.push_back(set_of(entry));
  } else if (!set.index.empty()) {
    auto& holders = set.index.at(corner_of(entry));
    holders.erase(std::ranges::lower_bound(holders, holder, by_rank()));
  }
}

}  // namespace dlvr
