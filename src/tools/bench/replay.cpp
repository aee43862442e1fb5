#include "tools/bench/replay.h"

#include <algorithm>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "common/base/parallel.h"
#include "common/protocol/frame_json.h"
#include "tools/client/failover.h"
#include "tools/client/stream.h"

namespace dlvr {
namespace {

constexpr Duration kOpenTimeout = std::chrono::seconds(1);

// A stream is listened to for this long past a deadline, so that a late answer is recorded as that.
constexpr double kLingerMs = 300;

// One user's stay at one gateway.
struct Visit {
  StreamLog log;
  double silent_at_ms = INFINITY;            // The stream counts as dead if no message comes by then.
  double alive_ms = 0;                       // When the latest message or answer to a probe came.
  std::unique_ptr<StreamConnection> stream;  // Null if it could not be opened, or has been closed.
  std::unique_ptr<GatewayWatch> watch;
};

// One user, played on one thread.
class Player {
 public:
  Player(const Access& access, int user, std::span<const PlannedRequest> plan, Time start, Spool& spool)
      : access_(access), plan_(plan), start_(start), spool_(spool), user_(user), next_gateway_(user) {}

  std::vector<StreamLog> play(const std::vector<int64_t>& seqs) {
    move_on();
    for (const int64_t seq : seqs) {
      watch_until(plan_[seq].at_ms);
      if (!current().stream) move_on();
      newest_ = send(seq, plan_[seq].request.limit_ms);
      close_streams_left_behind();
    }
    watch_until(newest_.deadline_ms() + kLingerMs);
    std::vector<StreamLog> logs;
    for (Visit& visit : visits_) {
      visit.watch.reset();
      visit.stream.reset();
      logs.push_back(std::move(visit.log));
    }
    return logs;
  }

 private:
  double to_ms(Time time) const { return 1000 * to_seconds(time - start_); }
  double now_ms() const { return to_ms(Clock::now()); }
  Time to_time(double ms) const { return start_ + from_seconds(ms / 1000); }
  Visit& current() { return visits_.back(); }

  SentRequest send(int64_t seq, int limit_ms) {
    Json request = to_json(plan_[seq].request);
    request["seq"] = seq;
    request["limit_ms"] = limit_ms;
    std::string text = dump(request);
    const SentRequest sent{seq, now_ms(), limit_ms};
    Visit& visit = current();
    {
      const std::scoped_lock lock(mutex_);
      visit.log.requests.push_back(sent);
      visit.silent_at_ms = std::min(visit.silent_at_ms, sent.deadline_ms() + kLingerMs);
    }
    if (visit.stream) visit.stream->send(std::move(text));
    if (visit.watch) visit.watch->await_frame(std::chrono::milliseconds(plan_[seq].request.limit_ms));
    return sent;
  }

  void watch_until(double end_ms) {
    while (current().stream && fails_before(end_ms)) {
      const Visit& left = current();
      move_on();
      const std::optional<int> limit_ms = remaining_limit_ms(to_time(newest_.at_ms + newest_.limit_ms) - Clock::now());
      if (current().stream && limit_ms && awaits_frame(left)) send(newest_.seq, *limit_ms);
    }
    std::this_thread::sleep_until(to_time(end_ms));
  }

  bool fails_before(double end_ms) {
    Visit& visit = current();
    const auto failed = [&] { return visit.log.stalled_ms || visit.log.broke_ms; };
    std::unique_lock lock(mutex_);
    while (!failed() && now_ms() < end_ms) {
      failed_.wait_until(lock, to_time(std::min(end_ms, visit.silent_at_ms)));
      if (failed() || now_ms() < visit.silent_at_ms) continue;
      note_break(visit, visit.silent_at_ms - kLingerMs, "it was silent past a deadline");
      const size_t heard = visit.log.messages.size();
      lock.unlock();
      const bool is_up = is_up_for_a_while(visit.log.gateway);
      lock.lock();
      visit.log.was_ignored = is_up && visit.log.messages.size() == heard;
    }
    return failed();
  }

  // If so, it has had the time to send what a stall had held up.
  bool is_up_for_a_while(const std::string& gateway) const {
    const Duration linger = from_seconds(kLingerMs / 1000);
    try {
      GatewayConnection(access_, gateway).call({"GET", "/v1/gateways"}, Clock::now() + linger);
    } catch (const Fault&) {
      return false;
    }
    std::this_thread::sleep_for(linger);
    return true;
  }

  // Whether there is a request, and the last message did not end it.
  bool awaits_frame(const Visit& visit) {
    std::unique_lock lock(mutex_);
    if (visit.log.requests.empty()) return false;
    if (visit.log.messages.empty()) return true;
    const int64_t seq = visit.log.requests.back().seq;
    const LoggedMessage message = visit.log.messages.back();
    lock.unlock();
    try {
      const ReceivedAnswer last = read_answer(message, spool_);
      return last.seq != seq || last.kind == AnswerKind::preview;
    } catch (const Fault&) {
      return true;  // The judge reports it.
    }
  }

