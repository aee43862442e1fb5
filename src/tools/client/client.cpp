#include "tools/client/client.h"

#include <fmt/core.h>

#include <algorithm>
#include <condition_variable>
#include <list>
#include <mutex>
#include <thread>

#include "common/base/check.h"
#include "common/protocol/frame_json.h"
#include "tools/client/failover.h"

namespace dlvr {
namespace {

using std::chrono::milliseconds;

// `late` too must come within the grace, and a busy machine is slow to wake a thread.
constexpr milliseconds kTimeToGiveUp(50);

// One frame, asked of one gateway after another. A gateway that seems stalled may only be slow, so it stays in the
// race, and the first answer wins. Destroying the race hangs up on the rest, which cancels their work.
class FrameRace {
 public:
  FrameRace(Time deadline, Duration limit, std::optional<StatedLink> link)
      : deadline_(deadline), limit_(limit), link_(link) {}

  // Returns when there is an answer, when time is up, or when this gateway is dead or stalled.
  void try_gateway(GatewayConnection& connection, const Access& access, const std::string& url, std::string body) {
    std::unique_lock lock(mutex_);
    const int attempt = ++attempts_;
    ++unanswered_;
    threads_.emplace_back(
        [=, this, &connection](const std::stop_token& stop) { ask(connection, body, attempt, stop); });
    watches_.emplace_back(access, url, watch_handlers(attempt)).await_frame(limit_);
    changed_.wait_until(lock, deadline_, [&] { return answer_ || suspect_ == attempt; });
  }

  std::optional<HttpAnswer> wait_for_answer() {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, deadline_, [&] { return answer_ || unanswered_ == 0; });
    if (bad_input_) std::rethrow_exception(bad_input_);
    if (badly_set_up_ == attempts_) throw Fault(FaultKind::unavailable, kBadSetup, last_failure_);
    return std::exchange(answer_, std::nullopt);
  }

  bool is_won() {
    return locked([&] { return answer_.has_value(); });
  }
  std::string last_failure() {
    return locked([&] { return last_failure_; });
  }
  std::vector<std::string> gateways_heard_of() {
    return locked([&] { return gateways_; });
  }

 private:
  template <typename Action>
  auto locked(Action action) -> decltype(action()) {
    const std::lock_guard lock(mutex_);
    changed_.notify_all();
    return action();
  }

  void ask(GatewayConnection& connection, const std::string& body, int attempt, const std::stop_token& stop) {
    try {
      HttpAnswer answer =
          connection.call({.method = "POST", .path = "/v1/frames", .body = body, .link = link_}, deadline_, stop);
      locked([&] {
        if (!answer_) answer_ = std::move(answer);
      });
    } catch (const std::exception& error) {
      const auto* fault = dynamic_cast<const Fault*>(&error);
      locked([&] {
        if (!fault || fault->kind == FaultKind::bad_input) bad_input_ = std::current_exception();
        last_failure_ = error.what();
        if (fault && fault->reason == kBadSetup) ++badly_set_up_;
        suspect_ = std::max(suspect_, attempt);
        --unanswered_;
      });
    }
  }

  GatewayWatch::Handlers watch_handlers(int attempt) {
    return {.silent = [=, this](Time) { locked([&] { suspect_ = std::max(suspect_, attempt); }); },
            .listed = [this](std::vector<std::string> gateways) { locked([&] { gateways_ = std::move(gateways); }); }};
  }

  const Time deadline_;
  const Duration limit_;
  const std::optional<StatedLink> link_;
  std::mutex mutex_;
  std::condition_variable changed_;
  int attempts_ = 0, unanswered_ = 0, suspect_ = 0, badly_set_up_ = 0;
  std::optional<HttpAnswer> answer_;
  std::exception_ptr bad_input_;
  std::string last_failure_ = "no answer came";
  std::vector<std::string> gateways_;
  std::list<GatewayWatch> watches_;  // These two are last, so that they end before what they use.
  std::vector<std::jthread> threads_;
};

}  // namespace

Client::Client(Access access, size_t first_gateway) : access_(std::move(access)) {
  DLVR_CHECK(!access_.gateways.empty());
  current_ = first_gateway % access_.gateways.size();
}

GatewayConnection& Client::connection(size_t gateway) {
  connections_.resize(access_.gateways.size());
  auto& connection = connections_[gateway];
  if (!connection) connection = std::make_unique<GatewayConnection>(access_, access_.gateways[gateway]);
  return *connection;
}

HttpAnswer Client::call(const HttpCall& call, Duration timeout) {
  for (size_t tries = 1;; ++tries) {
    try {
      return connection(current_).call(call, Clock::now() + timeout);
    } catch (const Fault& fault) {
      current_ = (current_ + 1) % access_.gateways.size();
      if (fault.kind != FaultKind::unavailable || tries == access_.gateways.size()) throw;
    }
  }
}

Json Client::call_json(const std::string& method, const std::string& path, const Json& body, Duration timeout) {
  const std::string text = body.is_null() ? "" : dump(body);
  const std::string answer = body_or_throw(call({method, path, text}, timeout));
  return answer.empty() ? Json() : parse_json(answer, "the gateway's answer");
}

// Gives the time that was lost to silent gateways.
Duration Client::measure_link(Duration limit) {
  const Time start = Clock::now();
  for (size_t tries = 0; tries < access_.gateways.size() && Clock::now() < start + limit / 2; ++tries) {
    const Duration lost = Clock::now() - start;
    try {
      gauge_.measure(connection(current_), patience_for(limit));
      return lost;
    } catch (const Fault& fault) {
      if (fault.kind != FaultKind::unavailable) throw;
      current_ = (current_ + 1) % access_.gateways.size();
    }
  }
  return Clock::now() - start;
}

std::string Client::render(Json request) {
  const auto stated = JsonField(request).find("limit_ms");
  const milliseconds limit(stated ? stated->integer(kMinLimitMs, kMaxLimitMs) : kDefaultLimitMs);
  const Duration lost = gauge_.needs_measuring(request) ? measure_link(limit) : Duration();
  if (lost > kTimeToGiveUp / 2) request["limit_ms"] = remaining_limit_ms(limit - lost).value_or(kMinLimitMs);
  const Time due = Clock::now() + limit - lost;
  FrameRace race(due + milliseconds(kGraceMs) - kTimeToGiveUp, limit, gauge_.link());
  std::vector<size_t> tried;
  while (true) {
    tried.push_back(current_);
    race.try_gateway(connection(current_), access_, access_.gateways[current_], dump(request));
    for (const std::string& url : race.gateways_heard_of()) {
      if (std::ranges::find(access_.gateways, url) == access_.gateways.end()) access_.gateways.push_back(url);
    }
    if (race.is_won()) break;
    current_ = (current_ + 1) % access_.gateways.size();
    const std::optional<int> left_ms = remaining_limit_ms(due - Clock::now());
    if (!left_ms || std::ranges::find(tried, current_) != tried.end()) break;
    request["limit_ms"] = *left_ms;
  }
  std::optional<HttpAnswer> answer = race.wait_for_answer();
  answer && answer->status == 200 ? gauge_.note_frame(*answer) : gauge_.forget();
  if (answer) return body_or_throw(std::move(*answer));
  throw Fault(FaultKind::unavailable, "late",
              fmt::format("late: no frame within {} ms ({})", limit.count(), race.last_failure()));
}

}  // namespace dlvr
