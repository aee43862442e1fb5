#include "common/net/link.h"

#include <boost/asio/dispatch.hpp>

#include <algorithm>
#include <limits>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// How much unused time a link may save up.
constexpr Duration kBurst = 4ms;
// A real link goes on while the process is busy, so bytes that were waiting may catch up on this much.
constexpr Duration kCatchUp = 40ms;
// A busy link wakes up no more often than this.
constexpr Duration kPacingStep = 1ms, kHurriedStep = 10ms;
constexpr size_t kTlsRecordBytes = 17 << 10;

}  // namespace

Pacer::Pacer(asio::io_context& loop, double mbit_s) : bytes_per_s_(mbit_s * 1e6 / 8), timer_(loop) {}

size_t Pacer::quantum_bytes(bool is_hurried) const {
  if (bytes_per_s_ == 0) return std::numeric_limits<size_t>::max();
  return std::max(kTlsRecordBytes,
                  static_cast<size_t>(bytes_per_s_ * to_seconds(is_hurried ? kHurriedStep : kPacingStep)));
}

Duration Pacer::cost(size_t bytes) const { return bytes_per_s_ == 0 ? Duration() : from_seconds(bytes / bytes_per_s_); }

bool Pacer::try_pass(size_t bytes) {
  if (held_) return false;
  if (bytes_per_s_ == 0 || bytes == 0) return true;
  const std::scoped_lock lock(mutex_);
  if (!waiters_.empty()) return false;
  const Time now = Clock::now();
  if (now - last_release_ > kBurst) busy_until_ = std::max(busy_until_, now - kBurst);
  if (busy_until_ + cost(bytes) > now) return false;
  busy_until_ += cost(bytes);
  return true;
}

void Pacer::enqueue(Flow& flow, size_t bytes, asio::any_io_executor executor,
                    asio::any_completion_handler<void()> resume) {
  const std::scoped_lock lock(mutex_);
  flow.finish_bytes = std::max(flow.finish_bytes, served_bytes_) + bytes;
  waiters_.emplace(flow.finish_bytes, Waiter{bytes, std::move(executor), std::move(resume)});
  set_timer();
}

void Pacer::set_held(bool held) {
  const std::scoped_lock lock(mutex_);
  if (held_.exchange(held)) busy_until_ = Clock::now();
  set_timer();
}

void Pacer::set_timer() {
  if (timer_set_ || held_ || waiters_.empty()) return;
  timer_set_ = true;
  timer_.expires_at(std::max(busy_until_ + cost(waiters_.begin()->second.bytes), Clock::now() + kPacingStep));
  timer_.async_wait([this](boost::system::error_code error) {
    if (!error) release();
  });
}

void Pacer::release() {
  std::unique_lock lock(mutex_);
  const Time now = Clock::now();
  last_release_ = now;
  while (!held_ && !waiters_.empty()) {
    const Time carried = std::max(busy_until_ + cost(waiters_.begin()->second.bytes), now - kCatchUp);
    if (carried > now) break;
    busy_until_ = carried;
    auto next = waiters_.extract(waiters_.begin());
    served_bytes_ = next.key();
    lock.unlock();
    asio::dispatch(next.mapped().executor,
                   [resume = std::move(next.mapped().resume)]() mutable { std::move(resume)(); });
    lock.lock();
  }
  timer_set_ = false;
  set_timer();
}

Link::Link(asio::io_context& loop, LinkSettings settings)
    : settings_(settings), inbound_(loop, settings.mbit_s), outbound_(loop, settings.mbit_s), timer_(loop) {}

void Link::set_cut(bool cut) {
  inbound_.set_held(cut);
  outbound_.set_held(cut);
}

void Link::delay(std::function<void()> arrive) {
  // Rounding lets arrivals share a wake-up.
  const Time due = std::chrono::round<std::chrono::milliseconds>(Clock::now() + from_seconds(settings_.rtt_ms / 2000));
  in_flight_.emplace_back(due, std::move(arrive));
  if (in_flight_.size() == 1) wait_for_next_arrival();
}

void Link::wait_for_next_arrival() {
  timer_.expires_at(in_flight_.front().first);
  timer_.async_wait([this](boost::system::error_code error) {
    if (error) return;
    // An entry stays in the queue while it runs, so that a delay() from inside it does not set the timer too.
    for (const Time now = Clock::now(); !in_flight_.empty() && in_flight_.front().first <= now;
         in_flight_.pop_front()) {
      in_flight_.front().second();
    }
    if (!in_flight_.empty()) wait_for_next_arrival();
  });
}

}  // namespace dlvr
