#include "tools/client/failover.h"

#include <algorithm>

#include "common/protocol/frame.h"
#include "common/protocol/json.h"

namespace dlvr {

using std::chrono::milliseconds;

std::optional<int> remaining_limit_ms(Duration left) {
  const int left_ms = static_cast<int>(std::chrono::floor<milliseconds>(left).count());
  // The gateway uses part of the grace, so a shorter time than the shortest limit may still do.
  if (left_ms < kMinLimitMs / 2) return std::nullopt;
  return std::max<int>(left_ms, kMinLimitMs);
}

Patience patience_for(Duration limit) {
  constexpr Duration kLongestRoundTrip = milliseconds(400);
  const Duration answer = std::clamp<Duration>(limit / 5, milliseconds(100), kLongestPatience);
  return {.opening = std::max(answer, std::min(limit / 2, kLongestRoundTrip)), .answer = answer};
}

void add_gateways(Access& access, const std::vector<std::string>& listed) {
  for (const std::string& text : listed) {
    const Url url(text);
    const bool is_new = std::ranges::find(access.gateways, text) == access.gateways.end();
    if (is_new && (url.secure || url.is_loopback())) access.gateways.push_back(text);
  }
}

FailoverWatch::FailoverWatch(const Access& access, size_t gateway)
    : gateway_(gateway), thread_([this, access](const std::stop_token& stop) { run(access, stop); }) {}

void FailoverWatch::run(const Access& access, const std::stop_token& stop) {
  const Patience patience = patience_for(std::chrono::seconds(10));
  const auto is_well = [&](size_t gateway) {
    try {
      GatewayConnection(access, access.gateways[gateway]).call({"GET", "/v1/gateways"}, patience, stop);
      return true;
    } catch (const std::exception&) {
      return false;
    }
  };
  std::mutex mutex;
  std::condition_variable_any never;
  std::unique_lock lock(mutex);
  while (!never.wait_for(lock, stop, patience.answer / 2, [&] { return stop.stop_requested(); })) {
    if (is_well(gateway_)) continue;
    for (size_t step = 1; step < access.gateways.size() && !stop.stop_requested(); ++step) {
      const size_t other = (gateway_ + step) % access.gateways.size();
      if (!is_well(other)) continue;
      gateway_ = other;
      found_.request_stop();
      return;
    }
  }
}

GatewayWatch::GatewayWatch(Access access, std::string url, Handlers handlers)
    : access_(std::move(access)),
      url_(std::move(url)),
      handlers_(std::move(handlers)),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

void GatewayWatch::await_frame(Duration limit) {
  const std::scoped_lock lock(mutex_);
  until_ = Clock::now() + limit;
  patience_ = patience_for(limit);
  awaited_.notify_one();
}

void GatewayWatch::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (awaited_.wait(lock, stop, [this] { return Clock::now() < until_; }) && !stop.stop_requested()) {
    // Near the end it is less patient, while another gateway could still draw a picture.
    const Patience patience{
        patience_.opening,
        std::min(patience_.answer, patience_for(until_ - Clock::now() + milliseconds(kGraceMs)).answer)};
    lock.unlock();
    ask(patience, stop);
    lock.lock();
    awaited_.wait_for(lock, stop, patience.answer / 2, [] { return false; });
  }
}

void GatewayWatch::ask(Patience patience, const std::stop_token& stop) {
  const Time asked = Clock::now();
  try {
    if (!connection_) connection_.emplace(access_, url_);
    const Json listed = Json::parse(connection_->call({"GET", "/v1/gateways"}, patience, stop).body);
    if (listed.is_array() && handlers_.listed) handlers_.listed(listed.get<std::vector<std::string>>());
  } catch (const std::exception&) {
    if (!stop.stop_requested()) handlers_.silent(asked);
  }
}

}  // namespace dlvr
