#include "catalog/records/etcd.h"

#include <algorithm>
#include <numeric>
#include <random>

#include "catalog/records/checksum.h"
#include "catalog/records/keys.h"
#include "catalog/records/recovering.h"
#include "common/base/secret.h"
#include "common/net/concurrency.h"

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
// No refusal is as long.
constexpr size_t kLeastLongAnswerBytes = 1 << 10;
// For a call on a new connection, with one to spare.
constexpr int kRoundTripsToBeHeard = 4;

// The long answers to one call's attempts. They share a link, so only the one that is furthest goes on.
class Arrivals {
 public:
  // Throws if this attempt has lost.
  void note(size_t attempt, size_t bytes, Time now) {
    const auto is_ahead = [&](const auto& other) {
      return other.second.bytes > bytes && other.second.moved + kLongestGap > now;
    };
    if (bytes > kMaxLosingBytes && (ended_ || std::ranges::any_of(attempts_, is_ahead))) {
      throw Fault(FaultKind::unavailable, "catalog_down", "another member was answering");
    }
    attempts_[attempt] = {bytes, last_moved_ = now};
  }
  void end() { ended_ = true; }

  Time moved(size_t attempt) const { return attempts_.contains(attempt) ? attempts_.at(attempt).moved : Time(); }
  Time last_moved() const { return last_moved_; }

 private:
  static constexpr Duration kLongestGap = 1s;
  // A shorter answer costs less than a new connection.
  static constexpr size_t kMaxLosingBytes = 16 << 10;

  struct Arrival {
    size_t bytes = 0;
    Time moved;
  };
  std::map<size_t, Arrival> attempts_;
  Time last_moved_;
  bool ended_ = false;
};

Integrity worst_integrity(const Snapshot& snapshot) {
  Integrity worst = Integrity::intact;
  for (const std::vector<KeyValue>& range : snapshot.ranges) {
    for (const KeyValue& entry : range) worst = std::max(worst, integrity_of(entry.key, entry.value));
  }
  return worst;
}

// What another member should answer to `ranges`.
Snapshot as_asked(const Snapshot& snapshot, const std::vector<KeyRange>& ranges) {
  Snapshot result{.ranges = std::vector<std::vector<KeyValue>>(ranges.size()), .member = snapshot.member};
  for (size_t i = 0; i < ranges.size(); ++i) {
    for (const KeyValue& entry : snapshot.ranges.at(i)) {
      result.ranges[i].push_back(
          {entry.key, ranges[i].keys_only ? "" : entry.value, entry.revision, false, entry.version, entry.created});
    }
  }
  return result;
}

}  // namespace

Fault Etcd::restored() {
  return {FaultKind::unavailable, kRestored, "the catalog has been restored or founded again: restart every gateway"};
}

Etcd::Etcd(const std::vector<std::string>& addresses, const CredentialFiles& files, Link& link,
           asio::thread_pool& workers)
    : addresses_(addresses), order_(addresses.size()), workers_(workers) {
  if (addresses.empty()) throw Fault(FaultKind::bad_input, "bad_config", "catalog.endpoints: must not be empty");
  for (const std::string& address : addresses)
    members_.push_back(std::make_unique<MemberClient>(address, files, link, MemberClient::IfCold::refuse));
  std::iota(order_.begin(), order_.end(), 0);
  std::ranges::shuffle(order_, std::random_device());
}

template <class Answer>
Async<Answer> Etcd::decoded(std::string text, Answer (*decode)(const std::string&)) {
  if (text.size() <= kMaxBytesDecodedOnLoop) co_return decode(text);
  const auto work = [&] { return decode(text); };
  co_return co_await run_on(workers_, work);
}

