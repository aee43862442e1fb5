#pragma once

#include <deque>
#include <optional>

#include "base/time.h"

namespace dlvr {

// What the kernel knows of a TCP connection.
struct TcpPath {
  Duration round_trip{};
  size_t window_bytes = 1;
};

// Learns how fast answers leave, from how long the last few took.
class SendMeter {
 public:
  void record(size_t bytes, Duration took, Time now);

  // Of the second slowest recent answer, so that one stall does not count, but a slow link does. Samples expire,
  // because a client that is thought too slow gets refusals, which would never correct the thought.
  std::optional<double> cautious_bytes_per_s(Time now) const;

  // Of the median recent answer.
  std::optional<double> usual_bytes_per_s() const;

 private:
  struct Sample {
    double bytes_per_s;
    Time at;
  };

  std::deque<Sample> samples_;
};

// For a client that has not been measured: a gigabit on this machine or its own network, and a tenth of that beyond.
double presumed_bytes_per_s(const TcpPath& path);

// From handing `bytes` over until the client has them, with the way that its request had to come.
Duration delivery_time(size_t bytes, double bytes_per_s, const TcpPath& path);

}  // namespace dlvr
