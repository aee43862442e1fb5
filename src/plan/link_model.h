// What a gateway believes about its own incoming link, and what it has booked on it.
#pragma once

#include <cmath>
#include <set>

#include "base/ids.h"
#include "base/time.h"

namespace dlvr {

class LinkModel {
 public:
  // The best moment of a measurement flatters the link, and to overfill it costs far more than to leave some unused.
  static constexpr double kTrustedShare = 0.8;

  // What frames may count on: the peak, or less while the link has lately choked.
  double bytes_per_s() const { return kept_share_ * peak(); }
  double peak() const { return std::min(peak_, most_); }
  void set_peak(double bytes_per_s) { peak_ = bytes_per_s; }
  void limit_to(double bytes_per_s) { most_ = bytes_per_s; }

  // `delay` is how much longer the answer took to come than that holder's quickest.
  void note_answer(HolderId holder, size_t bytes, Duration delay, Time now);
  // Whether it has lately been taking in nearly all that it can.
  bool is_full(Time now) const;
  void recover(Duration elapsed);

  // The pending bytes that would delay an interactive frame's. Those of the background do only once they fill the link.
  double pressing_bytes(Time now) const { return pending_bytes - (is_full(now) ? 0 : background_bytes); }

  double pending_bytes = 0;     // What its frames still expect.
  double background_bytes = 0;  // Those of them that holders draw only in their spare time.
  double waiting_bytes = 0;     // The floors of the frames that wait for room on the link.

 private:
  struct Window {
    Time start;
    double bytes = 0;

    double rate(Time now) const { return bytes / to_seconds(now - start); }
  };

  double fading(Time now) const;
  void watch_for_choking(HolderId holder, size_t bytes, bool is_delayed, Time now);

  double peak_ = 50e6, most_ = HUGE_VAL, kept_share_ = 1;
  double recent_bytes_ = 0, recent_delayed_bytes_ = 0;
  Time answered_;
  Window steady_, choked_;
  std::set<HolderId> delayed_holders_;
};

// How long one holder's answers wait on their way, from stamps of a clock that need not agree with this one.
class TransitMeter {
 public:
  Duration delay_of(Duration stamp, Time now);

 private:
  Duration least_offset_ = Duration::max() / 2;
  Time seen_;
};

}  // namespace dlvr