Async<Etcd::Reply> Etcd::ask(std::string path, std::string request, std::set<size_t> except) {
  std::vector<size_t> order = order_;
  std::erase_if(order, [&](size_t member) { return except.contains(member); });
  const Duration sending = from_seconds(request.size() / kSlowestWriteBytesPerSecond);
  const auto arrivals = std::make_shared<Arrivals>();
  const Hedging hedging{kRounds * order.size(), kPatience + sending, Clock::now() + kCallTimeout + sending,
                        [arrivals](size_t attempt) { return arrivals->moved(attempt); }};
  const auto body = std::make_shared<const std::string>(std::move(request));
  const std::function post = [this, path, body, hedging, order, arrivals](size_t attempt) -> Async<Reply> {
    if (attempt > 0 && attempt % order.size() == 0) co_await sleep_for(kPauseBetweenRounds);
    Reply reply{order[attempt % order.size()]};
    const Time began = Clock::now();
    const MemberClient::Progress progress = [this, arrivals, attempt](size_t bytes) {
      const Time now = Clock::now();
      if (bytes >= kLeastLongAnswerBytes) heard_ = now;
      arrivals->note(attempt, bytes, now);
      return now + kCallTimeout;
    };
    const Time deadline = std::max(hedging.deadline, arrivals->last_moved() + kCallTimeout);
    reply.text = co_await members_[reply.member]->post(path, body, deadline, progress);
    arrivals->end();
    quickest_answer_ = std::min(quickest_answer_, Clock::now() - began);
    if (path == "/v3/kv/txn") heard_ = Clock::now();
    co_return reply;
  };
  Reply reply;
  try {
    reply = co_await first_success(hedging, post);
  } catch (const Fault& fault) {
    throw Fault(FaultKind::unavailable, "catalog_down", std::string("the catalog is not working: ") + fault.what());
  }
  for (size_t i = 0; order[i] != reply.member; ++i) ask_last(order[i]);
  co_return reply;
}

Async<bool> Etcd::is_majority_silent(Time deadline) {
  struct RollCall {
    size_t answers = 0;
    Signal changed;

    static Async<> ask(std::shared_ptr<RollCall> roll, MemberClient& member) {
      try {
        co_await member.get("/version", Clock::now() + kShortestElection);
      } catch (const Fault&) {
        co_return;
      }
      ++roll->answers;
      roll->changed.notify_all();
    }
  };
  if (quickest_answer_ > (deadline - Clock::now()) / kRoundTripsToBeHeard) co_return false;
  const auto roll = std::make_shared<RollCall>();
  const auto loop = co_await asio::this_coro::executor;
  for (const auto& member : members_) spawn(loop, RollCall::ask(roll, *member));
  while (2 * roll->answers <= members_.size()) {
    if (Clock::now() >= deadline) co_return true;
    co_await roll->changed.wait(deadline);
  }
  co_return false;
}

void Etcd::ask_last(size_t member) {
  std::erase(order_, member);
  order_.push_back(member);
}

void Etcd::report_damaged(const Opinion& opinion) {
  ask_last(opinion.member);
  for (const auto& observer : observers_) observer(addresses_[opinion.member], opinion.snapshot.member);
}

size_t Etcd::index_of(const std::string& address) const {
  return std::ranges::find(addresses_, address) - addresses_.begin();
}

template <class Answer>
Async<Answer> Etcd::call(std::string path, std::string request, Answer (*decode)(const std::string&)) {
  const std::set<size_t> nobody;
  Reply reply = co_await ask(std::move(path), std::move(request), nobody);
  co_return co_await decoded(std::move(reply.text), decode);
}

Async<Etcd::Opinion> Etcd::ask_opinion(std::string request, std::set<size_t> except) {
  Reply reply = co_await ask("/v3/kv/txn", std::move(request), std::move(except));
  Opinion opinion{reply.member};
  opinion.snapshot = co_await decoded(std::move(reply.text), etcd_json::read_answer);
  note(opinion.snapshot.cluster, 0);
  co_return opinion;
}

Async<Snapshot> Etcd::read(std::vector<KeyRange> ranges) {
  // Each write gives it a random value, so it shows a member whose history has parted from the others'.
  ranges.push_back({keys::kBeacon});
  while (true) {
    Opinion first = co_await read_from_one(ranges);
    const bool seconded = co_await is_seconded(ranges, first);
    if (!seconded) continue;
    first.snapshot.ranges.pop_back();
    for (std::vector<KeyValue>& range : first.snapshot.ranges) {
      for (KeyValue& entry : range) remove_checksum(entry.value);
    }
    co_return std::move(first.snapshot);
  }
}

