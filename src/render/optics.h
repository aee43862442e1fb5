// A transfer function, cut into pieces whose mean over any range of values has a closed form.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "picture/view.h"

namespace dlvr {

// Both ends belong to it. Empty if low > high.
struct ValueRange {
  float low, high;

  bool meets(const ValueRange& other) const { return low <= other.high && other.low <= high; }
};

// The shader's series for a logarithm hold up to this ratio between a piece's ends.
constexpr double kMaxPieceRatio = 5.1;

// The values from `start` up to `end`, over which opacity and colour are linear in a coordinate x. It is zero at
// `anchor`, the fainter end, so that a faint opacity is never the difference of two strong ones.
struct OpticsPiece {
  float start, end, anchor;
  ValueRange tinted;  // Without a clear `start`, and without `end`.
  bool logarithmic;
  // If logarithmic, x = ln(1 + (value - anchor) / scale). Otherwise x = (value - anchor) * scale.
  float scale;
  float opacity, opacity_slope, most_opacity;
  std::array<float, 3> colour, colour_slope;
};

// Two narrow pieces of one colour, over which opacity rises and falls again. It is the commonest thing to draw, and
// costs half as much as the pieces would.
struct Shell {
  struct Flank {
    float foot;
    std::array<float, 4> terms;  // Of the opacity, as a cubic in value - foot.
  };

  ValueRange tinted;
  float peak, most_opacity;
  Flank rising, falling;
  std::array<float, 3> colour;
};

// The part of a transfer function that some voxels can reach.
struct Palette {
  std::span<const OpticsPiece> pieces;
  std::span<const Shell> shells;
  float most_opacity = 0;
};

class Optics {
 public:
  explicit Optics(const Transfer& transfer);

  // Whether some value of `voxels` has an opacity.
  bool tints(const ValueRange& voxels) const;
  Palette palette(const ValueRange& voxels) const;

  // All values below are voxel values minus this, which lends a float's precision to the thinnest piece.
  float centre = 0;
  // The optical depth of one unit of length at an opacity of 1.
  double depth_per_length = 1;
  std::vector<ValueRange> tinted;  // Rising, with clear values between them.

 private:
  void add(const OpticsPiece& piece);

  // Rising. Clear values are in neither.
  std::vector<OpticsPiece> pieces_;
  std::vector<Shell> shells_;
};

}  // namespace dlvr