  // Begins a new visit, whose log is broken from the start if no gateway takes a stream. A gateway that seems stalled
  // may only be slow, so the old stream stays open, and what comes on it is still checked.
  void move_on() {
    if (!visits_.empty()) current().watch.reset();
    Visit& visit = visits_.emplace_back(Visit{{user_}});
    const StreamConnection::Handlers handlers{
        [this, &visit](const StreamMessage& message) { on_message(visit, message); },
        [this, &visit](const std::string& cause) { on_broken(visit, cause); }};
    std::string cause;
    for (size_t tries = 0; tries < access_.gateways.size() && !visit.stream; ++tries) {
      visit.log.gateway = access_.gateways[next_gateway_++ % access_.gateways.size()];
      try {
        visit.stream = std::make_unique<StreamConnection>(access_, visit.log.gateway, handlers, kOpenTimeout);
      } catch (const Fault& fault) {
        cause = fault.what();
      }
    }
    if (!visit.stream) return on_broken(visit, cause);
    if (access_.gateways.size() == 1) return;
    const GatewayWatch::Handlers probes{[this, &visit](Time asked) { on_silent(visit, asked); },
                                        [this, &visit](const auto&) { on_alive(visit); }};
    visit.watch = std::make_unique<GatewayWatch>(access_, visit.log.gateway, probes);
  }

  void close_streams_left_behind() {
    for (Visit& visit : visits_) {
      const std::vector<SentRequest>& requests = visit.log.requests;
      const bool is_over = requests.empty() || requests.back().deadline_ms() + kLingerMs < now_ms();
      if (is_over && &visit != &current()) visit.stream.reset();
    }
  }

  void on_message(Visit& visit, const StreamMessage& message) {
    try {
      const Spool::Ticket ticket = spool_.put(message.bytes);
      const std::scoped_lock lock(mutex_);
      visit.log.messages.push_back({to_ms(message.arrived), message.is_frame, ticket});
      visit.silent_at_ms = INFINITY;
      visit.alive_ms = now_ms();
    } catch (const std::system_error& error) {
      on_broken(visit, error.what());
    }
  }

  void on_alive(Visit& visit) {
    const std::scoped_lock lock(mutex_);
    visit.alive_ms = now_ms();
  }

  // Any message is a sign of life too.
  void on_silent(Visit& visit, Time asked) {
    if (!awaits_frame(visit)) return;
    const std::scoped_lock lock(mutex_);
    if (!visit.log.messages.empty() && visit.log.messages.back().at_ms > to_ms(asked)) return;
    visit.log.stalled_ms = visit.log.stalled_ms.value_or(visit.alive_ms);
    failed_.notify_one();
  }

  void on_broken(Visit& visit, const std::string& cause) {
    const std::scoped_lock lock(mutex_);
    note_break(visit, now_ms(), cause);
    failed_.notify_one();
  }

  static void note_break(Visit& visit, double at_ms, const std::string& cause) {
    if (visit.log.broke_ms) return;
    visit.log.broke_ms = at_ms;
    visit.log.cause = cause;
  }

  const Access& access_;
  std::span<const PlannedRequest> plan_;
  Time start_;
  Spool& spool_;
  int user_;
  size_t next_gateway_;
  SentRequest newest_;  // As it was first sent.

  std::mutex mutex_;  // Guards each visit's log, silent_at_ms and alive_ms.
  std::condition_variable failed_;
  std::list<Visit> visits_;
};

}  // namespace

std::vector<StreamLog> replay(const Access& access, std::span<const PlannedRequest> plan, Time start, Spool& spool) {
  std::vector<std::vector<int64_t>> seqs_by_user;
  for (int64_t seq = 0; seq < std::ssize(plan); ++seq) {
    seqs_by_user.resize(std::max<size_t>(seqs_by_user.size(), plan[seq].user + 1));
    seqs_by_user[plan[seq].user].push_back(seq);
  }
  std::vector<std::vector<StreamLog>> logs_by_user(seqs_by_user.size());
  for_each_in_parallel(seqs_by_user.size(), seqs_by_user.size(), [&](size_t user) {
    if (seqs_by_user[user].empty()) return;
    logs_by_user[user] = Player(access, static_cast<int>(user), plan, start, spool).play(seqs_by_user[user]);
  });
  std::vector<StreamLog> logs;
  for (std::vector<StreamLog>& own : logs_by_user) std::ranges::move(own, std::back_inserter(logs));
  return logs;
}

}  // namespace dlvr
