// The bound of precision.h, worked out over all stacks of layers.
#include "image/composite/precision.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <vector>

namespace dlvr {
namespace {

double root_of(double alpha) {
  return alpha < kRootKnee * kRootKnee ? std::sqrt(alpha) : alpha / (2 * kRootKnee) + kRootKnee / 2;
}

// Of the error that one layer adds to one channel, in front of the colour `behind`, with the worst base.
double variance_of(double alpha, double colour, double behind) {
  const double root = root_of(alpha), alpha_per_root = 2 * std::min<double>(root, kRootKnee);
  const double tint_scale = root * (1 - root / (2 * kOpaqueRoot));
  // A wrong root also stretches the tint, which makes up for this share of the base's distance from the colour.
  const double made_up = alpha / tint_scale * (1 - root / kOpaqueRoot) / alpha_per_root;
  const double contrast = std::max(std::abs(made_up * colour - behind), std::abs(1 - made_up * (1 - colour) - behind));
  return (std::pow(tint_scale / kStepsPerTint, 2) + std::pow(alpha_per_root * contrast / kStepsPerRoot, 2)) / 12;
}

// worst[n] is the largest variance of any stack whose colour is n / kShades. Layers are put in front until it settles.
TEST(Precision, HoldsForTheWorstStackOfAnyDepth) {
  constexpr int kShades = 60, kAlphas = 40;
  std::vector<double> worst(kShades + 1), before;
  for (int depth = 0; depth < 400; ++depth) {
    before = worst;
    for (int n = 0; n < (kShades + 1) * (kShades + 1); ++n) {
      const int from = n / (kShades + 1), to = n % (kShades + 1);
      const double behind = 1.0 * from / kShades, change = 1.0 * (to - from) / kShades;
      const double least_alpha = change == 0 ? 0.01 : std::min(1.0, change / ((change > 0 ? 1 : 0) - behind));
      for (int step = 0; step <= kAlphas; ++step) {
        const double alpha = std::lerp(least_alpha, 1, 1.0 * step / kAlphas);
        worst[to] = std::max(
            worst[to], variance_of(alpha, behind + change / alpha, behind) + (1 - alpha) * (1 - alpha) * worst[from]);
      }
    }
  }
  const double deviation = 255 * std::sqrt(std::ranges::max(worst));
  EXPECT_NEAR(deviation, 255 * std::sqrt(std::ranges::max(before)), 1e-5);
  EXPECT_LT(deviation, kWorstDeviation);
  EXPECT_GT(deviation, 0.98 * kWorstDeviation) << "steps could be longer";
}

}  // namespace
}  // namespace dlvr
