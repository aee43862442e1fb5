#include "catalog/records/scrub.h"

#include <spdlog/spdlog.h>

#include "catalog/records/checksum.h"
#include "catalog/records/keys.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr int64_t kKeysPerRead = 4;
constexpr double kBytesPerSecond = 100e3;  // Under a hundredth of the slowest link that a gateway may have.
constexpr Duration kShortestPause = 50ms, kIdlePause = 1s, kPauseAfterFailure = 10s, kPauseBetweenPasses = 10min;

struct Progress {
  std::string next_key = keys::kAll;
  Time due;
};

// The directory's few records stay as they are, since their revisions have a meaning.
Async<> add_checksums(Catalog& catalog, const std::vector<KeyValue>& records) {
  Txn txn;
  for (const KeyValue& record : records) {
    const bool is_page = !record.key.starts_with(keys::kLive) || record.key.starts_with(keys::kReplicas);
    if (!is_page || integrity_of(record.key, record.value) != Integrity::unchecked) continue;
    txn.unchanged.emplace_back(record.key, record.revision);
    txn.puts.push_back({record.key, record.value});
  }
  if (!txn.puts.empty()) co_await catalog.commit(std::move(txn));
}

// etcd 3.4 visits every key of a range, whatever the limit, and writes wait for that. So a read that follows one of a
// single folder, such as a timestep's, keeps to that folder.
std::string end_of_next_read(const std::vector<KeyValue>& records) {
  const std::string& last = records.back().key;
  const std::string folder = last.substr(0, last.rfind('/') + 1);
  const bool is_within = folder.starts_with(keys::kAll) && records.front().key.starts_with(folder);
  return KeyRange::under(is_within ? folder : keys::kAll).end;
}

Async<> scrub_member(Catalog& catalog, std::string address, Progress& progress,
                     const std::function<bool()>& is_in_charge) {
  const KeyRange all = KeyRange::under(keys::kAll);
  KeyRange range = all;
  range.limit = kKeysPerRead;
  while (is_in_charge()) {
    range.key = progress.next_key;
    const std::vector<KeyValue> records = co_await catalog.etcd().check_member(address, range);
    co_await add_checksums(catalog, records);
    const bool is_full = records.size() >= kKeysPerRead;
    if (!is_full && range.end == all.end) {
      progress = {.due = Clock::now() + kPauseBetweenPasses};
      co_return;
    }
    progress.next_key = is_full ? records.back().key + '\0' : range.end;
    range.end = is_full ? end_of_next_read(records) : all.end;
    size_t bytes = 0;
    for (const KeyValue& record : records) bytes += record.value.size();
    co_await sleep_for(std::max(kShortestPause, from_seconds(static_cast<double>(bytes) / kBytesPerSecond)));
  }
}

}  // namespace

Async<> scrub_catalog(Catalog& catalog, const MemberWatch& members, std::function<bool()> is_in_charge) {
  std::map<std::string, Progress> progress;
  while (true) {
    co_await sleep_for(kIdlePause);
    for (const auto& [address, state] : members.states()) {
      if (state != "up" || !is_in_charge() || Clock::now() < progress[address].due) continue;
      try {
        co_await scrub_member(catalog, address, progress[address], is_in_charge);
      } catch (const Fault& fault) {
        spdlog::log(fault.reason == "bad_record" ? spdlog::level::err : spdlog::level::debug,
                    "scrubbing the catalog: {}", fault.what());
        progress[address].due = Clock::now() + kPauseAfterFailure;
      }
    }
  }
}

}  // namespace dlvr
