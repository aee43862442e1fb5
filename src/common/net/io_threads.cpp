#include "common/net/io_threads.h"

#include <boost/asio/post.hpp>

#include <algorithm>

#include "common/base/machine.h"
#include "common/net/time_slice.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSpacing = 2ms, kSignOfLife = 50ms;

// Each carries about 3 Gbit/s of results. The other cores are left for ranking and composing.
constexpr unsigned kMostThreads = 4;

}  // namespace

void Mailbox::post(Step step, bool urgent) {
  steps_.push_back(std::move(step));
  if (flush_posted_ || (timer_set_ && !urgent)) return;
  if (urgent || Clock::now() >= flushed_ + spacing_) {
    flush_posted_ = true;
    return asio::post(timer_.get_executor(), [this] {
      flush_posted_ = false;
      flush();
    });
  }
  timer_set_ = true;
  timer_.expires_at(flushed_ + spacing_);
  timer_.async_wait([this](boost::system::error_code /*never*/) {
    timer_set_ = false;
    flush();
  });
}

void Mailbox::flush() {
  if (steps_.empty()) return;
  flushed_ = Clock::now();
  asio::post(to_, [this, steps = std::exchange(steps_, {})]() mutable {
    std::ranges::move(steps, std::back_inserter(arrived_));
    run_arrived();
  });
}

void Mailbox::run_arrived() {
  for (const TimeSlice slice; !arrived_.empty(); arrived_.pop_front()) {
    if (slice.is_spent()) return asio::post(to_, [this] { run_arrived(); });
    std::move(arrived_.front())();
  }
}

IoThread::IoThread(asio::io_context& home) : inbox(home, loop_, {}), outbox(loop_, home, kSpacing) {
  spawn(loop_, show_life());
  thread_ = std::jthread([this] { loop_.run(); });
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
