#include "load/replay.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "base/parallel.h"
#include "client/stream.h"
#include "protocol/frame_json.h"

namespace dlvr {
namespace {

constexpr Duration kOpenTimeout = std::chrono::seconds(1);

// A stream is listened to for this long past a deadline, so that a late answer is recorded as that.
constexpr double kLingerMs = 300;

// One user, played on one thread.
class Player {
 public:
  Player(const Access& access, int user, std::span<const PlannedRequest> plan, Time start, Spool& spool)
      : access_(access), plan_(plan), start_(start), spool_(spool), user_(user), next_gateway_(user) {}

  std::vector<StreamLog> play(const std::vector<int64_t>& seqs) {
    move_on();
    double end_ms = 0;
    for (const int64_t seq : seqs) {
      watch_until(plan_[seq].at_ms);
      if (!stream_) move_on();
      end_ms = send(seq, plan_[seq].request.limit_ms).deadline_ms() + kLingerMs;
    }
    watch_until(end_ms);
    stream_.reset();
    return std::move(logs_);
  }

 private:
  double to_ms(Time time) const { return 1000 * to_seconds(time - start_); }
  double now_ms() const { return to_ms(Clock::now()); }

  SentRequest send(int64_t seq, int limit_ms) {
    Json request = to_json(plan_[seq].request);
    request["seq"] = seq;
    request["limit_ms"] = limit_ms;
    std::string text = dump(request);
    const SentRequest sent{seq, now_ms(), limit_ms};
    {
      const std::scoped_lock lock(mutex_);
      logs_.back().requests.push_back(sent);
      silent_at_ms_ = std::min(silent_at_ms_, sent.deadline_ms() + kLingerMs);
    }
    if (stream_) stream_->send(std::move(text));
    return sent;
  }

  void watch_until(double end_ms) {
    while (stream_ && breaks_before(end_ms)) {
      stream_.reset();
      const std::optional<SentRequest> open = open_request(logs_.back());
      move_on();
      const double left_ms = open ? open->at_ms + open->limit_ms - now_ms() : 0;
      if (stream_ && left_ms >= kMinLimitMs) send(open->seq, static_cast<int>(left_ms));
    }
    std::this_thread::sleep_until(start_ + from_seconds(end_ms / 1000));
  }

  bool breaks_before(double end_ms) {
    std::unique_lock lock(mutex_);
    while (!logs_.back().broke_ms && now_ms() < end_ms) {
      broken_.wait_until(lock, start_ + from_seconds(std::min(end_ms, silent_at_ms_) / 1000));
      if (now_ms() >= silent_at_ms_) note_break(silent_at_ms_ - kLingerMs, "it was silent past a deadline");
    }
    return logs_.back().broke_ms.has_value();
  }

  // The newest request, unless the last message ended it.
  std::optional<SentRequest> open_request(const StreamLog& log) const {
    if (log.requests.empty()) return std::nullopt;
    if (log.messages.empty()) return log.requests.back();
    const ReceivedAnswer last = read_answer(log.messages.back(), spool_);
    if (last.seq == log.requests.back().seq && last.kind != AnswerKind::preview) return std::nullopt;
    return log.requests.back();
  }

  // Begins a new log, which is broken from the start if no gateway takes a stream.
  void move_on() {
    logs_.push_back({user_});
    silent_at_ms_ = INFINITY;
    const StreamConnection::Handlers handlers{[this](const StreamMessage& message) { on_message(message); },
                                              [this](const std::string& cause) { on_broken(cause); }};
    std::string cause;
    for (size_t tries = 0; tries < access_.gateways.size(); ++tries) {
      logs_.back().gateway = access_.gateways[next_gateway_++ % access_.gateways.size()];
      try {
        stream_ = std::make_unique<StreamConnection>(access_, logs_.back().gateway, handlers, kOpenTimeout);
        return;
      } catch (const Fault& fault) {
        cause = fault.what();
      }
    }
    note_break(now_ms(), cause);
  }

  void on_message(const StreamMessage& message) {
    try {
      const Spool::Ticket ticket = spool_.put(message.bytes);
      const std::scoped_lock lock(mutex_);
      logs_.back().messages.push_back({to_ms(message.arrived), message.is_frame, ticket});
      silent_at_ms_ = INFINITY;
    } catch (const std::system_error& error) {
      on_broken(error.what());
    }
  }

  void on_broken(const std::string& cause) {
    const std::scoped_lock lock(mutex_);
    note_break(now_ms(), cause);
    broken_.notify_one();
  }

  void note_break(double at_ms, const std::string& cause) {
    if (logs_.back().broke_ms) return;
    logs_.back().broke_ms = at_ms;
    logs_.back().cause = cause;
  }

  const Access& access_;
  std::span<const PlannedRequest> plan_;
  Time start_;
  Spool& spool_;
  int user_;
  size_t next_gateway_;

  std::mutex mutex_;  // Guards the next two while a stream is open.
  std::vector<StreamLog> logs_;
  double silent_at_ms_ = INFINITY;  // The stream counts as dead if no message comes by then.
  std::condition_variable broken_;
  std::unique_ptr<StreamConnection> stream_;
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
