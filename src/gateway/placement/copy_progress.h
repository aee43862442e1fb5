#pragma once

#include <cstdint>
#include <deque>

#include "common/base/time.h"

namespace dlvr {

// How far the present stretch of copying has come, and how long the rest will take. No I/O, and no clock.
class CopyProgress {
 public:
  // Another director may have begun it.
  explicit CopyProgress(uint64_t copies_made = 0) : copies_made_(copies_made) {}

  void note_copied(uint64_t copies, uint64_t bytes);
  // Call it after each plan. With nothing left, the stretch ends.
  void note_left(uint64_t bytes, size_t jobs_running, Time now);

  uint64_t copies_made() const { return copies_made_; }
  double seconds_left() const { return seconds_left_; }

 private:
  struct Mark {
    Time time;
    uint64_t bytes = 0;
  };

  uint64_t copies_made_, bytes_ = 0;
  std::deque<Mark> marks_;  // The oldest first.
  double seconds_left_ = 0;
};

}  // namespace dlvr
