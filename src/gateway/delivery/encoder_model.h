// The queue of pictures that are being made into PNGs, and how fast it moves with the cores that the gateway gets.
#pragma once

#include <map>

#include "common/base/time.h"
#include "common/protocol/work.h"

namespace dlvr {

class EncoderModel {
 public:
  // Of a picture, in megapixels. Its manifest's rows count too.
  static double work_of(double pixels, size_t blocks);

  void begin(FrameId frame, double work, Time due, Time now);
  // Gives the picture's own share of the time, without its wait for others.
  Duration end(FrameId frame, Time now);
  void cancel(FrameId frame);
  // Refused frames teach nothing, so a slow pace has to fade by itself.
  void fade(Duration elapsed);

  bool has(FrameId frame) const { return jobs_.contains(frame); }
  Duration time_for(double work) const;
  // Of a picture that is due then, for those in hand. One large picture is no queue, so the largest is left out.
  Duration wait(Time due) const;

 private:
  struct Job {
    double work = 0;
    Time due, begun;
  };

  std::map<FrameId, Job> jobs_;
  Time last_ended_;
  double usual_s_ = 0.008;                 // For a megapixel, near the best of the pictures that were alone.
  double recent_s_ = 0, recent_work_ = 0;  // Both fade.
};

}  // namespace dlvr
