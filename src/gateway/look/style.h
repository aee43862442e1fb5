// A transfer function in a scientist's terms: a colormap over a range of values, and where it is opaque.
#pragma once

#include "common/view/view.h"
#include "gateway/look/axis.h"

namespace dlvr {

struct Style {
  struct CurvePoint {
    double position = 0, opacity = 0;
    bool operator==(const CurvePoint&) const = default;
  };
  struct Gaussian {
    double value = 0;
    double width = 0;  // The standard deviation, as a share of the axis.
    double opacity = 1;
    std::optional<Rgb> colour;
  };

  ValueAxis axis;
  std::string colormap;
  std::vector<CurvePoint> curve;  // With rising positions. The opacity is the sum of the curve and the layers.
  std::vector<Gaussian> layers;
  double opacity = 1;  // Multiplies it all.
  double unit_length = 1;
};

std::string read_colormap(const JsonField& owner, const char* usual);

// Chooses what is absent to suit the values, and a volume that is about `depth` deep.
Style read_style(const JsonField& transfer, const Quantile& quantile, double depth);
Json to_json(const Style& style);

// Whether a style's curve is none, or the one that read_style would choose.
bool has_automatic_curve(const JsonField& style);

// The colour at a position, where the layers that have their own lie over `mapped`.
Rgb colour_with_layers(const Style& style, double position, const Rgb& mapped);

Transfer to_transfer(const Style& style);

// How many points a user may give.
size_t most_points(ValueAxis::Spacing spacing);

// A user's own points, with the `opacity` knob applied and a "symlog" scale turned into linear points.
Json expand_points(const JsonField& transfer);

}  // namespace dlvr
