// The time that a gateway keeps back for itself between taking a picture and sending it.
#pragma once

#include "common/base/time.h"

namespace dlvr {

class Reserve {
 public:
  // For what cannot be measured: stalls here, on the way and at the client.
  static constexpr Duration kSafety = std::chrono::milliseconds(100);

  // The safety, and the loop's recent lag.
  Duration margin() const;
  // The same for a refusal, which only has to be written.
  Duration notice_margin() const;
  Duration compose_time(double pixels) const;

  // Each gap between ticks, while there are frames, shows how far the gateway's loop lags.
  void note_tick(Duration gap);
  void note_composed(double pixels, Duration took);
  // Refused frames teach nothing, so an estimate that refuses them all has to fade by itself.
  void fade(Duration elapsed);

  Duration lag() const { return from_seconds(usual_gap_s_); }
  // Of the last few turns. A loop that is stopped now and then, but has time to spare, makes many short ones between.
  Duration turn() const { return from_seconds(turn_s_); }

 private:
  static constexpr double kFirstComposeSPerMegapixel = 0.04;

  double usual_gap_s_ = 0, turn_s_ = 0;
  double compose_s_per_megapixel_ = kFirstComposeSPerMegapixel;  // Nearer the worst of late than the mean.
};

}  // namespace dlvr
