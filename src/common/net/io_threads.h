// Threads that do a gateway's TLS, reading and writing for it, so that its loop only handles whole messages. Private
// to net/.
#pragma once

#include <boost/asio/any_completion_handler.hpp>
#include <boost/asio/steady_timer.hpp>

#include <atomic>
#include <deque>
#include <thread>
#include <vector>

#include "common/net/async.h"

namespace dlvr {

// Carries steps from one loop to another, in order. Waking a thread costs more than most steps, so they go in batches.
class Mailbox {
 public:
  using Step = asio::any_completion_handler<void()>;

  // Batches are at least `spacing` apart, unless a step is urgent.
  Mailbox(asio::io_context& from, asio::io_context& to, Duration spacing) : to_(to), spacing_(spacing), timer_(from) {}

  // Call it on `from`.
  void post(Step step, bool urgent = false);
  void clear() {
    steps_.clear();
    arrived_.clear();
  }

 private:
  void flush();
  void run_arrived();

  asio::io_context& to_;
  const Duration spacing_;
  asio::steady_timer timer_;
  std::vector<Step> steps_;
  std::deque<Step> arrived_;  // Used only on `to`.
  Time flushed_;
  bool timer_set_ = false, flush_posted_ = false;
};

class IoThread {
  struct Loop : asio::io_context {
    Loop() : asio::io_context(1) {}
    using asio::io_context::shutdown;
  } loop_;

 public:
  explicit IoThread(asio::io_context& home);

  asio::io_context& loop() { return loop_; }
  // When it last got round to its sockets. Safe on any thread.
  Time last_ran() const { return last_ran_; }

  Mailbox inbox, outbox;  // From the home loop, and to it.

 private:
  friend class IoThreads;
  Async<> show_life();

  std::atomic<Time> last_ran_ = Clock::now();
  std::jthread thread_;
};

// A service of the home loop, since the handlers of each loop own sockets and timers of the others: all handlers are
// then destroyed before any of the loops is.
class IoThreads : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit IoThreads(asio::io_context& home);

  // Each in turn.
  IoThread& next() { return threads_[next_++ % threads_.size()]; }
  // The earliest of theirs.
  Time last_ran() const;
  // Returns once they have all stopped, for good.
  void stop();

 private:
  void shutdown() override;

  std::deque<IoThread> threads_;
  size_t next_ = 0;
};

}  // namespace dlvr
