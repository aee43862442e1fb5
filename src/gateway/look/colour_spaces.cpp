#include "gateway/look/colour_spaces.h"

#include <algorithm>
#include <numbers>

#include "gateway/look/colormap.h"

namespace dlvr {
namespace {

using std::numbers::pi;
using Coordinates = std::array<double, 3>;

template <class Change>
Coordinates each(Coordinates colour, Change change) {
  std::ranges::transform(colour, colour.begin(), change);
  return colour;
}

// The hue runs from 0 to 6.
Coordinates hsv_of(const Rgb& rgb) {
  const auto top = static_cast<int>(std::ranges::max_element(rgb) - rgb.begin());
  const double chroma = rgb[top] - std::ranges::min(rgb);
  if (chroma == 0) return {0, 0, rgb[top]};
  return {std::fmod(6 + 2 * top + (rgb[(top + 1) % 3] - rgb[(top + 2) % 3]) / chroma, 6), chroma / rgb[top], rgb[top]};
}

Rgb from_hsv(const Coordinates& hsv) {
  return each({5, 3, 1}, [&](double start) {
    const double sector = std::fmod(start + hsv[0], 6);
    return hsv[2] * (1 - hsv[1] * std::clamp(std::min(sector, 4 - sector), 0.0, 1.0));
  });
}

// Between linear sRGB and CIE XYZ, and the white of D65.
using Matrix = std::array<Coordinates, 3>;
constexpr Matrix kToXyz{{{0.4124, 0.3576, 0.1805}, {0.2126, 0.7152, 0.0722}, {0.0193, 0.1192, 0.9505}}};
constexpr Matrix kFromXyz{{{3.2406, -1.5372, -0.4986}, {-0.9689, 1.8758, 0.0415}, {0.0557, -0.2040, 1.0570}}};
constexpr double kWhiteX = 0.9505, kWhiteZ = 1.089, kKnee = 6.0 / 29, kFoot = 4.0 / 29;

Coordinates times(const Matrix& rows, const Coordinates& colour) {
  return {dot({rows[0]}, {colour}), dot({rows[1]}, {colour}), dot({rows[2]}, {colour})};
}

Coordinates lab_of(const Rgb& rgb) {
  const auto linear = [](double v) { return v > 0.04045 ? std::pow((v + 0.055) / 1.055, 2.4) : v / 12.92; };
  const auto root = [](double v) { return std::cbrt(v) > kKnee ? std::cbrt(v) : v / (3 * kKnee * kKnee) + kFoot; };
  const auto [x, y, z] = times(kToXyz, each(rgb, linear));
  return {116 * root(y) - 16, 500 * (root(x / kWhiteX) - root(y)), 200 * (root(y) - root(z / kWhiteZ))};
}

Rgb from_lab(const Coordinates& lab) {
  const auto cube = [](double v) { return v > kKnee ? v * v * v : 3 * kKnee * kKnee * (v - kFoot); };
  const double y = (lab[0] + 16) / 116;
  const Coordinates xyz{kWhiteX * cube(y + lab[1] / 500), cube(y), kWhiteZ * cube(y - lab[2] / 200)};
  const Rgb rgb = each(times(kFromXyz, xyz),
                       [](double v) { return v > 0.0031308 ? 1.055 * std::pow(v, 1 / 2.4) - 0.055 : 12.92 * v; });
  return each(rgb, [&](double v) { return std::max(v, 0.0) / std::max(std::ranges::max(rgb), 1.0); });
}

// The paper has pi / 3 for both. These give ParaView's colours.
constexpr double kDistinctHues = 0.33 * pi, kPurple = -0.3 * pi;

// Lab in polar form, after Moreland, "Diverging Color Maps for Scientific Visualization".
struct Msh {
  static Msh of(const Rgb& rgb) {
    const auto [l, a, b] = lab_of(rgb);
    const double saturation = std::atan2(std::hypot(a, b), std::abs(l));
    return {std::hypot(l, a, b), saturation, saturation > 1e-3 ? std::atan2(b, a) : 0};
  }
  bool is_grey() const { return saturation < 0.05; }

  // So that the way to a brighter grey seems even.
  double hue_at(const Msh& grey) const {
    if (magnitude >= grey.magnitude) return hue;
    const double spin = saturation / std::sin(saturation) * std::sqrt(std::pow(grey.magnitude / magnitude, 2) - 1);
    return hue > kPurple ? hue + spin : hue - spin;
  }

  double magnitude, saturation, hue;
};

Rgb diverge(Msh from, Msh to, double share) {
  if (!from.is_grey() && !to.is_grey() && std::abs(std::remainder(from.hue - to.hue, 2 * pi)) > kDistinctHues) {
    const Msh white{std::max({from.magnitude, to.magnitude, 88.0}), 0, 0};
    return share < 0.5 ? diverge(from, white, 2 * share) : diverge(white, to, 2 * share - 1);
  }
  if (from.is_grey() && !to.is_grey()) from.hue = to.hue_at(from);
  if (to.is_grey() && !from.is_grey()) to.hue = from.hue_at(to);
  const auto [m, s, h] = mix({from.magnitude, from.saturation, from.hue}, {to.magnitude, to.saturation, to.hue}, share);
  return from_lab({m * std::cos(s), m * std::sin(s) * std::cos(h), m * std::sin(s) * std::sin(h)});
}

}  // namespace

Rgb mix_in(ColourSpace space, const Rgb& from, const Rgb& to, double share) {
  if (space == ColourSpace::rgb) return mix(from, to, share);
  if (space == ColourSpace::step) return to;
  if (space == ColourSpace::lab) return from_lab(mix(lab_of(from), lab_of(to), share));
  if (space == ColourSpace::diverging) return diverge(Msh::of(from), Msh::of(to), share);
  Coordinates start = hsv_of(from), end = hsv_of(to);
  if (space == ColourSpace::wrapped_hsv && std::abs(start[0] - end[0]) > 3) (start[0] < end[0] ? start : end)[0] += 6;
  return from_hsv(mix(start, end, share));
}

}  // namespace dlvr
