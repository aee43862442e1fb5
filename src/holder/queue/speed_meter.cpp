#include "holder/queue/speed_meter.h"

#include <cmath>

namespace dlvr {
namespace {

// How much busy time each average remembers.
constexpr double kRecentSeconds = 0.25, kUsualSeconds = 20;

// A sample that is off by this factor is a change of pace and not noise, unless it is very short.
constexpr double kSuddenFactor = 3.5, kTellingSeconds = 0.05, kTellingEffort = 50'000;

}  // namespace

void SpeedMeter::Average::add(double more_amount, double more_seconds, double keep) {
  amount = keep * amount + more_amount;
  seconds = keep * seconds + more_seconds;
}

void SpeedMeter::drew(double effort, double seconds) {
  if (effort <= 0 || seconds <= 0) return;
  const double rate = effort / seconds;
  const bool slowed = rate * kSuddenFactor < speed() && seconds > kTellingSeconds;
  const bool recovered = rate > speed() * kSuddenFactor && effort > kTellingEffort;
  recent_.add(effort, seconds, slowed || recovered ? 0 : std::exp(-seconds / kRecentSeconds));

  // A passing slowdown counts only for as long as its work would usually take.
  const double weight = rate * kSuddenFactor < usual_speed() ? rate / usual_speed() : 1;
  usual_.add(weight * effort, weight * seconds, std::exp(-weight * seconds / kUsualSeconds));
}

}  // namespace dlvr
