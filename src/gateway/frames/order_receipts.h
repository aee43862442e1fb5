// Which of the orders for one connection are known not to have reached its holder, so that no event names them.
// It does no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "common/base/time.h"

namespace dlvr {

class OrderReceipts {
 public:
  void note_ordered(Time booked) { open_.push_back(booked); }
  // Orders are written in turn.
  void note_written() { ++written_; }
  // The holder says that it has taken so many in all. `as_of` is a round trip ago.
  void note_taken(uint64_t count, Time as_of) {
    for (; taken_ < std::min(count, written_); ++taken_) open_.pop_front();
    as_of_ = std::max(as_of_, as_of);
  }

  bool is_awaited() const { return !open_.empty(); }
  Time unconfirmed_from() const { return open_.empty() ? Time::max() : open_.front(); }
  // When the first order was booked that has not left, or was overdue when its holder last spoke.
  Time lacking_from() const {
    if (!open_.empty() && open_.front() < as_of_ - kSlack) return open_.front();
    return written_ - taken_ < open_.size() ? open_[written_ - taken_] : Time::max();
  }

 private:
  // A busy holder may speak once more before it reads what has come.
  static constexpr Duration kSlack = std::chrono::milliseconds(20);

  std::deque<Time> open_;  // When each was booked.
  uint64_t written_ = 0, taken_ = 0;
  Time as_of_;
};

}  // namespace dlvr
