// A node's injected network conditions. With none set, it costs a branch for each read and write.
#pragma once

#include <boost/asio/any_completion_handler.hpp>
#include <boost/asio/steady_timer.hpp>

#include <atomic>
#include <cstddef>
#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "common/net/async.h"

namespace dlvr {

struct LinkSettings {
  double mbit_s = 0;  // The cap on all of the node's traffic, each way. 0 is none.
  double rtt_ms = 0;  // The round trip to nodes of other groups.
  // For anonymous peers' messages that are arriving or being handled. A peer that finds it used up is not read from
  // until its turn, so many loaders at once are slowed and not turned away.
  size_t anonymous_bytes = size_t{1} << 30;
};

// One direction of a link: a token bucket, shared between flows by fair queueing, so that a small message passes the
// megabytes of other flows. Thread-safe, and its timer runs on the node's loop.
class Pacer {
 public:
  // One socket's place in the queue.
  struct Flow {
    double finish_bytes = 0;
  };

  Pacer(asio::io_context& loop, double mbit_s);

  // The most that a flow should ask for at a time.
  size_t quantum_bytes(bool is_hurried = false) const;

  // Takes the bytes' share of the link if they can pass just now.
  bool try_pass(size_t bytes);
  // Takes it in the flow's turn, and then calls `resume` on `executor`.
  void enqueue(Flow& flow, size_t bytes, asio::any_io_executor executor, asio::any_completion_handler<void()> resume);

  void set_held(bool held);

 private:
  struct Waiter {
    size_t bytes;
    asio::any_io_executor executor;
    asio::any_completion_handler<void()> resume;
  };

  Duration cost(size_t bytes) const;
  void set_timer();
  void release();

  const double bytes_per_s_;
  std::atomic<bool> held_ = false;
  std::mutex mutex_;  // Guards all that follows.
  Time busy_until_, last_release_;
  double served_bytes_ = 0;  // Fair queueing's virtual time.
  std::multimap<double, Waiter> waiters_;
  asio::steady_timer timer_;
  bool timer_set_ = false;
};

class Link {
 public:
  Link(asio::io_context& loop, LinkSettings settings);

  const LinkSettings& settings() const { return settings_; }
  Pacer& inbound() { return inbound_; }
  Pacer& outbound() { return outbound_; }

  // Silently holds all traffic, or lets it flow again.
  void set_cut(bool cut);

  // Calls `arrive` after half the round trip. Calls keep their order.
  void delay(std::function<void()> arrive);

 private:
  void wait_for_next_arrival();

  LinkSettings settings_;
  Pacer inbound_, outbound_;
  std::deque<std::pair<Time, std::function<void()>>> in_flight_;
  asio::steady_timer timer_;
};

}  // namespace dlvr
