// An expression's values below float32's range keep a float's precision, as a float and a power of two.
#pragma once

#include <algorithm>
#include <cfloat>
#include <cmath>

namespace dlvr {

struct Lifted {
  static constexpr double kLift = 0x1p200;

  explicit Lifted(double unrounded) {
    for (; unrounded != 0 && std::abs(unrounded) < FLT_MIN; scale /= kLift) unrounded *= kLift;
    digits = static_cast<float>(std::clamp<double>(unrounded, -FLT_MAX, FLT_MAX));
  }

  double value() const { return digits * scale; }

  float digits = 0;
  double scale = 1;
};

}  // namespace dlvr
