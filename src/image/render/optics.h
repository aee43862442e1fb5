// A transfer function, ready for the kernel. All values in it are voxel values minus the curve's centre.
#pragma once

#include <algorithm>
#include <span>
#include <variant>
#include <vector>

#include "image/render/brick.h"

namespace dlvr {

// The time at which a ray passes a face is off by less than the first share of itself. That can show only in a step
// that is shorter than the second.
constexpr float kTimeRounding = 5e-7f, kShortStep = 1e-3f;

// Each tinted value lies in one part.
struct OpticsPart {
  ValueRange tinted;
  ValueRange covered;  // As in OpticsPiece. Empty for a shell.
  float most_opacity;
  std::variant<OpticsPiece, Shell> shape;
};

// Those of some rising parts that meet `values`.
template <class Part>
std::span<const Part> parts_within(std::span<const Part> parts, const ValueRange& values) {
  const auto first =
      std::ranges::partition_point(parts, [&](const Part& part) { return part.tinted.high < values.low; });
  return {first, std::find_if(first, parts.end(), [&](const Part& part) { return part.tinted.low > values.high; })};
}

// A sample's rounding follows its size, which is the greatest of its value, its step's change of value and
// `least_size`. It could show if the sample lies within kDelicateMargin sizes or kDelicateShareOfStep changes of these
// values, and the change is under `share` sizes. A longer step averages it away.
struct DelicateRange : ValueRange {
  float share = 0, least_size = 0;
};

constexpr float kDelicateMargin = 5e-3f, kDelicateShareOfStep = 0.07f;

// What one brick can reach of a transfer function.
struct ReachableOptics {
  std::span<const OpticsPart> parts;
  float depth_per_step;  // The optical depth of a whole step, at an opacity of 1.
  float most_opacity = 0;
  // Values around slopes so steep that the rounding of a sample could show. Nearly always there are none.
  std::vector<DelicateRange> delicate;
  // So opaque that the rounding of a short step's length could show.
  bool dense = false;
  // Values among which both the function and the voxels are too fine for floats.
  std::optional<ValueRange> unresolved;

  bool needs_exact_steps() const { return dense || !delicate.empty() || unresolved; }
};

class Optics {
 public:
  explicit Optics(const Transfer& transfer);

  // Whether some value of `voxels` has an opacity, and whether every one has.
  bool tints(const ValueRange& voxels) const;
  bool tints_all(const ValueRange& voxels) const;

  // `step_length` is in the dataset's units, and no ray takes more than `most_steps`.
  ReachableOptics reachable(const Brick& brick, double step_length, double most_steps) const;

  Curve curve;
  double depth_per_length;         // At an opacity of 1.
  std::vector<ValueRange> tinted;  // Rising, with clear values between them.

 private:
  struct Slope {
    ValueRange tinted;
    double width;
    float most_opacity, opacity_change, colour_change;
    float foot;         // The fainter end,
    double foot_width;  // and the width of a linear slope that is as steep as this one is there.
  };

  void add(const OpticsPiece& piece);
  std::vector<DelicateRange> find_delicate(const ValueRange& values, double depth_per_step, double most_depth) const;
  ValueRange centred(const ValueRange& voxels) const { return {voxels.low - curve.centre, voxels.high - curve.centre}; }

  // Both rising.
  std::vector<OpticsPart> parts_;
  std::vector<Slope> slopes_;
  std::optional<ValueRange> unresolved_;
};

}  // namespace dlvr
