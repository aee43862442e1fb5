#include "common/net/io_threads.h"

#include <boost/asio/post.hpp>

#include <algorithm>

#include "common/base/machine.h"
#include "common/net/time_slice.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kNap = 2ms, kSignOfLife = 50ms;

// Each carries about 3 Gbit/s of results. The other cores are left for ranking and composing.
constexpr unsigned kMostThreads = 4;
// Sockets that are never empty have had their turns after so many steps.
constexpr int kStepsToDrain = 2048;

}  // namespace

void Mailbox::post(Step step) {
  steps_.push_back(std::move(step));
  if (steps_.size() == 1) asio::post(from_, [this] { flush(); });
}

void Mailbox::flush() {
  asio::post(to_, [this, steps = std::exchange(steps_, {})]() mutable {
    std::ranges::move(steps, std::back_inserter(arrived_));
    run_arrived();
  });
  if (sent_) sent_();
}

void Mailbox::run_arrived() {
  for (const TimeSlice slice; !arrived_.empty(); arrived_.pop_front()) {
    if (slice.is_spent()) return asio::post(to_, [this] { run_arrived(); });
    std::move(arrived_.front())();
  }
}

IoThread::IoThread(asio::io_context& home) : inbox(home, loop_, [this] { rouse(); }), outbox(loop_, home, {}) {
  spawn(loop_, show_life());
  thread_ = std::jthread([this] { run(); });
}

void IoThread::run() {
  for (; loop_.run_one() > 0; has_had_message_ = has_had_full_record_ = false) {
    for (int left = kStepsToDrain; left > 0 && loop_.poll_one() > 0;) left -= !when_drained_.empty();
    if (!when_drained_.empty()) {
      for (auto& step : std::exchange(when_drained_, {})) outbox.post(std::move(step));
      continue;
    }
    std::unique_lock lock(mutex_);
    if (has_had_message_ && !has_had_full_record_) roused_.wait_for(lock, kNap, [this] { return is_roused_; });
    is_roused_ = false;
  }
}

void IoThread::rouse() {
  const std::scoped_lock lock(mutex_);
  is_roused_ = true;
  roused_.notify_one();
}

Async<> IoThread::show_life() {
  for (;; last_ran_ = Clock::now()) co_await sleep_for(kSignOfLife);
}

IoThreads::IoThreads(asio::io_context& home) : asio::io_context::service(home) {
  for (unsigned n = 0; n < std::clamp(usable_cores() / 2, 1U, kMostThreads); ++n) threads_.emplace_back(home);
}

Time IoThreads::last_ran() const {
  Time earliest = Time::max();
  for (const IoThread& thread : threads_) earliest = std::min(earliest, thread.last_ran());
  return earliest;
}

void IoThreads::when_drained(std::function<void()> then) {
  const auto count_down = [left = std::make_shared<size_t>(threads_.size()), then = std::move(then)] {
    if (--*left == 0) then();
  };
  for (IoThread& thread : threads_)
    thread.inbox.post([&thread, count_down] { thread.when_drained_.emplace_back(count_down); });
}

void IoThreads::stop() {
  for (IoThread& thread : threads_) {
    thread.loop_.stop();
    thread.thread_ = {};
  }
}

void IoThreads::shutdown() {
  stop();
  for (IoThread& thread : threads_) {
    thread.inbox.clear();
    thread.outbox.clear();
    thread.loop_.shutdown();
  }
}

}  // namespace dlvr
