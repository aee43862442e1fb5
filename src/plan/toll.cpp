#include "plan/toll.h"

#include <cmath>

namespace dlvr {
namespace {

// Lasting pressure raises the price exponentially, so that any load finds its level. A burst raises it only by a cube:
// it will pass, and the frames that meet it should not be the ones to pay for it.
constexpr double kWeightOfNow = 0.22, kSurgePrice = 1200;

// Frames that find no room get nothing but their floors, so the last of it is dear where a few frames can fill it.
constexpr double kBrimPrice = 2e6, kBurstPower = 1.75, kBrimPower = 4.4;

}  // namespace

Toll::Toll(const Pressure& pressure, double steepness, double company) {
  for (int n = 0; n < kSteps; ++n) {
    const double soon = pressure.now + (n + 0.5) / kSteps;
    const double felt = std::lerp(pressure.usually, soon, kWeightOfNow) - pressure.unfelt;
    const double lasting = std::expm1(std::min(steepness * felt, 50.0));
    const double surge = kSurgePrice * std::pow(std::max(soon - 2 * pressure.unfelt, 0.0), 3);
    const double brim =
        kBrimPrice * std::pow(pressure.burst, kBurstPower) * std::pow(soon + pressure.burst, kBrimPower);
    prices_[n] = company * std::max({lasting, surge, brim});
    if (n > 0) sums_[n] = sums_[n - 1] + prices_[n - 1] / kSteps;
  }
}

}  // namespace dlvr
