// Which of the orders for one connection are known to have reached its holder, so that a timeout names no other.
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
  // The holder says that it has taken so many in all.
  void note_taken(uint64_t count) {
    for (; taken_ < std::min(count, written_); ++taken_) open_.pop_front();
  }

  bool have_all_left() const { return written_ - taken_ == open_.size(); }
  // When the first order was booked that has no receipt.
  Time unconfirmed_from() const { return open_.empty() ? Time::max() : open_.front(); }

 private:
  std::deque<Time> open_;  // When each was booked.
  uint64_t written_ = 0, taken_ = 0;
};

}  // namespace dlvr
