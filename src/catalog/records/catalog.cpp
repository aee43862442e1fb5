#include "catalog/records/catalog.h"

#include <spdlog/spdlog.h>

#include <random>

#include "catalog/records/keys.h"
#include "common/base/secret.h"
#include "common/net/parallel.h"
#include "common/net/time_slice.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kProbeInterval = 500ms;
constexpr Duration kCrossCheckInterval = 1s;
constexpr Duration kRetryPause = 100ms;
constexpr Duration kWriteTimeout = 20s;
constexpr Duration kStartPatience = 5s;
constexpr Duration kReturnPatience = 600ms;  // For a probe to get round to a member that works.
constexpr Duration kLoadPatience = 30s;
constexpr Duration kWatchLag = 100ms;  // Before a watch moves to the member that answers.
constexpr Duration kWatchSilence = 3s;
constexpr int64_t kPagesPerRead = 512, kRecordsPerRead = 4096;
constexpr uint64_t kUsualStretches = 16, kReadsAtOnce = 4;
constexpr uint64_t kReadsPerLongStretch = 5;  // For each read, etcd 3.4 visits all the rest of its stretch.

Fault catalog_down() { return {FaultKind::unavailable, "catalog_down", "the catalog is not working"}; }

// How far a replica had got before the catalog was asked.
struct History {
  explicit History(const Replica& replica) : beacon(replica.beacon()), revision(replica.revision()) {}
  bool is_contradicted_by(const KeyValue& later) const { return later.revision <= revision && later != beacon; }

  KeyValue beacon;
  Revision revision;
};

}  // namespace

Async<> back_off(int attempt, Time deadline) {
  if (Clock::now() > deadline) throw Fault(FaultKind::unavailable, "catalog_busy", "the catalog is too busy");
  const double longest_s = 0.005 * (1 << std::min(attempt, 6));
  std::random_device random;
  const Duration pause = from_seconds(std::uniform_real_distribution(0.0, longest_s)(random));
  co_await sleep_for(pause);
}

Catalog::Catalog(asio::io_context& loop, Etcd& etcd) : etcd_(etcd) {
  etcd.on_damaged([this](const std::string& /*address*/, MemberId /*id*/) {
    if (!etcd_.watches_answering_member()) etcd_.restart_watch();
  });
  spawn(loop, follow());
  spawn(loop, probe());
  spawn(loop, cross_check());
  spawn(loop, load_in_background());
}

void Catalog::announce() {
  last_progress_ = Clock::now();
  changed_.notify_all();
  if (std::exchange(announced_edition_, directory().edition) == directory().edition) return;
  for (const auto& observer : observers_) observer();
}

Fault Catalog::gone_back() {
  etcd_.note_restored();
  request_probe();
  changed_.notify_all();
  return Etcd::restored();
}

Async<> Catalog::read_directory() {
  std::vector<KeyRange> wanted = {KeyRange::under(keys::kDirectory), {keys::kBeacon}};
  wanted[0].limit = kRecordsPerRead;
  Snapshot snapshot = co_await etcd_.read(wanted);
  std::vector<KeyValue>& records = snapshot.ranges.at(0);
  wanted.pop_back();
  wanted[0].at = snapshot.revision;
  for (size_t asked = kRecordsPerRead; records.size() == asked; asked += kRecordsPerRead) {
    wanted[0].key = records.back().key + '\0';
    Snapshot more = co_await etcd_.read(wanted);
    std::ranges::move(more.ranges.at(0), std::back_inserter(records));
  }
  std::ranges::move(snapshot.ranges.at(1), std::back_inserter(records));
  TimeSlice slice;
  if (!replica_.is_continued_by(records)) throw gone_back();
  co_await slice.yield_if_spent();
  replica_.reset(records, snapshot.revision);
  ++resets_;
  must_read_ = false;
  announced_edition_ = -1;  // Another history may have given another edition the same revision.
  announce();
}

