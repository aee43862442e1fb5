// A transfer function, ready for the kernel. All values in it are voxel values minus the curve's centre.
#pragma once

#include <span>
#include <vector>

#include "render/pieces.h"

namespace dlvr {

// The part of a transfer function that one brick can reach.
struct ReachableOptics {
  std::span<const OpticsPiece> pieces;
  std::span<const Shell> shells;
  float most_opacity = 0;
  // Values around slopes so steep that the rounding of a sample could show. Nearly always there are none.
  std::vector<ValueRange> delicate;
};

class Optics {
 public:
  explicit Optics(const Transfer& transfer);

  // Whether some value of `voxels` has an opacity.
  bool tints(const ValueRange& voxels) const;

  // `depth_per_step` is the optical depth of one step at an opacity of 1.
  ReachableOptics reachable(const ValueRange& voxels, double depth_per_step) const;

  Curve curve;
  double depth_per_length;         // At an opacity of 1.
  std::vector<ValueRange> tinted;  // Rising, with clear values between them.

 private:
  struct Slope {
    ValueRange tinted;
    float width, most_opacity, opacity_change, colour_change;
  };

  void add(const OpticsPiece& piece);
  ValueRange centred(const ValueRange& voxels) const { return {voxels.low - curve.centre, voxels.high - curve.centre}; }

  // Rising. Each tinted value lies in one piece or one shell.
  std::vector<OpticsPiece> pieces_;
  std::vector<Shell> shells_;
  std::vector<Slope> slopes_;
};

}  // namespace dlvr