Async<KeyValue> Etcd::beacon() {
  const std::vector<KeyRange> beacon = {{keys::kBeacon}};
  Opinion opinion = co_await read_from_one(beacon);
  std::vector<KeyValue>& found = opinion.snapshot.ranges.at(0);
  if (found.empty()) co_return KeyValue();
  remove_checksum(found[0].value);
  co_return std::move(found[0]);
}

Async<std::vector<KeyValue>> Etcd::check_member(std::string address, KeyRange range) {
  const std::vector<KeyRange> ranges = {std::move(range), {keys::kBeacon}};
  std::set<size_t> others(order_.begin(), order_.end());
  others.erase(index_of(address));
  Opinion opinion = co_await ask_opinion(etcd_json::read_request(ranges), others);
  const bool seconded = co_await is_seconded(ranges, opinion);
  if (!seconded) throw Fault(FaultKind::unavailable, "damaged_member", "other members contradict " + address);
  co_return std::move(opinion.snapshot.ranges.at(0));
}

Async<> Etcd::remove_member(std::string address, MemberId id) {
  const std::set<size_t> itself = {index_of(address)};
  co_await ask("/v3/cluster/member/remove", etcd_json::remove_request(id), itself);
}

// Asks more members until two agree, and reports those that differ. A checksum cannot show that a record is missing or
// old, so keys and revisions are always compared. Values are, unless their checksums vouch for them. It takes a
// majority to overrule an answer whose checksums hold, or to believe a value that has none: a member that joins afresh
// copies another's damage.
Async<bool> Etcd::is_seconded(std::vector<KeyRange> ranges, const Opinion& first) {
  const Integrity integrity = worst_integrity(first.snapshot);
  if (members_.size() == 1 && integrity != Integrity::damaged) co_return true;
  for (KeyRange& range : ranges) {
    if (range.at == 0) range.at = first.snapshot.revision;
    range.keys_only = integrity == Integrity::intact && range.key != keys::kBeacon;
  }
  std::vector<Opinion> opinions = {{first.member, as_asked(first.snapshot, ranges)}};
  for (std::set<size_t> asked = {first.member}; asked.size() < members_.size();) {
    Opinion latest = co_await ask_opinion(etcd_json::read_request(ranges), asked);
    asked.insert(latest.member);
    const auto agrees = [&](const Opinion& other) { return other.snapshot.ranges == latest.snapshot.ranges; };
    const auto dissents = [&](const Opinion& other) {
      return !agrees(other) && worst_integrity(other.snapshot) != Integrity::damaged;
    };
    const Integrity own = worst_integrity(latest.snapshot);
    const bool needs_majority =
        (integrity != Integrity::intact && own == Integrity::unchecked) || std::ranges::any_of(opinions, dissents);
    const size_t others_needed = needs_majority ? members_.size() / 2 : 1;
    if (own != Integrity::damaged && std::cmp_greater_equal(std::ranges::count_if(opinions, agrees), others_needed)) {
      for (const Opinion& other : opinions) {
        if (!agrees(other)) report_damaged(other);
      }
      co_return agrees(opinions.front());
    }
    opinions.push_back(std::move(latest));
  }
  throw Fault(FaultKind::unavailable, "bad_record",
              "too few of the catalog's members have a good copy of " + ranges.front().key +
                  ": empty their folders, start them again, and run `dlvr recover`");
}

// A leader of etcd 3.4.23 that was paused and replaced can answer a read from its old state. It cannot add to the log.
// So the log is asked whenever there has been time for an election, or an answer is older than an earlier one.
Async<Etcd::Opinion> Etcd::read_from_one(std::vector<KeyRange> ranges) {
  const std::set<size_t> nobody;
  if (Clock::now() >= read_at_ + kCallTimeout) vouched_term_ = 0;  // Old images may have reached the same term again.
  for (bool doubtful = Clock::now() >= read_at_ + kShortestElection;; doubtful = true) {
    if (doubtful) co_await ask_the_log();
    const Time began = Clock::now();
    const Revision known = newest_;
    const int64_t vouched = vouched_term_;
    Opinion opinion = co_await ask_opinion(etcd_json::read_request(ranges), nobody);
    note(opinion.snapshot.cluster, opinion.snapshot.revision);
    if (opinion.snapshot.revision < known || opinion.snapshot.term > vouched) continue;
    read_at_ = std::max(read_at_, began);
    co_return opinion;
  }
}

