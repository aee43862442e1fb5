#pragma once

#include <cmath>
#include <cstddef>
#include <cstdint>

#include "common/base/hash.h"

namespace dlvr {

// Seeded choices that are the same with every standard library.
class Dice {
 public:
  explicit Dice(uint64_t seed) : state_(scramble(seed)) {}

  double between(double low, double high) {
    state_ += 0x9E3779B97F4A7C15;
    return low + (high - low) * static_cast<double>(scramble(state_) >> 11) * 0x1p-53;
  }

  bool chance(double probability) { return between(0, 1) < probability; }
  size_t below(size_t count) { return static_cast<size_t>(between(0, static_cast<double>(count))); }

  // Below `count`, with n about as likely as 1 / (n + 1.5): a few favourites and a long tail.
  size_t favourite(size_t count) { return static_cast<size_t>(std::pow(count + 1.0, between(0, 1))) - 1; }

 private:
  uint64_t state_;
};

}  // namespace dlvr
