// A transfer function, ready for the kernel.
#pragma once

#include <algorithm>
#include <span>
#include <variant>
#include <vector>

#include "image/render/brick.h"
#include "image/rounding/sensitivity.h"

namespace dlvr {

// Each tinted value that the kernel may meet lies in one part. Its values are measured from Optics::centre.
struct OpticsPart {
  ValueRange tinted;
  ValueRange covered;  // As in OpticsPiece. Empty for a shell.
  float most_opacity;
  std::variant<OpticsPiece, Shell> shape;
};

// Those of some rising parts that meet `values`.
inline std::span<const OpticsPart> parts_within(std::span<const OpticsPart> parts, const ValueRange& values) {
  const auto first =
      std::ranges::partition_point(parts, [&](const OpticsPart& part) { return part.tinted.high < values.low; });
  return {first,
          std::find_if(first, parts.end(), [&](const OpticsPart& part) { return part.tinted.low > values.high; })};
}

// What one brick can reach of a transfer function.
struct ReachableOptics {
  std::span<const OpticsPart> parts;
  float depth_per_step;  // The optical depth of a whole step, at an opacity of 1.
  float most_opacity = 0;
};

class Optics {
 public:
  explicit Optics(const Transfer& transfer);

  // Whether some value of `voxels` has an opacity, and whether every one has.
  bool tints(const ValueRange& voxels) const;
  bool tints_all(const ValueRange& voxels) const;

  // `step_length` is in the dataset's units.
  ReachableOptics reachable(const Brick& brick, double step_length) const;

  Curve curve;
  float centre;  // See centre_of().
  SensitivityTable sensitivities;
  // Rising, with clear values between them. One that lies between two neighbouring floats has low > high, and still
  // meets the ranges that hold both.
  std::vector<ValueRange> tinted;

 private:
  void add(const OpticsPiece& piece);

  std::vector<OpticsPart> parts_;  // Rising.
};

}  // namespace dlvr
