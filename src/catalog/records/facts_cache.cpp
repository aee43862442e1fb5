#include "catalog/records/facts_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "catalog/records/keys.h"
#include "catalog/records/summary_page.h"
#include "common/net/parallel.h"
#include "common/net/time_slice.h"

namespace dlvr {
namespace {

// Short reads end before Etcd loses patience with their member, and they decode side by side.
constexpr uint32_t kPagesPerRead = 32;
constexpr size_t kReadsAtOnce = 4;
constexpr Duration kRetryPause = std::chrono::seconds(1);
constexpr Duration kTrimInterval = std::chrono::milliseconds(500);  // Rankers grow as they are used.
// A disk that takes longer is raced by the catalog.
constexpr Duration kDiskPatience = std::chrono::milliseconds(250);
// Filling the disk leaves the link and the catalog alone for this many times as long as it has used them. It does not
// rest before the timesteps that a movie is about to show.
constexpr int kRestPerRead = 2;
constexpr int kRestPerSearch = 50;
constexpr uint32_t kComingTimesteps = 4;
// A shorter read shows only the catalog's round trip.
constexpr size_t kLeastTimedBytes = 64 << 10, kTimingsKept = 4;

Fault deleted() { return {FaultKind::not_found, "no_such_dataset", "dataset: it has just been deleted"}; }

size_t bytes_of(const auto& tree) { return tree.leaf_count() * (sizeof(Summary) + sizeof(Fingerprint)); }

// A recovery can take a dataset off the record and put it back otherwise, between two editions that a gateway sees.
bool are_of(const TimestepFacts& facts, const BlockTable& block_table) {
  return facts.content == block_table.content() && block_table.packed_tree().is(facts.tree);
}

}  // namespace

size_t FactsCache::Entry::bytes() const { return bytes_of(facts->tree) + facts->ranker.kept_bytes(); }

FactsCache::FactsCache(asio::io_context& loop, asio::thread_pool& workers, Catalog& catalog, const Room& room)
    : workers_(workers),
      catalog_(catalog),
      limit_bytes_(room.memory_bytes),
      files_(room.folder, room.disk_bytes, catalog.directory()) {
  catalog.on_edition([this] {
    for (auto next = entries_.begin(); next != entries_.end();) {
      const auto entry = next++;
      if (!catalog_.directory().find(entry->first.dataset)) destroy_on(workers_, entries_.extract(entry));
    }
    chores_changed_.notify_all();
  });
  spawn(loop, keep_files());
  spawn(loop, read_ahead());
}

Async<FactsCache::Facts> FactsCache::get(BlockTable block_table) {
  const TimestepKey key = block_table.key();
  if (!entries_.contains(key) || !are_of(*entries_.at(key).facts, block_table)) co_await load(std::move(block_table));
  Entry& entry = entries_.at(key);
  asked_last_ = key;
  if (std::exchange(entry.used, Clock::now()) == Time()) chores_changed_.notify_all();
  Facts facts = entry.facts;
  if (entry.used > trimmed_ + kTrimInterval) make_room(0);
  co_return facts;
}

Async<FactsCache::Facts> FactsCache::load(BlockTable block_table) {
  const TimestepKey key = block_table.key();
  const std::function fetch = [&]() -> Async<> {
    std::vector<Summary> summaries = co_await read(block_table);
    const auto build = [&]() -> Facts {
      return std::make_shared<TimestepFacts>(key, block_table.tree(), block_table.fingerprints().whole(),
                                             std::move(summaries));
    };
    Facts facts = co_await run_on(workers_, build);
    if (!catalog_.directory().find(key.dataset)) throw deleted();
    make_room(bytes_of(facts->tree));
    entries_[key].facts = std::move(facts);
    chores_changed_.notify_all();
  };
  if (entries_.contains(key) && !are_of(*entries_.at(key).facts, block_table))
    destroy_on(workers_, entries_.extract(key));
  while (!entries_.contains(key)) co_await reading_.run_or_join(key, fetch);
  co_return entries_.at(key).facts;
}

Async<> FactsCache::prefetch(BlockTable block_table) {
  try {
    co_await get(std::move(block_table));
  } catch (const Fault& fault) {
    spdlog::warn("reading summaries: {}", fault.what());
  }
}

bool FactsCache::has_room_for(const BlockTable& block_table) const {
  return missing_bytes(block_table) <= free_bytes() || files_.has_room_for(block_table);
}

size_t FactsCache::missing_bytes(const BlockTable& block_table) const {
  return is_in_memory(block_table) || files_.has(block_table) ? 0 : bytes_of(block_table.packed_tree());
}

Duration FactsCache::time_to_read(size_t bytes) const {
  if (bytes < kLeastTimedBytes) return {};  // No such read would ever correct the figure.
  std::optional<double> quickest_s;
  for (const Timing& timing : timings_) {
    if (2 * timing.bytes < bytes) continue;
    const double seconds = to_seconds(timing.took) * bytes / timing.bytes;
    quickest_s = std::min(seconds, quickest_s.value_or(seconds));
  }
  return from_seconds(quickest_s.value_or(0));
}

Async<std::vector<Summary>> FactsCache::read(BlockTable block_table) {
  if (!files_.has(block_table)) return read_catalog(std::move(block_table));
  const std::function attempt = [this, block_table](size_t number) {
    return number == 0 ? files_.read(block_table) : read_catalog(block_table);
  };
  return first_success({2, kDiskPatience, Time::max()}, attempt);
}

Async<std::vector<Summary>> FactsCache::read_catalog(BlockTable block_table) {
  const Time began = Clock::now();
  const BlockId blocks = block_table.block_count();
  const auto allocate = [blocks] { return std::vector<Summary>(blocks); };  // Fresh memory is slow to touch.
  std::vector<Summary> summaries = co_await run_on(workers_, allocate);
  const std::function read_part = [&](size_t part) -> Async<> {
    const uint32_t first = part * kPagesPerRead, end = std::min(first + kPagesPerRead, page_count(blocks));
    const std::vector<KeyRange> range = {{keys::of(keys::kSummaries, keys::Page{block_table.key(), first}),
                                          keys::of(keys::kSummaries, keys::Page{block_table.key(), end})}};
    const Snapshot snapshot = co_await catalog_.etcd().read(range);
    const std::vector<KeyValue>& pages = snapshot.ranges.at(0);
    if (pages.size() != end - first) throw deleted();
    const auto unpack = [&] {
      for (uint32_t number = first; number < end; ++number) {
        unpack_summaries(pages[number - first].value,
                         std::span(summaries).subspan(size_t{number} * kPageBlocks, page_size(blocks, number)));
      }
    };
    co_await run_on(workers_, unpack);
  };
  co_await for_each_index((page_count(blocks) + kPagesPerRead - 1) / kPagesPerRead, kReadsAtOnce, read_part);
  if (const size_t bytes = bytes_of(block_table.packed_tree()); bytes >= kLeastTimedBytes)
    timings_.push_back({bytes, Clock::now() - began});
  if (timings_.size() > kTimingsKept) timings_.pop_front();
  co_return summaries;
}

bool FactsCache::is_coming(const TimestepKey& key) const {
  return key.dataset == asked_last_.dataset && key.timestep - asked_last_.timestep <= kComingTimesteps;
}

// Among ready timesteps. Most wait until the replica is loaded, since repair and the status wait for that.
const BlockTable* FactsCache::next_where(Search& search, const std::function<bool(const BlockTable&)>& is_due) const {
  const Time began = Clock::now();
  if (std::exchange(search.asked, asked_last_) != asked_last_) search.at = asked_last_;
  const auto& all = catalog_.replica().block_tables();
  const bool is_loaded = catalog_.replica().unloaded().empty();
  const auto middle = all.lower_bound(search.at);
  for (const auto& part : {std::ranges::subrange(middle, all.end()), std::ranges::subrange(all.begin(), middle)}) {
    for (const auto& [key, block_table] : part) {
      if (!(is_loaded || is_coming(key)) || !block_table.is_complete() || !is_due(block_table)) continue;
      search.at = key;
      return &block_table;
    }
  }
  search.at = asked_last_;
  search.rested = began + kRestPerSearch * (Clock::now() - began);
  return nullptr;
}

Async<> FactsCache::read_ahead() {
  for (Search search;;) {
    const size_t room = free_bytes();
    const BlockTable* next = next_where(
        search, [&](const BlockTable& table) { return bytes_of(table.packed_tree()) <= room && !is_in_memory(table); });
    if (next == nullptr) {
      co_await catalog_.changed().wait();
      if (search.rested > Clock::now()) co_await sleep_for(search.rested - Clock::now());
      continue;
    }
    try {
      co_await load(*next);
      continue;
    } catch (const Fault& fault) {
      spdlog::warn("reading summaries: {}", fault.what());
    }
    co_await sleep_for(kRetryPause);
  }
}

Async<> FactsCache::keep_files() {
  co_await files_.open();
  Revision swept = 0;
  Search search;
  for (Time rested;;) {
    if (std::exchange(swept, catalog_.directory().edition) != catalog_.directory().edition)
      co_await files_.remove_deleted();
    const bool is_resting = Clock::now() < rested;
    const BlockTable* next = next_where(search, [&](const BlockTable& table) {
      return !files_.has(table) && (!is_resting || is_coming(table.key()) || is_in_memory(table)) &&
             files_.has_room_for(table);
    });
    if (next == nullptr) {
      co_await chores_changed_.wait(is_resting ? rested : Clock::now() + kRetryPause);
      if (search.rested > Clock::now()) co_await sleep_for(search.rested - Clock::now());
      continue;
    }
    try {
      const Time began = Clock::now();
      Facts facts = co_await load(*next);
      rested = std::max(rested, Clock::now() + kRestPerRead * (Clock::now() - began));
      co_await files_.write(facts);
      destroy_on(workers_, std::move(facts));
      continue;
    } catch (const Fault& fault) {
      spdlog::warn("reading summaries: {}", fault.what());
    }
    co_await sleep_for(kRetryPause);
  }
}

size_t FactsCache::free_bytes() const {
  size_t bytes = limit_bytes_;
  for (const auto& [key, entry] : entries_) bytes -= std::min(bytes, entry.bytes());
  return bytes;
}

void FactsCache::make_room(size_t bytes) {
  trimmed_ = Clock::now();
  if (free_bytes() > bytes) return;
  std::vector<std::pair<Time, TimestepKey>> by_use;
  by_use.reserve(entries_.size());
  for (const auto& [key, entry] : entries_) by_use.emplace_back(entry.used, key);
  std::ranges::sort(by_use, std::greater());
  for (const auto& [used, key] : by_use) {
    const bool is_first = bytes == 0;  // Frames need one, however large.
    bytes += entries_.at(key).bytes();
    if (bytes > limit_bytes_ && !is_first) destroy_on(workers_, entries_.extract(key));
  }
}

}  // namespace dlvr
