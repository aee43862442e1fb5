#pragma once

#include <algorithm>
#include <functional>

#include "common/protocol/json.h"

namespace dlvr {

// Gives the value below which this share of a timestep's voxels lies: at 0 their minimum, and at 1 their maximum.
struct Quantile : std::function<double(double share)> {
  using function::function;

  std::function<double(double share)> by_volume;  // The same for a share of the volume. Only a refined mesh has it.
};

constexpr int kMaxLayers = 32;

// Lays values out from position 0, at `low`, to position 1, at `high`.
struct ValueAxis {
  enum class Spacing { linear, log, symlog };

  double value_at(double position) const;
  double position_of(double value) const;
  bool is_signed() const { return low < 0 && high > 0 && std::min(-low, high) > std::max(-low, high) / 10; }
  // The position of zero, or of the end that is nearer to it.
  double position_nearest_zero() const { return position_of(std::clamp(0.0, low, high)); }

  Spacing spacing = Spacing::linear;
  double low = 0, high = 1;
  double linear_width = 1;  // For symlog, which is asinh(value / linear_width): linear near 0, and logarithmic beyond.
};

// Reads `scale`, `range` and `linear_width`, and chooses those that are absent to suit the values, and to take in
// those of the listed `layers`.
ValueAxis read_axis(const JsonField& transfer, const Quantile& quantile);
Json to_json(const ValueAxis& axis);

}  // namespace dlvr
