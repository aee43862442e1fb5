// A transfer function, cut into parts whose mean over any range of values has a closed form. Their
// values are measured from a centre, as the kernel's samples are.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "image/render/curve.h"

namespace dlvr {

// Both ends belong to it. Empty if low > high.
struct ValueRange {
  float low, high;

  bool meets(const ValueRange& other) const { return low <= other.high && other.low <= high; }
};

// The shader's series for a logarithm hold up to this ratio between a piece's ends.
constexpr double kMaxPieceRatio = 5.1;

// A cut for each point, and enough to cover all floats by that ratio.
constexpr int kMaxParts = kMaxTransferPoints + 500;

// The values from `start` up to `end`, over which opacity and colour are linear in a coordinate x. It is zero at
// `anchor`, the fainter end, so that a faint opacity is never the difference of two strong ones.
struct OpticsPiece {
  float start, end, anchor;
  ValueRange tinted;  // Without a clear `start`, and without `end`.
  // The values that x can stand for. Where a slope is cut in several pieces, they reach some way past the anchor.
  ValueRange covered;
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

// Rising. It leaves out clear stretches, and those that do not fit floats, which the kernel is never given.
std::vector<OpticsPiece> cut_into_pieces(const Curve& curve, double centre);

std::optional<Shell> as_shell(const OpticsPiece& first, const OpticsPiece& second);

}  // namespace dlvr
