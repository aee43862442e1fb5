#include "catalog/records/ready_marks.h"

#include <spdlog/spdlog.h>

#include <numeric>

#include "catalog/records/keys.h"

namespace dlvr {
namespace {

constexpr Duration kPause = std::chrono::seconds(5);
constexpr uint64_t kFewestMarkedPages = 64;

uint32_t mark_in(const std::vector<KeyValue>& found) {
  return found.empty() ? 0 : std::strtoul(found[0].value.c_str(), nullptr, 10);
}

uint32_t count_first_ready(const Replica& replica, DatasetId dataset) {
  const std::vector<uint32_t> ready = replica.ready_timesteps(dataset);
  uint32_t count = 0;
  while (count < ready.size() && ready[count] == count) ++count;
  return count;
}

}  // namespace

Async<std::vector<uint32_t>> ready_timesteps(Catalog& catalog, DatasetId dataset) {
  const Replica& replica = catalog.replica();
  if (!replica.is_loaded(dataset) && !catalog.is_up()) co_await catalog.load_all();  // Which tells why it is not.
  std::vector<uint32_t> ready;
  if (!replica.is_loaded(dataset)) {
    const std::vector<KeyRange> wanted = {{keys::of(keys::kReady, dataset)}};
    const Snapshot snapshot = co_await catalog.etcd().read(wanted);
    const uint32_t mark = mark_in(snapshot.ranges.at(0));
    if (mark == 0) {
      co_await catalog.load(dataset);
    } else {
      co_await catalog.load_from({dataset, mark});
    }
    ready.resize(mark);
    std::iota(ready.begin(), ready.end(), 0);
  }
  const std::vector<uint32_t> known = replica.ready_timesteps(dataset);
  ready.insert(ready.end(), std::ranges::lower_bound(known, ready.size()), known.end());
  co_return ready;
}

Async<> raise_ready_marks(Catalog& catalog) {
  std::vector<std::pair<DatasetPtr, uint32_t>> large;
  for (const auto& [name, dataset] : catalog.directory().datasets) {
    const uint64_t count = count_first_ready(catalog.replica(), dataset->id);
    if (count * page_count(catalog.replica().block_table(*dataset, 0).block_count()) >= kFewestMarkedPages)
      large.emplace_back(dataset, count);
  }
  for (const auto& [dataset, count] : large) {
    const std::string record_key = keys::kDatasets + dataset->description.name;
    const std::string mark_key = keys::of(keys::kReady, dataset->id);
    const std::vector<KeyRange> wanted = {{record_key}, {mark_key}};
    const Snapshot snapshot = co_await catalog.etcd().read(wanted);
    const std::vector<KeyValue>&record = snapshot.ranges.at(0), &mark = snapshot.ranges.at(1);
    if (record.empty() || !dataset->is_continued_by(record[0]) || mark_in(mark) >= count) continue;
    Txn txn;
    txn.unchanged = {{record_key, record[0].revision}, {mark_key, mark.empty() ? 0 : mark[0].revision}};
    txn.puts.push_back({mark_key, std::to_string(count)});
    co_await catalog.commit(std::move(txn));
  }
}

Async<> keep_ready_marks(Catalog& catalog, std::function<bool()> is_in_charge) {
  for (Revision seen = 0;;) {
    co_await sleep_for(kPause);
    if (!is_in_charge() || !catalog.replica().unloaded().empty() || catalog.replica().revision() == seen) continue;
    try {
      const Revision revision = catalog.replica().revision();
      co_await raise_ready_marks(catalog);
      seen = revision;
    } catch (const Fault& fault) {
      spdlog::debug("marking ready timesteps: {}", fault.what());
    }
  }
}

}  // namespace dlvr
