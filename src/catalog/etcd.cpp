#include "catalog/etcd.h"

#include <random>

#include "net/concurrency.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kCallTimeout = 8s;  // Enough for two elections.
constexpr Duration kPatience = 250ms;
constexpr Duration kPauseBetweenRounds = 200ms;
constexpr size_t kRounds = 4;
constexpr double kSlowestWriteBytesPerSecond = 1e6;
constexpr size_t kMaxBytesDecodedOnLoop = 64 << 10;
// No leader is replaced sooner. It is etcd's default election time-out.
constexpr Duration kShortestElection = 1s;

Fault catalog_restored() {
  return {FaultKind::unavailable, "catalog_restored",
          "the catalog has been restored from a backup: restart this gateway"};
}

}  // namespace

Etcd::Etcd(const std::vector<std::string>& addresses, const CredentialFiles& files, Link& link,
           asio::thread_pool& workers)
    : workers_(workers) {
  if (addresses.empty()) throw Fault(FaultKind::bad_input, "bad_config", "catalog.endpoints: must not be empty");
  for (const std::string& address : addresses) members_.push_back(std::make_unique<MemberClient>(address, files, link));
  preferred_ = std::random_device()() % members_.size();
}

template <class Answer>
Async<Answer> Etcd::decoded(std::string text, Answer (*decode)(const std::string&)) {
  if (text.size() <= kMaxBytesDecodedOnLoop) co_return decode(text);
  const auto work = [&] { return decode(text); };
  co_return co_await run_on(workers_, work);
}

template <class Answer>
Async<Answer> Etcd::call(std::string path, std::string request, Answer (*decode)(const std::string&)) {
  const Duration sending = from_seconds(request.size() / kSlowestWriteBytesPerSecond);
  const Hedging hedging{kRounds * members_.size(), kPatience + sending, Clock::now() + kCallTimeout + sending};
  const auto body = std::make_shared<const std::string>(std::move(request));
  using Reply = std::pair<size_t, std::string>;
  const std::function ask = [this, path, body, hedging, first = preferred_](size_t attempt) -> Async<Reply> {
    const size_t member = (first + attempt) % members_.size();
    if (attempt > 0 && member == first) co_await sleep_for(kPauseBetweenRounds);
    std::string text = co_await members_[member]->post(path, body, hedging.deadline);
    co_return Reply(member, std::move(text));
  };
  Reply reply;
  try {
    reply = co_await first_success(hedging, ask);
  } catch (const Fault& fault) {
    throw Fault(FaultKind::unavailable, "catalog_down", std::string("the catalog is not working: ") + fault.what());
  }
  preferred_ = reply.first;
  co_return co_await decoded(std::move(reply.second), decode);
}

// A leader of etcd 3.4.23 that was paused and replaced can answer a read from its old state. It cannot add to the log.
// So the log is asked whenever there has been time for an election, or an answer is older than an earlier one.
Async<Snapshot> Etcd::read(std::vector<KeyRange> ranges) {
  for (bool doubtful = Clock::now() >= read_at_ + kShortestElection;; doubtful = true) {
    if (doubtful) co_await ask_the_log();
    const Time began = Clock::now();
    const Revision known = newest_;
    Snapshot snapshot = co_await call("/v3/kv/txn", etcd_json::read_request(ranges), etcd_json::read_answer);
    note(snapshot.cluster, snapshot.revision);
    if (snapshot.revision < known) continue;
    read_at_ = std::max(read_at_, began);
    co_return snapshot;
  }
}

Async<> Etcd::ask_the_log() {
  const Revision known = newest_;
  const Snapshot snapshot = co_await call("/v3/kv/txn", etcd_json::logged_read_request(), etcd_json::read_answer);
  restored_ = restored_ || snapshot.revision < known;
  note(snapshot.cluster, snapshot.revision);
}

void Etcd::note(ClusterId cluster, Revision revision) {
  if (cluster_ == 0) cluster_ = cluster;
  if (restored_ || cluster != cluster_) throw catalog_restored();
  newest_ = std::max(newest_, revision);
}

Async<std::optional<Revision>> Etcd::commit(Txn txn) {
  return call("/v3/kv/txn", etcd_json::txn_request(txn), etcd_json::txn_answer);
}

Async<LeaseId> Etcd::grant_lease(int64_t seconds) {
  return call("/v3/lease/grant", etcd_json::grant_request(seconds), etcd_json::grant_answer);
}

Async<bool> Etcd::renew_lease(LeaseId lease) {
  return call("/v3/lease/keepalive", etcd_json::renew_request(lease), etcd_json::renew_answer);
}

Async<> Etcd::watch(KeyRange range, Revision from, std::function<void(std::vector<KeyValue>)> on_changes) {
  struct Compacted {};
  const std::function on_line = [&](std::string line) -> Async<> {
    WatchReport report = co_await decoded(std::move(line), etcd_json::watch_answer);
    note(report.cluster, report.changes.empty() ? 0 : report.changes.back().revision);
    if (report.compacted) throw Compacted();
    on_changes(std::move(report.changes));
  };
  watched_ = preferred_;
  try {
    co_await members_[watched_]->stream("/v3/watch", etcd_json::watch_request(range, from), on_line);
  } catch (const Compacted&) {
    co_return;
  }
}

}  // namespace dlvr