Async<> Catalog::follow() {
  const KeyRange live = KeyRange::under(keys::kLive);
  // A watch begins with the last write that the replica has, which proves that it follows the same history.
  bool is_proven = false;
  const std::function apply = [this, &is_proven](std::vector<KeyValue> changes) {
    if (must_read_) return false;
    if (!changes.empty() && !std::exchange(is_proven, true) && std::ranges::count(changes, replica_.beacon()) == 0)
      return false;
    const auto is_deletion = [](const KeyValue& change) {
      return change.deleted && change.key.starts_with(keys::kDatasets);
    };
    std::vector<BlockTable> before;  // So that a deleted dataset's are not freed on the loop.
    if (std::ranges::any_of(changes, is_deletion)) before = replica_.all_block_tables();
    if (!replica_.follow(changes)) {
      spdlog::warn("the catalog has left out some changes, so it is read again");
      return false;
    }
    if (!before.empty()) destroy_on(etcd_.workers(), std::pair(std::move(before), std::move(changes)));
    announce();
    return true;
  };
  while (true) {
    try {
      is_proven = must_read_ || replica_.beacon().revision == 0;
      if (must_read_) co_await read_directory();
      last_progress_ = Clock::now();
      // Not from the next revision: if that is where etcd last compacted, version 3.4 silently skips its deletions.
      const Revision from = is_proven ? replica_.revision() : replica_.beacon().revision;
      co_await etcd_.watch(live, from, apply);
      must_read_ = true;
    } catch (const Fault& fault) {
      spdlog::log(fault.reason == "bad_record" ? spdlog::level::err : spdlog::level::debug, "following the catalog: {}",
                  fault.what());
    }
    co_await sleep_for(kRetryPause);
  }
}

// Also runs when nobody asks, which is how a watch on a stalled member is found out.
Async<> Catalog::probe() {
  while (true) {
    const uint64_t number = ++probes_begun_;
    std::string reason, news = "the catalog is working again";
    try {
      const Time began = Clock::now();
      const BootTime began_since_boot = BootClock::now();
      const History known(replica_);
      const KeyValue beacon = co_await etcd_.beacon();
      answers_ = true;
      if (known.is_contradicted_by(beacon)) co_await require_same_history();
      co_await reach(std::max<Revision>(beacon.revision, 1));
      current_at_ = began;
      current_at_boot_time_ = began_since_boot;
    } catch (const Fault& fault) {
      reason = fault.reason;
      news = fault.what();
    }
    if (std::exchange(trouble_, reason) != reason) spdlog::warn("{}", news);
    up_ = answers_ = reason.empty();
    probes_ended_ = number;
    probed_.notify_all();
    if (probes_wanted_ <= number) co_await probe_wanted_.wait(Clock::now() + kProbeInterval);
  }
}

// Reads the catalog again if two members have another history than the replica.
Async<> Catalog::require_same_history() {
  const std::vector<KeyRange> wanted = {{keys::kBeacon}};
  const History known(replica_);
  Snapshot snapshot = co_await etcd_.read(wanted);
  snapshot.ranges.at(0).resize(1);
  if (!known.is_contradicted_by(snapshot.ranges[0][0])) co_return;
  must_read_ = true;
  etcd_.restart_watch();
  for (const Time deadline = Clock::now() + kWriteTimeout; must_read_; co_await changed_.wait(deadline)) {
    if (etcd_.was_restored()) throw Etcd::restored();
    if (Clock::now() >= deadline) throw catalog_down();
  }
}

// Probes and the watch each rely on one member. This has a second one vouch for its history.
Async<> Catalog::cross_check() {
  while (true) {
    co_await sleep_for(kCrossCheckInterval);
    try {
      co_await require_same_history();
    } catch (const Fault& fault) {
      spdlog::debug("comparing the catalog's members: {}", fault.what());
    }
  }
}

