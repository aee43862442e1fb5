#pragma once

namespace dlvr {

// A holder's speed, from the work that it has timed. It follows a sudden change within one sample.
class SpeedMeter {
 public:
  void drew(double effort, double seconds);

  // Effort a second on one thread, or 0 before the first sample.
  double speed() const { return recent_.rate(); }
  double usual_speed() const { return usual_.rate(); }

 private:
  struct Average {
    double amount = 0, seconds = 0;
    double rate() const { return seconds > 0 ? amount / seconds : 0; }
    void add(double more_amount, double more_seconds, double keep);
  };

  Average recent_, usual_;
};

}  // namespace dlvr
