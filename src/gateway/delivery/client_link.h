#pragma once

#include <cmath>
#include <cstddef>

#include "common/base/time.h"

namespace dlvr {

// What is known of the way to one client.
class ClientLink {
 public:
  virtual ~ClientLink() = default;

  // How long `bytes` would take to reach the client once the link is free, with the way that the request had to come.
  virtual Duration time_to_send(size_t bytes) const = 0;
  // Less than that while the link is still being measured. A frame is not refused for the difference.
  virtual Duration least_time_to_send(size_t bytes) const { return time_to_send(bytes); }
  // Only so much of it as has been measured or stated.
  virtual Duration known_time_to_send(size_t bytes) const { return time_to_send(bytes); }
  // How long the last request took to cross the link, beyond the round trip.
  virtual Duration time_to_ask() const { return {}; }
  // How long it is until the link is free of what was sent before.
  virtual Duration time_to_drain() const = 0;
  // Less than that while the link is still being measured.
  virtual Duration least_time_to_drain() const { return time_to_drain(); }
  // What the gateway can send to all clients together, if that has lately been a limit and may be one for this.
  virtual double shared_bytes_per_s() const { return HUGE_VAL; }
};

}  // namespace dlvr
