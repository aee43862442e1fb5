#include "gateway/delivery/reserve.h"

#include <algorithm>
#include <cmath>

namespace dlvr {
namespace {

// Gaps are weighted by their length, as a request meets them. One stall alone does not reach the limit.
constexpr double kGapMemorySeconds = 0.5, kLongestGapSeconds = 0.125;
// The turns of the loop that a PNG needs to be made and written.
constexpr double kGapsOnTheWay = 4;
constexpr double kFadeSeconds = 4, kTurnsRemembered = 8;

double megapixels(double pixels) { return std::max(pixels / 1e6, 0.25); }

}  // namespace

Duration Reserve::margin() const { return kSafety + from_seconds(kGapsOnTheWay * usual_gap_s_); }

Duration Reserve::notice_margin() const { return std::max(kSafety / 2, kSafety / 3 + from_seconds(usual_gap_s_)); }

Duration Reserve::compose_time(double pixels) const {
  return from_seconds(compose_s_per_megapixel_ * megapixels(pixels));
}

void Reserve::note_tick(Duration gap) {
  const double gap_s = std::min(to_seconds(gap), kLongestGapSeconds);
  usual_gap_s_ += (gap_s - usual_gap_s_) * gap_s / kGapMemorySeconds;
  if (gap > Duration()) turn_s_ = std::lerp(turn_s_, gap_s, 1 / kTurnsRemembered);
}

// It rises at once, though no stall more than doubles it, and falls slowly.
void Reserve::note_composed(double pixels, Duration took) {
  double& estimate = compose_s_per_megapixel_;
  const double sample = 1.3 * to_seconds(took) / megapixels(pixels);
  estimate = sample > estimate ? std::min(sample, 2 * estimate) : std::lerp(estimate, sample, 0.05);
}

void Reserve::fade(Duration elapsed) {
  const double kept = std::exp(-to_seconds(elapsed) / kFadeSeconds);
  usual_gap_s_ *= kept;
  compose_s_per_megapixel_ -= (1 - kept) * std::max(compose_s_per_megapixel_ - kFirstComposeSPerMegapixel, 0.0);
}

}  // namespace dlvr
