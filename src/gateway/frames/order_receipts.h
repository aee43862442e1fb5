// Which of the orders for one connection are known to have reached its holder, so that a timeout names no other.
// It does no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "common/base/time.h"
#include "common/protocol/receipts.h"

namespace dlvr {

class OrderReceipts {
 public:
  void note_ordered(Time booked, bool is_hurried = false) { open_.push_back({booked, is_hurried}); }
  // Orders are written in turn.
  void note_written(Time now) {
    if (!have_all_left()) open_[written_++ - taken_].written = now;
  }
  // The holder says that it has taken so many in all.
  void note_taken(uint64_t count) {
    for (; taken_ < std::min(count, written_); ++taken_) open_.pop_front();
  }

  bool have_all_left() const { return written_ - taken_ == open_.size(); }
  // When the first order was booked that has no receipt.
  Time unconfirmed_from() const { return open_.empty() ? Time::max() : open_.front().booked; }
  // How long its holder must have been silent to count as stalled, if an order and its receipt travel for `way`.
  Duration telling_silence(Duration way, Time now) const {
    const auto first = std::ranges::find_if(open_, &Open::is_hurried);
    const bool is_overdue = first != open_.end() && first->written < now - way - kReceiptWithin - kReceiptOverdue;
    return is_overdue ? kMissedHeartbeat : kTellingSilence;
  }

 private:
  struct Open {
    Time booked;
    bool is_hurried = false;
    Time written = Time::max();
  };

  std::deque<Open> open_;
  uint64_t written_ = 0, taken_ = 0;
};

}  // namespace dlvr
