#include "catalog/records/facts_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

#include "catalog/records/keys.h"
#include "common/net/parallel.h"
#include "common/net/time_slice.h"

namespace dlvr {
namespace {

// Short reads end before Etcd loses patience with their member, and they decode side by side.
constexpr uint32_t kPagesPerRead = 32;
constexpr size_t kReadsAtOnce = 4;
constexpr Duration kRetryPause = std::chrono::seconds(1);
// A shorter read shows only the catalog's round trip.
constexpr size_t kLeastTimedBytes = 64 << 10, kTimingsKept = 4;

Fault deleted() { return {FaultKind::not_found, "no_such_dataset", "dataset: it has just been deleted"}; }

size_t bytes_of(const Geometry& geometry) { return geometry.block_count() * (sizeof(Summary) + sizeof(Fingerprint)); }

}  // namespace

FactsCache::FactsCache(asio::io_context& loop, asio::thread_pool& workers, Catalog& catalog, size_t limit_bytes)
    : workers_(workers), catalog_(catalog), limit_bytes_(limit_bytes) {
  catalog.on_edition([this] {
    for (auto next = entries_.begin(); next != entries_.end();) {
      const auto entry = next++;
      if (!catalog_.directory().find(entry->first.dataset)) destroy_on(workers_, entries_.extract(entry));
    }
  });
  spawn(loop, read_ahead());
}

Async<FactsCache::Facts> FactsCache::get(BlockTable block_table) {
  const TimestepKey key = block_table.key();
  const std::function fetch = [&]() -> Async<> {
    const Time began = Clock::now();
    Facts facts = co_await read(block_table);
    if (bytes_of(facts->geometry) >= kLeastTimedBytes)
      timings_.push_back({bytes_of(facts->geometry), Clock::now() - began});
    if (timings_.size() > kTimingsKept) timings_.pop_front();
    if (!catalog_.directory().find(key.dataset)) throw deleted();
    make_room(bytes_of(facts->geometry));
    entries_[key].facts = std::move(facts);
  };
  while (!entries_.contains(key)) co_await reading_.run_or_join(key, fetch);
  Entry& entry = entries_.at(key);
  entry.used = Clock::now();
  co_return entry.facts;
}

Async<> FactsCache::prefetch(BlockTable block_table) {
  try {
    co_await get(std::move(block_table));
  } catch (const Fault& fault) {
    spdlog::warn("reading summaries: {}", fault.what());
  }
}

bool FactsCache::has_room_for(const BlockTable& block_table) const {
  return used_bytes() + missing_bytes(block_table) <= limit_bytes_;
}

size_t FactsCache::missing_bytes(const BlockTable& block_table) const {
  return entries_.contains(block_table.key()) ? 0 : bytes_of(block_table.geometry());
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

Async<FactsCache::Facts> FactsCache::read(BlockTable block_table) {
  const BlockId blocks = block_table.geometry().block_count();
  const auto allocate = [blocks] { return std::vector<Summary>(blocks); };  // Fresh memory is slow to touch.
  std::vector<Summary> summaries = co_await run_on(workers_, allocate);
  const std::function read_part = [&](size_t part) -> Async<> {
    const uint32_t first = part * kPagesPerRead, end = std::min(first + kPagesPerRead, page_count(blocks));
    const std::vector<KeyRange> range = {{keys::of(keys::kSummaries, keys::Page{block_table.key(), first}),
                                          keys::of(keys::kSummaries, keys::Page{block_table.key(), end})}};
    const Snapshot snapshot = co_await catalog_.etcd().read(range);
    const std::vector<KeyValue>& pages = snapshot.ranges.at(0);
    if (pages.size() != end - first) throw deleted();
    for (uint32_t number = first; number < end; ++number) {
      const std::string& bytes = pages[number - first].value;
      if (bytes.size() != page_size(blocks, number) * sizeof(Summary)) throw damaged_record("a page of summaries");
      std::memcpy(static_cast<void*>(&summaries[size_t{number} * kPageBlocks]), bytes.data(), bytes.size());
    }
  };
  co_await for_each_index((page_count(blocks) + kPagesPerRead - 1) / kPagesPerRead, kReadsAtOnce, read_part);
  const auto build = [&]() -> Facts {
    return std::make_shared<TimestepFacts>(block_table.key(), block_table.geometry(),
                                           block_table.fingerprints().whole(), std::move(summaries));
  };
  co_return co_await run_on(workers_, build);
}

Async<> FactsCache::read_ahead() {
  while (true) {
    const auto& block_tables = catalog_.replica().block_tables();
    const size_t room = limit_bytes_ - std::min(limit_bytes_, used_bytes());
    const auto next = std::ranges::find_if(block_tables, [&](const auto& entry) {
      return entry.second.is_complete() && !entries_.contains(entry.first) && bytes_of(entry.second.geometry()) <= room;
    });
    if (next == block_tables.end()) {
      co_await catalog_.changed().wait();
      continue;
    }
    const TimestepKey key = next->first;
    co_await prefetch(next->second);
    if (!entries_.contains(key)) co_await sleep_for(kRetryPause);
  }
}

size_t FactsCache::used_bytes() const {
  size_t bytes = 0;
  for (const auto& [key, entry] : entries_) bytes += bytes_of(entry.facts->geometry);
  return bytes;
}

void FactsCache::make_room(size_t bytes) {
  while (!entries_.empty() && used_bytes() + bytes > limit_bytes_) {
    const auto oldest = std::ranges::min_element(entries_, {}, [](const auto& entry) { return entry.second.used; });
    destroy_on(workers_, entries_.extract(oldest));
  }
}

}  // namespace dlvr
