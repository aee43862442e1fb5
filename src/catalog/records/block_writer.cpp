#include "catalog/records/block_writer.h"

#include <algorithm>
#include <random>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "catalog/records/summary_page.h"

namespace dlvr {
namespace {

constexpr size_t kPageBytes = kPageBlocks * (sizeof(Summary) + sizeof(Fingerprint) + 3 * kCopies) + 256;
constexpr size_t kPagesPerTxn = std::min(kMaxTxnOperations / 2 - 2, kMaxTxnBytes / kPageBytes);
// Every member keeps the last 7,000 transactions in memory.
constexpr size_t kPagesOfSummariesPerTxn = 16;
constexpr Duration kContentionTimeout = std::chrono::seconds(20);

KeyValue only(const std::vector<KeyValue>& range) { return range.empty() ? KeyValue() : range[0]; }

}  // namespace

Fault no_such_dataset(const std::string& name) {
  return {FaultKind::not_found, "no_such_dataset", "dataset: there is none named \"" + name + "\""};
}

Async<std::vector<ChangeOutcome>> BlockWriter::write(DatasetPtr dataset, uint32_t timestep,
                                                     std::vector<BlockChange> changes) {
  const auto request = std::make_shared<Request>();
  request->unsettled = changes.size();
  request->outcomes.resize(changes.size());
  request->changes = std::move(changes);

  const TimestepKey key{dataset->id, timestep};
  const auto [entry, first] = waiting_.try_emplace(key);
  for (size_t i = 0; i < request->changes.size(); ++i) {
    entry->second[request->changes[i].block / kPageBlocks].push_back({request, i});
  }
  if (first) spawn(loop_, flush(dataset, key));

  while (request->unsettled > 0 && !request->failure) co_await request->settled.wait();
  if (request->failure) std::rethrow_exception(request->failure);
  co_return std::move(request->outcomes);
}

Async<> BlockWriter::flush(DatasetPtr dataset, TimestepKey timestep) {
  Pages& waiting = waiting_.at(timestep);
  while (!waiting.empty()) {
    // Later arrivals wait for the next batch, so that no page starves.
    Pages batch = std::exchange(waiting, {});
    try {
      while (!batch.empty()) co_await write_some(*dataset, timestep, batch);
    } catch (const Fault&) {
      for (const auto& [number, items] : batch) {
        for (const Item& item : items) {
          item.request->failure = std::current_exception();
          item.request->settled.notify_all();
        }
      }
    }
  }
  waiting_.erase(timestep);
}

bool BlockWriter::saves(const std::vector<Item>& items) {
  return std::ranges::any_of(items, [](const Item& item) { return item.change().summary.has_value(); });
}

// Writes some of the pages, and takes them off the list. After a lost race it tries fewer, and others.
Async<> BlockWriter::write_some(const DatasetEntry& dataset, TimestepKey timestep, Pages& waiting) {
  const Time deadline = Clock::now() + kContentionTimeout;
  std::minstd_rand random(std::random_device{}());
  const bool has_summaries = std::ranges::any_of(waiting, [](const auto& page) { return saves(page.second); });
  size_t count = std::min(has_summaries ? kPagesOfSummariesPerTxn : kPagesPerTxn, waiting.size());
  for (int attempt = 0;; ++attempt, count = (count + 1) / 2) {
    Pages pages;
    std::sample(waiting.begin(), waiting.end(), std::inserter(pages, pages.end()), count, random);
    const bool written = co_await try_write(dataset, timestep, pages);
    if (!written) {
      co_await back_off(attempt, deadline);
      continue;
    }
    for (const auto& [number, items] : pages) {
      for (const Item& item : items) {
        if (--item.request->unsettled == 0) item.request->settled.notify_all();
      }
      waiting.erase(number);
    }
    co_return;
  }
}

Async<bool> BlockWriter::try_write(const DatasetEntry& dataset, TimestepKey timestep, const Pages& pages) {
  const std::string dataset_key = keys::kDatasets + dataset.description.name;
  std::vector<KeyRange> wanted = {{dataset_key}, {keys::kFence}, {keys::kRecovering}, {keys::kBeacon}};
  for (const auto& [number, items] : pages) {
    wanted.push_back({keys::of(keys::kReplicas, keys::Page{timestep, number})});
    if (saves(items)) wanted.push_back({keys::of(keys::kSummaries, keys::Page{timestep, number})});
  }
  const Snapshot snapshot = co_await catalog_.etcd().read(wanted);
  std::map<std::string, KeyValue> found;
  for (size_t i = 0; i < wanted.size(); ++i) found[wanted[i].key] = only(snapshot.ranges.at(i));
  if (!dataset.is_continued_by(found[dataset_key])) throw no_such_dataset(dataset.description.name);
  record::Fence fence;
  parse_record(found[keys::kFence].value, fence);
  Directory state;
  state.apply(found[keys::kRecovering]);

  Txn txn;
  std::vector<size_t> to_pack;
  for (const std::string& key : {dataset_key, keys::kFence, keys::kRecovering})
    txn.unchanged.emplace_back(key, found[key].revision);
  for (const auto& [number, items] : pages) {
    const std::string replicas_key = keys::of(keys::kReplicas, keys::Page{timestep, number});
    const std::string summaries_key = keys::of(keys::kSummaries, keys::Page{timestep, number});
    const BlockId size = page_size(dataset.description.geometry.block_count(), number);
    const ReplicasPage before = ReplicasPage::decode(found[replicas_key].value, size);
    ReplicasPage page = before;
    std::string& summaries = found[summaries_key].value;
    for (const Item& item : items)
      item.request->outcomes[item.index] = apply(item.change(), fence, is_closed(state, dataset), page, summaries);
    if (page.replicas == before.replicas) continue;
    txn.unchanged.emplace_back(replicas_key, found[replicas_key].revision);
    txn.puts.push_back({replicas_key, page.encode()});
    if (summaries.empty()) continue;
    if (size == kPageBlocks && std::ranges::all_of(page.replicas, is_saved)) to_pack.push_back(txn.puts.size());
    txn.puts.push_back({summaries_key, std::move(summaries)});
  }
  const auto pack = [&] {
    for (const size_t put : to_pack) txn.puts[put].value = pack_summaries(std::move(txn.puts[put].value));
  };
  if (!to_pack.empty()) co_await run_on(catalog_.etcd().workers(), pack);
  if (txn.puts.empty()) {
    co_await catalog_.reach(found[keys::kBeacon].revision);
    co_return true;
  }
  const std::optional<Revision> revision = co_await catalog_.commit(std::move(txn));
  co_return revision.has_value();
}

}  // namespace dlvr
