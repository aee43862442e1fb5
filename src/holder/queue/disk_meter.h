#pragma once

#include <cstddef>

#include "common/base/time.h"

namespace dlvr {

// What a disk takes for a seek and for a byte, from the reads that it has timed.
class DiskMeter {
 public:
  // `seeks` counts the bricks that it went on to. `seconds` is the whole time that it took.
  void read(size_t bytes, int seeks, double wait_s, double seconds, Time now);
  // After a rest, a disk that has stalled counts as usual again. It is then given work, by which it is measured anew.
  void note_time(Time now);

  double seconds_for(double bytes, double seeks) const {
    return bytes * bytes_.recent.mean() + seeks * seeks_.recent.mean();
  }

 private:
  // Sums in which older samples fade.
  struct Sums {
    double count, seconds;
    double mean() const { return seconds / count; }
  };
  struct Cost {
    Sums recent, usual = recent;
    void add(double count, double wait_s, double seconds);
  };

  static constexpr Sums kByteGuess{1e6, 1e6 / 500e6}, kSeekGuess{1, 100e-6};
  Cost bytes_{kByteGuess}, seeks_{kSeekGuess};
  Time last_read_;
};

}  // namespace dlvr
