#pragma once

#include <optional>

#include "common/base/time.h"
#include "common/net/send_state.h"

namespace dlvr {

// Paces one connection's background lane while that has much to send, so that it takes only what other traffic leaves
// of the path. That matters where the narrowest link is not this node's own, as when a site shares an uplink: TCP would
// fill the router's queue, and every frame's results would wait in it. As LEDBAT does (RFC 6817), it slows down when
// its own bytes are delayed. It sets a rate and not a window, since a site's many connections must keep less than one
// record each in flight. No I/O, and no clock. See journal/copying.md.
class Scavenger {
 public:
  // Less than this is not worth pacing.
  static constexpr size_t kFewestBytes = 4 << 10;

  struct Rate {
    double bytes_per_s = 0;  // For the whole crew. Each takes an equal part.
    double boost = 1;        // Of its growth.
  };

  // What a node's scavengers share. More of them at once send no more than one would.
  struct Crew {
    int size = 0;
    Rate last_rate;     // That any has arrived at,
    Time last_changed;  // and when.
    Time next_start;
  };

  Scavenger(Crew& crew, const SendState& socket, Time now);
  ~Scavenger() { --crew_.size; }
  Scavenger(const Scavenger&) = delete;

  // Call it after each write, and at next_look().
  void observe(const SendState& socket, Time now);
  bool lets_pass(Time now);
  void note_sent(size_t bytes, Time now);
  // After a no from lets_pass().
  Time next_look(Time now) const;

 private:
  // The first bytes of one write are timed at a time. Its later ones also wait for those, even on an idle path.
  struct Probe {
    int64_t offset = 0;
    Time due;
    bool is_late = false;
  };

  void speed_up(Time now);
  void set_rate(Rate rate, Time now);

  Crew& crew_;
  Rate rate_;
  bool has_held_back_ = false;     // Since the rate last changed.
  Time late_since_ = Time::max();  // Every probe has been.
  Time paid_until_;
  int64_t sent_bytes_;
  std::optional<Probe> probe_;
};

}  // namespace dlvr
