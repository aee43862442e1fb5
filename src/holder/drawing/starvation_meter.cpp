#include "holder/drawing/starvation_meter.h"

#include <algorithm>

namespace dlvr {
namespace {

// Shorter gaps are those of any crowded machine, and show in the holder's speed.
constexpr double kLongGapSeconds = 0.1;

// A look that comes later than this was itself held up, as when the whole machine has slept.
constexpr double kLongestLookSeconds = 0.3;

// Drawing for so long with no long gap shows that it is over.
constexpr double kProofSeconds = 0.012;

// Even a small task needs a core several times over.
constexpr double kGapsPerTask = 4, kLongestWaitSeconds = 10;

}  // namespace

void StarvationMeter::watched(double wall_s, double cpu_s) {
  gap_s_ = cpu_s < kStillShare * wall_s ? gap_s_ + std::min(wall_s, kLongestLookSeconds) : 0;
  cpu_since_s_ += cpu_s;
  if (gap_s_ >= kLongGapSeconds) {
    longest_gap_s_ = std::max(longest_gap_s_, gap_s_);
    cpu_since_s_ = 0;
  }
  if (cpu_since_s_ >= kProofSeconds) longest_gap_s_ = 0;
}

double StarvationMeter::wait_s() const { return std::min(kGapsPerTask * longest_gap_s_, kLongestWaitSeconds); }

}  // namespace dlvr