Async<> Catalog::reach(Revision revision) {
  Time moved = Clock::now();
  for (Revision reached = replica_.revision(); replica_.revision() < revision;) {
    const Time now = Clock::now();
    if (std::exchange(reached, replica_.revision()) < replica_.revision()) moved = now;
    moved = std::max(moved, etcd_.watch_heard());
    if (etcd_.was_restored()) throw Etcd::restored();
    if (now > moved + kWriteTimeout) throw catalog_down();
    // A watch that is bringing a backlog would have to begin it again.
    const bool may_move = !etcd_.watches_answering_member() && now - etcd_.watch_heard() > kWatchSilence;
    if (now - std::max(moved, last_progress_) >= (may_move ? kWatchLag : kWatchSilence)) etcd_.restart_watch();
    co_await changed_.wait(now + kWatchLag);
  }
}

uint64_t Catalog::request_probe() {
  probes_wanted_ = probes_begun_ + 1;
  probe_wanted_.notify_all();
  return probes_wanted_;
}

Async<bool> Catalog::await_probe(Time deadline) {
  const uint64_t needed = request_probe();
  while (probes_ended_ < needed && Clock::now() < deadline) co_await probed_.wait(deadline);
  co_return probes_ended_ >= needed&& up_;
}

Async<> Catalog::catch_up() {
  const bool caught_up = co_await await_probe(Clock::now() + kWriteTimeout);
  if (!caught_up) throw was_replaced() ? Etcd::restored() : catalog_down();
}

Async<Freshness> Catalog::try_catch_up(Duration patience) {
  if (started() && !up_) co_return Freshness::from_memory;
  const bool caught_up = co_await await_probe(Clock::now() + (started() ? patience : kStartPatience));
  if (!started()) throw catalog_down();
  co_return caught_up ? Freshness::current : Freshness::from_memory;
}

Async<Freshness> Catalog::catch_up_unless_down() {
  if (!started()) co_return co_await try_catch_up();
  const uint64_t needed = request_probe();
  // It may be back, and have taken another gateway's writes, before a probe of ours has shown that.
  const Time give_up = Clock::now() + (up_ ? Duration() : kReturnPatience);
  while (probes_ended_ < needed && (answers_ || Clock::now() < give_up)) {
    co_await probed_.wait(answers_ ? Time::max() : give_up);
  }
  const bool caught_up = probes_ended_ >= needed && up_;
  co_return caught_up ? Freshness::current : Freshness::from_memory;
}

Async<> Catalog::load_pages(KeyRange keys) {
  std::vector range = {std::move(keys)};
  range[0].limit = kPagesPerRead;
  while (true) {
    const Snapshot snapshot = co_await etcd_.read(range);
    const std::vector<KeyValue>& pages = snapshot.ranges.at(0);
    TimeSlice slice;
    for (const KeyValue& page : pages) {
      replica_.merge_page(page);
      co_await slice.yield_if_spent();
    }
    pages_came_ = Clock::now();
    changed_.notify_all();
    if (pages.size() < kPagesPerRead) co_return;
    range[0].key = pages.back().key + '\0';
  }
}

// A large dataset is read in stretches side by side, since each read waits for two members in turn.
Async<> Catalog::load_from(TimestepKey first) {
  const DatasetPtr dataset = directory().find(first.dataset);
  if (!dataset) co_return;
  const uint64_t timesteps = std::max(dataset->description.timesteps, first.timestep) - first.timestep;
  const uint64_t reads = timesteps * page_count(dataset->description.geometry.block_count()) / kPagesPerRead;
  const uint64_t most_stretches = std::max(kUsualStretches, reads / kReadsPerLongStretch);
  const uint64_t stretches = std::clamp<uint64_t>(std::min(reads, timesteps), 1, most_stretches);
  const auto start_of = [&](uint64_t stretch) {
    if (stretch == stretches) return KeyRange::under(keys::of(keys::kReplicas, first.dataset)).end;
    const auto timestep = static_cast<uint32_t>(first.timestep + timesteps * stretch / stretches);
    return keys::of(keys::kReplicas, TimestepKey{first.dataset, timestep});
  };
  const std::function read = [&](size_t stretch) { return load_pages({start_of(stretch), start_of(stretch + 1)}); };
  co_await for_each_index(stretches, kReadsAtOnce, read);
}

