#include "catalog/records/block_writer.h"

#include <algorithm>
#include <random>

#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "catalog/records/summary_page.h"
#include "common/net/parallel.h"
#include "common/net/result_by.h"

namespace dlvr {
namespace {

constexpr size_t kPageBytes =
    kPageBlocks * (sizeof(Summary) + sizeof(Fingerprint) + sizeof(VoxelHash) + 3 * kCopies) + 256;
constexpr size_t kPagesPerTxn = std::min(kMaxTxnOperations / 2 - 2, kMaxTxnBytes / kPageBytes);
static_assert(kPagesPerTxn >= kPagesOfSummariesPerTxn);
constexpr int kFencesPerAudit = 2;
constexpr Duration kContentionTimeout = std::chrono::seconds(20);

KeyValue only(const std::vector<KeyValue>& range) { return range.empty() ? KeyValue() : range[0]; }

}  // namespace

struct BlockWriter::Draft {
  ReplicasPage page;
  std::string summaries;
};

Fault no_such_dataset(const std::string& name) {
  return {FaultKind::not_found, "no_such_dataset", "dataset: there is none named \"" + name + "\""};
}

Async<std::vector<ChangeOutcome>> BlockWriter::write(DatasetPtr dataset, uint32_t timestep,
                                                     std::vector<BlockChange> changes, WriteHooks hooks) {
  const auto request = std::make_shared<Request>();
  request->hooks = std::move(hooks);
  request->unsettled = changes.size();
  request->outcomes.resize(changes.size());
  request->changes = std::move(changes);

  const TimestepKey key{dataset->id, timestep};
  const auto [entry, first] = waiting_.try_emplace(key);
  std::set<uint32_t> numbers;
  for (const BlockChange& change : request->changes) numbers.insert(change.block / kPageBlocks);
  for (size_t i = 0; i < request->changes.size(); ++i) {
    if (!request->changes[i].is_joint) numbers = {request->changes[i].block / kPageBlocks};
    entry->second[numbers].push_back({request, i});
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
  const size_t most_pages = has_summaries ? kPagesOfSummariesPerTxn : kPagesPerTxn;
  size_t count = std::min(most_pages, waiting.size());
  for (int attempt = 0;; ++attempt, count = (count + 1) / 2) {
    Pages pages;
    std::sample(waiting.begin(), waiting.end(), std::inserter(pages, pages.end()), count, random);
    std::set<uint32_t> numbers;
    std::erase_if(pages, [&](const auto& entry) {
      numbers.insert(entry.first.begin(), entry.first.end());
      return numbers.size() > most_pages;
    });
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

void BlockWriter::apply_request(std::span<const Item> items, const record::Fence& fence, bool is_closed,
                                Drafts& drafts) {
  using enum ChangeOutcome;
  Request& request = *items.front().request;
  try {
    if (request.hooks.require_wanted) request.hooks.require_wanted();
  } catch (const Fault&) {
    request.failure = std::current_exception();
    request.settled.notify_all();
  }
  if (request.failure) return;
  std::vector<ChangeOutcome>& outcomes = request.outcomes;
  Drafts before;
  for (const Item& item : items) {
    const uint32_t number = item.change().block / kPageBlocks;
    Draft& draft = drafts.at(number);
    if (item.change().is_joint) before.try_emplace(number, draft);
    outcomes[item.index] = apply(item.change(), fence, is_closed, draft.page, draft.summaries);
  }
  if (before.empty() || std::ranges::count(outcomes, done) == std::ssize(outcomes)) {
    const auto is_done = [&](const Item& item) { return outcomes[item.index] == done; };
    if (request.hooks.on_commit && std::ranges::any_of(items, is_done)) request.hooks.on_commit();
    return;
  }
  for (auto& [number, draft] : before) drafts[number] = std::move(draft);
  const bool has_conflict = std::ranges::count(outcomes, conflict) > 0;
  for (ChangeOutcome& outcome : outcomes) {
    if (has_conflict && outcome != conflict) outcome = skipped;
    if (outcome == done) outcome = fenced;
  }
}

// Here, just before the commit, because changes that went back into the queue could meet the next fence for ever.
Async<> BlockWriter::confirm_fenced(const Pages& pages, const record::Fence& fence, Revision raised_at,
                                    Duration patience) {
  std::set<std::shared_ptr<Request>> fenced;
  for (const auto& [numbers, items] : pages) {
    for (const Item& item : items) {
      if (item.request->hooks.confirm_again && is_fenced(item.change(), fence)) fenced.insert(item.request);
    }
  }
  if (fenced.empty()) co_return;
  co_await catalog_.reach(raised_at);
  const Time deadline = Clock::now() + patience;
  const std::function confirm_one = [&](size_t) -> Async<> {
    const std::shared_ptr<Request> request = fenced.extract(fenced.begin()).value();
    const std::function confirm = [request](size_t) { return request->hooks.confirm_again(); };
    const std::optional<uint64_t> round = co_await result_by(deadline, confirm);
    for (BlockChange& change : request->changes) change.fence_round = std::max(change.fence_round, round.value_or(0));
  };
  co_await for_each_index(fenced.size(), fenced.size(), confirm_one);
}

std::map<uint32_t, bool> BlockWriter::needs_summaries(const Pages& pages) {
  std::map<uint32_t, bool> by_number;
  for (const auto& [numbers, items] : pages) {
    for (const Item& item : items) by_number[item.change().block / kPageBlocks] |= item.change().summary.has_value();
  }
  return by_number;
}

Async<bool> BlockWriter::try_write(const DatasetEntry& dataset, TimestepKey timestep, const Pages& pages) {
  const std::string dataset_key = keys::kDatasets + dataset.description.name;
  std::vector<KeyRange> wanted = {{dataset_key},   {keys::kFence}, {keys::kRecovering},
                                  {keys::kBeacon}, {keys::kEpoch}, {keys::of(keys::kSealed, dataset.id)}};
  for (const auto& [number, has_saves] : needs_summaries(pages)) {
    wanted.push_back({keys::of(keys::kReplicas, keys::Page{timestep, number})});
    if (has_saves) wanted.push_back({keys::of(keys::kSummaries, keys::Page{timestep, number})});
  }
  const Time began = Clock::now();
  const Snapshot snapshot = co_await catalog_.etcd().read(wanted);
  Records found;
  for (size_t i = 0; i < wanted.size(); ++i) found[wanted[i].key] = only(snapshot.ranges.at(i));
  if (!dataset.is_continued_by(found[dataset_key])) throw no_such_dataset(dataset.description.name);
  // A slow holder costs the others no more than that read has.
  const Duration patience = Clock::now() - began;
  // The watch brings each new fence, so one needs no new read.
  for (int fences = 0;; ++fences) {
    const Directory& directory = catalog_.directory();
    if (directory.fence_revision > found[keys::kFence].revision && fences <= kFencesPerAudit) {
      found[keys::kFence] = {keys::kFence, directory.fence.SerializeAsString(), directory.fence_revision};
    } else if (fences > 0) {
      co_return false;
    }
    const bool is_written = co_await try_commit(dataset, timestep, pages, found, patience);
    if (is_written) co_return true;
  }
}

Async<bool> BlockWriter::try_commit(const DatasetEntry& dataset, TimestepKey timestep, const Pages& pages,
                                    Records found, Duration patience) {
  record::Fence fence;
  parse_record(found[keys::kFence].value, fence);
  co_await confirm_fenced(pages, fence, found[keys::kFence].revision, patience);
  Directory state;
  // Whatever seals a dataset changes the first of these too.
  for (const std::string& key : {keys::kRecovering, keys::kEpoch, keys::of(keys::kSealed, dataset.id)})
    state.apply(found[key]);

  Txn txn;
  std::vector<size_t> to_pack;
  for (const std::string& key : {keys::kDatasets + dataset.description.name, keys::kFence, keys::kRecovering})
    txn.unchanged.emplace_back(key, found[key].revision);
  const BlockTable table = catalog_.replica().block_table(dataset, timestep.timestep);
  if (!table.has_tree()) throw no_such_dataset(dataset.description.name);  // Whoever asks has seen the tree.
  const auto stored_page = [&](uint32_t number) {
    return ReplicasPage::decode(found[keys::of(keys::kReplicas, keys::Page{timestep, number})].value,
                                page_size(table.block_count(), number));
  };
  Drafts drafts;
  for (const auto& [number, has_saves] : needs_summaries(pages))
    drafts[number] = {stored_page(number),
                      std::move(found[keys::of(keys::kSummaries, keys::Page{timestep, number})].value)};
  for (const auto& [numbers, items] : pages) {
    for (auto first = items.begin(), end = first; first != items.end(); first = end) {
      end = std::find_if(first, items.end(), [&](const Item& item) { return item.request != first->request; });
      apply_request({first, end}, fence, is_closed(state, dataset) || is_sealed(state, dataset), drafts);
    }
  }
  for (auto& [number, draft] : drafts) {
    auto& [page, summaries] = draft;
    const std::string replicas_key = keys::of(keys::kReplicas, keys::Page{timestep, number});
    const std::string summaries_key = keys::of(keys::kSummaries, keys::Page{timestep, number});
    if (page == stored_page(number)) continue;
    txn.unchanged.emplace_back(replicas_key, found[replicas_key].revision);
    txn.puts.push_back({replicas_key, page.encode()});
    if (summaries.empty()) continue;
    if (page.replicas.size() == kPageBlocks && std::ranges::all_of(page.replicas, is_saved))
      to_pack.push_back(txn.puts.size());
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
