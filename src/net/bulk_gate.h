#pragma once

#include "base/time.h"

namespace dlvr {

// Lanes put frames before bulk within a connection. This does so across all of a node's connections, which share its
// link. No I/O, and no clock.
class BulkGate {
 public:
  static constexpr Duration kLookAgain = std::chrono::milliseconds(4);

  // Call it for each record that carries frames' bytes. `more` is whether that connection has further ones waiting.
  void note_frame_record(bool more, Time now) { frames_wait_until_ = more ? now + kStalledAfter : now; }

  // Whether a record of bulk alone may be written now. If not, ask again after kLookAgain.
  bool lets_pass(Time now) {
    if (now < frames_wait_until_ && now < last_passed_ + kLongestPause) return false;
    last_passed_ = now;
    return true;
  }

 private:
  // A connection that has not moved for so long is held up by its peer, and not by this node's link.
  static constexpr Duration kStalledAfter = std::chrono::milliseconds(30);
  // Bulk keeps about 1 MB/s, so that its calls end in time.
  static constexpr Duration kLongestPause = std::chrono::milliseconds(15);

  Time frames_wait_until_, last_passed_;
};

}  // namespace dlvr
