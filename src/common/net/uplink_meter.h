#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "common/base/time.h"

namespace dlvr {

// Measures how fast a node can send, from the times when frames' bytes wait on one of its connections. A short wait
// shows only that the link is at least so fast. A long one shows its speed. No I/O, and no clock.
class UplinkMeter {
 public:
  // One connection's part: the stretch of waiting that is being timed.
  struct Spell {
    std::optional<Time> began;
    int64_t sent_before = 0;
    bool from_rest = false, held_by_peer = false;
  };

  // Call it before each write, and after the last. `sent_bytes` have left since the last call for that connection.
  // `waiting` is whether it has more of frames' bytes, and `held_by_peer` whether the peer's reading held it up.
  void note(Spell& spell, int64_t sent_bytes, bool waiting, bool held_by_peer, Time now);

  // 0 while it is unknown.
  double bytes_per_s() const;

 private:
  void add(double bytes_per_s);

  int64_t sent_bytes_ = 0;  // On all connections.
  // The best of these counts, since a busy processor or a crowded peer can only make a sample slower.
  std::array<double, 5> samples_{};
  size_t next_sample_ = 0;
};

}  // namespace dlvr
