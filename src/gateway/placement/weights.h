#pragma once

namespace dlvr {

// How many blocks a holder should get, for the speed at which it draws. No I/O.
//
// A block that is in memory costs only drawing, so shares follow speed. One that is not must be read first, and a
// faster processor does not make its disk faster. Disks are taken to be alike, since they are idle, and so unmeasured,
// when most blocks are placed. journal/loading.md has the figures.
class PlacementWeights {
 public:
  // `data_bytes` is one copy of every dataset as described, and `cache_bytes` all holders' caches together.
  PlacementWeights(double mean_speed, double data_bytes, double cache_bytes)
      : mean_speed_(mean_speed), cold_share_(data_bytes > cache_bytes ? 1 - cache_bytes / data_bytes : 0) {}

  // In the units of speed.
  double of(double speed) const { return speed / (1 + kReadingPerDrawing * cold_share_ * speed / mean_speed_); }

 private:
  // How much longer reading a block takes than drawing it, on a holder of the mean speed.
  static constexpr double kReadingPerDrawing = 3;

  double mean_speed_, cold_share_;
};

}  // namespace dlvr
