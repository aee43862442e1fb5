// Threads that do a gateway's TLS, reading and writing for it, so that its loop only handles whole messages. Private
// to net/.
#pragma once

#include <boost/asio/any_completion_handler.hpp>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <thread>
#include <vector>

#include "common/net/async.h"

namespace dlvr {

// Carries steps from one loop to another, in order. Waking a thread costs more than most steps, so they go in batches.
class Mailbox {
 public:
  using Step = asio::any_completion_handler<void()>;

  // `sent` is called on `from` after each batch.
  Mailbox(asio::io_context& from, asio::io_context& to, std::function<void()> sent)
      : from_(from), to_(to), sent_(std::move(sent)) {}

  // Call it on `from`.
  void post(Step step);
  void clear() {
    steps_.clear();
    arrived_.clear();
  }

 private:
  void flush();
  void run_arrived();

  asio::io_context &from_, &to_;
  const std::function<void()> sent_;
  std::vector<Step> steps_;
  std::deque<Step> arrived_;  // Used only on `to`.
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
  // Waking for each short message costs both ends more than the message, so after one it naps while others gather. It
  // does not while a long one is on its way.
  void note_message() { has_had_message_ = true; }
  void note_full_record() { has_had_full_record_ = true; }

  Mailbox inbox, outbox;  // From the home loop, and to it.

 private:
  friend class IoThreads;
  void run();
  void rouse();
  Async<> show_life();

  std::vector<std::function<void()>> when_drained_;             // For the home loop.
  bool has_had_message_ = false, has_had_full_record_ = false;  // In this round.
  std::mutex mutex_;
  std::condition_variable roused_;
  bool is_roused_ = false;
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
  // Calls `then` on the home loop, after all that their sockets hold now.
  void when_drained(std::function<void()> then);
  // Returns once they have all stopped, for good.
  void stop();

 private:
  void shutdown() override;

  std::deque<IoThread> threads_;
  size_t next_ = 0;
};

}  // namespace dlvr
