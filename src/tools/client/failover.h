// When to ask another gateway, and for how long a limit.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "tools/client/connection.h"

namespace dlvr {

// `late` too must come within the grace, and a busy machine is slow to wake a thread.
constexpr Duration kTimeToGiveUp = std::chrono::milliseconds(50);
constexpr Duration kLongestPatience = std::chrono::seconds(3);

// The limit with which a request that is due in `left` is sent again. None if that is no use any more.
std::optional<int> remaining_limit_ms(Duration left);

// How long a gateway may be silent before a frame with this limit goes to another.
Patience patience_for(Duration limit);

// Adds those that are new, and that a token may be sent to.
void add_gateways(Access& access, const std::vector<std::string>& listed);

// Stands by during a call to one gateway, which may have good reasons to be slow. Raises its token once that gateway
// shows no sign of life, and another does.
class FailoverWatch {
 public:
  FailoverWatch(const Access& access, size_t gateway);

  std::stop_token token() const { return found_.get_token(); }
  // The one that is well, once the token is raised.
  size_t gateway() const { return gateway_; }

 private:
  void run(const Access& access, const std::stop_token& stop);

  std::atomic<size_t> gateway_;
  std::stop_source found_;
  std::jthread thread_;  // Last, so that it ends before what it uses.
};

// A gateway that is drawing is as silent as one that is stalled or cut off. So while a frame is awaited, a second
// connection asks it for signs of life.
class GatewayWatch {
 public:
  // Both run on the watch's thread, once for each question, and never after the destructor has returned.
  struct Handlers {
    std::function<void(Time asked)> silent;
    std::function<void(std::vector<std::string> gateways)> listed;  // Optional.
  };

  GatewayWatch(Access access, std::string url, Handlers handlers);

  // Keeps asking until `limit` has passed. The shorter that is, the less patient the watch.
  void await_frame(Duration limit);

 private:
  void run(const std::stop_token& stop);
  void ask(Patience patience, const std::stop_token& stop);

  const Access access_;
  const std::string url_;
  const Handlers handlers_;
  std::optional<GatewayConnection> connection_;
  std::mutex mutex_;  // Guards the next two.
  Time until_;
  Patience patience_;
  std::condition_variable_any awaited_;
  std::jthread thread_;  // Last, so that it ends before what it uses.
};

}  // namespace dlvr