// A member that is behind even so has failed a transaction that others carried out. If most are, it was a restore.
Async<> Etcd::ask_the_log() {
  const Revision known = newest_;
  std::vector<Opinion> behind;
  for (std::set<size_t> asked; asked.size() <= members_.size() / 2;) {
    const Opinion opinion = co_await ask_opinion(etcd_json::logged_read_request(), asked);
    if (opinion.snapshot.revision >= known) {
      for (const Opinion& other : behind) report_damaged(other);
      note(opinion.snapshot.cluster, opinion.snapshot.revision);
      if (opinion.snapshot.term > vouched_term_) co_await hear_majority(opinion);
      co_return;
    }
    asked.insert(opinion.member);
    behind.push_back(opinion);
  }
  restored_ = true;
  throw restored();
}

// Members that have run all along answer before a cold start has been marked, but they are no majority: see
// member/cold_start.h. A member whose writes were outvoted still answers reads, so each is asked through the log.
Async<> Etcd::hear_majority(const Opinion& first) {
  const size_t voters = co_await call("/v3/cluster/member/list", "{}", etcd_json::voters_answer);
  std::set<size_t> heard = {first.member};
  while (heard.size() <= std::min(voters, members_.size()) / 2) {
    const Opinion opinion = co_await ask_opinion(etcd_json::logged_read_request(), heard);
    heard.insert(opinion.member);
  }
  if (std::cmp_greater_equal(first.snapshot.term, kTermsPerEra)) co_await mark_era(first.snapshot, heard.size());
  vouched_term_ = std::max(vouched_term_, first.snapshot.term);
}

// An outvoted member may follow the new leader after all, and complete that majority. It may even have a mark of this
// era from its own history, so a majority must have one.
Async<> Etcd::mark_era(const Snapshot& answer, size_t majority) {
  const std::vector<KeyRange> mark = {{era_key(answer)}};
  for (std::set<size_t> heard; heard.size() < majority;) {
    const Opinion opinion = co_await ask_opinion(etcd_json::read_request(mark), heard);
    heard.insert(opinion.member);
    if (!opinion.snapshot.ranges.at(0).empty()) continue;
    Txn txn = cold_start_mark(answer);
    txn.puts.push_back({keys::kBeacon, std::to_string(random_id())});
    co_await commit(std::move(txn));
    co_return;
  }
}

void Etcd::note(ClusterId cluster, Revision revision) {
  if (cluster_ == 0) cluster_ = cluster;
  if (restored_ || cluster != cluster_) throw restored();
  newest_ = std::max(newest_, revision);
}

Async<std::optional<Revision>> Etcd::commit(Txn txn) {
  for (Txn::Put& put : txn.puts) append_checksum(put.key, put.value);
  return call("/v3/kv/txn", etcd_json::txn_request(txn), etcd_json::txn_answer);
}

Async<GrantedLease> Etcd::grant_lease(int64_t seconds) {
  return call("/v3/lease/grant", etcd_json::grant_request(seconds), etcd_json::grant_answer);
}

Async<bool> Etcd::renew_lease(LeaseId lease) {
  return call("/v3/lease/keepalive", etcd_json::renew_request(lease), etcd_json::renew_answer);
}

Async<> Etcd::watch(KeyRange range, Revision from, std::function<bool(std::vector<KeyValue>)> on_changes) {
  struct Ended {};
  const std::function on_line = [&](std::string line) -> Async<> {
    WatchReport report = co_await decoded(std::move(line), etcd_json::watch_answer);
    note(report.cluster, report.changes.empty() ? 0 : report.changes.back().revision);
    for (KeyValue& change : report.changes) {
      const bool is_news = change.revision > from && !change.deleted;
      if (is_news && integrity_of(change.key, change.value) != Integrity::intact) throw Ended();
      remove_checksum(change.value);
    }
    if (report.compacted || !on_changes(std::move(report.changes))) throw Ended();
  };
  watched_ = order_.front();
  try {
    co_await members_[watched_]->stream("/v3/watch", etcd_json::watch_request(range, from), on_line);
  } catch (const Ended&) {
    co_return;
  }
}

}  // namespace dlvr