Async<> Catalog::load(TimestepKey timestep) {
  const std::function read = [&]() -> Async<> {
    const uint64_t resets = resets_;
    co_await load_pages(KeyRange::under(keys::of(keys::kReplicas, timestep)));
    if (resets == resets_ && !replica_.mark_loaded(timestep)) co_await catch_up();  // It may just have been deleted.
    if (resets == resets_ && !replica_.mark_loaded(timestep)) throw gone_back();
  };
  while (!replica_.is_loaded(timestep)) co_await loading_.run_or_join(timestep, read);
}

Async<> Catalog::load(DatasetId dataset) {
  const std::function read = [&]() -> Async<> {
    const uint64_t resets = resets_;
    co_await load_from({dataset, 0});
    if (resets == resets_ && !replica_.mark_loaded(dataset)) co_await catch_up();  // As above.
    if (resets == resets_ && !replica_.mark_loaded(dataset)) throw gone_back();
    changed_.notify_all();
  };
  while (!replica_.is_loaded(dataset)) co_await loading_datasets_.run_or_join(dataset, read);
}

Async<> Catalog::load_in_background() {
  while (true) {
    while (replica_.unloaded().empty()) co_await changed_.wait();
    const DatasetId dataset = *replica_.unloaded().begin();
    try {
      co_await load(dataset);
      bad_page_.reset();
      continue;
    } catch (const Fault& fault) {
      spdlog::warn("loading the catalog: {}", fault.what());
      if (fault.reason == "bad_record") bad_page_ = fault;
    }
    co_await sleep_for(kProbeInterval);
  }
}

Async<> Catalog::load_all() {
  const Time began = Clock::now();
  while (!started() || !replica_.unloaded().empty()) {
    if (bad_page_) throw Fault(*bad_page_);
    if (!up_ || Clock::now() > std::max(began, pages_came_) + kLoadPatience) throw catalog_down();
    co_await changed_.wait(Clock::now() + kProbeInterval);
  }
}

Async<std::optional<Revision>> Catalog::commit(Txn txn) {
  txn.puts.push_back({keys::kBeacon, fmt::format("{:016x}", random_id())});
  const std::optional<Revision> revision = co_await etcd_.commit(std::move(txn));
  if (revision) co_await reach(*revision);
  co_return revision;
}

Async<> Catalog::edit(std::function<void(const Directory&, Txn&)> plan) {
  const Time deadline = Clock::now() + kWriteTimeout;
  for (int attempt = 0;; ++attempt) {
    co_await catch_up();
    while (editing_) co_await edit_ended_.wait();
    Txn txn;
    plan(directory(), txn);
    if (txn.puts.empty() && txn.deletes.empty()) co_return;
    if (!up_) throw catalog_down();
    txn.unchanged.emplace_back(keys::kEdition, directory().edition);
    txn.puts.push_back({keys::kEdition});
    if (directory().format < keys::kOwnFormat) txn.puts.push_back({keys::kFormat, std::to_string(keys::kOwnFormat)});

    // One at a time, so that this gateway's edits do not race each other.
    editing_ = true;
    std::exception_ptr failure;
    std::optional<Revision> revision;
    try {
      revision = co_await commit(std::move(txn));
    } catch (const Fault&) {
      failure = std::current_exception();
    }
    editing_ = false;
    edit_ended_.notify_all();
    if (failure) std::rethrow_exception(failure);
    if (revision) co_return;
    co_await back_off(attempt, deadline);
  }
}

}  // namespace dlvr
