#pragma once

#include <algorithm>
#include <optional>

#include "common/base/time.h"

namespace dlvr {

// Lanes put frames before bulk within a connection. This does so across all of a node's connections, which share its
// link. No I/O, and no clock.
class BulkGate {
 public:
  static constexpr Duration kLookAgain = std::chrono::milliseconds(4);

  // Call it for each record that carries frames' bytes. `more` is whether that connection has further ones waiting.
  void note_frame_record(bool more, Time now) { frames_wait_until_ = more ? now + kStalledAfter : now; }

  // Leaves the link to frames' bytes that take another way, for this much longer.
  void hold_for(Duration time, Time now) {
    held_until_ = std::min(std::max(held_until_, now) + time, now + kLongestHold);
  }
  // Caps all bulk together, or lifts the cap.
  void limit_to(std::optional<double> bytes_per_s) { bytes_per_s_ = bytes_per_s; }

  // Whether a record of bulk alone may be written now. If not, ask again after kLookAgain.
  bool lets_pass(Time now, bool is_background = false) {
    const Duration longest_pause = is_background ? kLongestBackgroundPause : kLongestPause;
    if (now < std::max(frames_wait_until_, held_until_) && now < last_passed_ + longest_pause) return false;
    if (bytes_per_s_ && now < paid_until_) return false;
    last_passed_ = now;
    charge(kRecordBytes, now);
    return true;
  }

  // Counts bulk that leaves by another way. Gives the time at which more of it may follow.
  Time charge(size_t bytes, Time now) {
    if (!bytes_per_s_) return paid_until_ = {};
    const Duration cost = from_seconds(static_cast<double>(bytes) / *bytes_per_s_);
    paid_until_ = std::max(paid_until_, now - 2 * kLookAgain) + cost;
    return std::max(paid_until_, held_until_);
  }

 private:
  // A connection that has not moved for so long is held up by its peer, and not by this node's link.
  static constexpr Duration kStalledAfter = std::chrono::milliseconds(30);
  // Bulk keeps about 1 MB/s, so that its calls end in time.
  static constexpr Duration kLongestPause = std::chrono::milliseconds(15);
  // Copies only have to move. 1 MB/s would be much of a narrow link.
  static constexpr Duration kLongestBackgroundPause = 10 * kLongestPause;
  static constexpr Duration kLongestHold = std::chrono::seconds(1);
  static constexpr size_t kRecordBytes = 16 << 10;

  Time frames_wait_until_, held_until_, last_passed_, paid_until_;
  std::optional<double> bytes_per_s_;
};

}  // namespace dlvr
