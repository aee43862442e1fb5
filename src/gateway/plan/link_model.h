// What a gateway believes about its own incoming link, and what it has booked on it.
#pragma once

#include <algorithm>
#include <cmath>
#include <set>
#include <vector>

#include "common/protocol/work.h"

namespace dlvr {

class LinkModel {
 public:
  // The best moment of a measurement flatters the link, and to overfill it costs far more than to leave some unused.
  static constexpr double kTrustedShare = 0.8;

  // What frames may count on: the peak, or less while the link has lately choked.
  double bytes_per_s() const { return std::min(kept_share_, sustained_share_) * peak(); }
  double peak() const { return std::min(peak_, most_); }
  void set_peak(double bytes_per_s) { peak_ = bytes_per_s; }
  void limit_to(double bytes_per_s) { most_ = bytes_per_s; }

  // These have come since the last call. A large answer's do long before it ends.
  void note_bytes(size_t bytes, Time now);
  // `delay` is how much longer the answer took to come than that holder's quickest.
  void note_answer(HolderId holder, size_t bytes, Duration delay, Time now);
  // The same delay, of a message that waited on its way only as a sketch's answer would.
  void note_queue(HolderId holder, Duration delay, Time now);
  // Whether it has lately been taking in nearly all that it can.
  bool is_full(Time now) const;
  // How long a sketch's answers wait behind what is already on the way, while it is full.
  double queue_s(Time now) const;
  // Whether many holders have lately sent more than it carries.
  bool is_congested(Time now) const;
  void recover(Duration elapsed);

  // Adds to the bytes that its frames expect, or takes from them.
  void expect(Priority priority, double bytes) { expected_[static_cast<int>(priority)] += bytes; }
  // The link knows no priorities, so less urgent bytes count too, once they fill it. Patient ones may take minutes to
  // be drawn and sent, so they count only for the queue that they have made.
  double backlog_s(Priority priority, Time now) const;

  // No answer can pass a probe's filler, which should have come by then.
  void expect_filler_until(Time end) { filler_until_ = end; }
  double filler_s(Time now) const { return std::max(to_seconds(filler_until_ - now), 0.0); }

 private:
  // A spell of answers without a pause.
  struct Spell {
    void add(HolderId holder, size_t more_bytes, bool is_delayed);
    bool is_choked(double share_delayed) const;
    double carried(Time end) const { return kTrustedShare * bytes / to_seconds(end - start); }

    Time start;
    double bytes = 0;
    int answers = 0, delayed = 0;
    std::set<HolderId> delayed_holders;
  };

  struct Wait {
    HolderId holder = 0;
    Duration delay{};
    Time at;
  };

  double recent_bytes_per_s(Time now) const;
  void learn_from(const Spell& spell, Time end);
  void learn_from_burst(const Spell& burst, Time end);

  double peak_ = 50e6, most_ = HUGE_VAL, kept_share_ = 1, sustained_share_ = 1, recent_bytes_per_s_ = 0;
  double best_burst_share_ = 0;  // It fades.
  std::array<double, kPriorities> expected_{};
  Time heard_, answered_, choked_, filler_until_;
  int choked_spells_ = 0;    // In a row.
  std::vector<Wait> waits_;  // The latest of a few holders, the oldest first.
  Spell spell_, burst_;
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
