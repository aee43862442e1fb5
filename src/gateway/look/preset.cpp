#include "gateway/look/preset.h"

#include <fmt/format.h>
#include <pugixml.hpp>

#include <algorithm>
#include <charconv>

#include "common/base/fault.h"
#include "gateway/look/colormap.h"
#include "gateway/look/colour_spaces.h"

namespace dlvr {
namespace {

constexpr size_t kMostNamesListed = 300, kMostCurvePoints = 128, kMostOpacities = 4096;

Fault bad_preset(const std::string& message) { return {FaultKind::bad_input, "bad_preset", message}; }

double number_in(const pugi::xml_node& point, const char* name) {
  const std::string_view text = point.attribute(name).value();
  double number = NAN;
  if (std::from_chars(text.begin(), text.end(), number).ptr == text.end() && std::isfinite(number)) return number;
  throw bad_preset(fmt::format("a Point's {} must be a number such as 0.5, not '{:.40}'", name, text));
}

// In the form of the JSON files.
Json presets_in_xml(const pugi::xml_document& document) {
  Json presets = Json::array();
  const pugi::xml_node root = document.child("ColorMap").empty() ? document.document_element() : document.root();
  for (const pugi::xml_node& map : root.children("ColorMap")) {
    Json preset = {{"Name", map.attribute("name").value()}, {"ColorSpace", map.attribute("space").as_string("RGB")}};
    const char* const key = map.attribute("indexedLookup").as_bool() ? "IndexedColors" : "RGBPoints";
    std::vector<double> opacities;
    bool varies = false;  // Most files have one opacity throughout, often 0, which means nothing.
    for (const pugi::xml_node& point : map.children("Point")) {
      for (const char* name : {"x", "r", "g", "b"}) preset[key].push_back(number_in(point, name));
      if (point.attribute("o").empty()) continue;
      opacities.insert(opacities.end(), {number_in(point, "x"), number_in(point, "o"), 0.5, 0});
      varies = varies || number_in(point, "o") != opacities[1];
    }
    if (varies) preset["Points"] = opacities;
    presets.push_back(std::move(preset));
  }
  return presets;
}

Json presets_in(std::string_view file) {
  if (file.find('<') >= file.find_first_of("[{")) {
    Json presets = parse_json(file, "the preset, which must be ParaView's JSON or XML,");
    return presets.is_array() ? std::move(presets) : Json::array({std::move(presets)});
  }
  pugi::xml_document document;
  const pugi::xml_parse_result result =
      document.load_buffer(file.data(), file.size(), pugi::parse_default | pugi::parse_wnorm_attribute);
  if (result.status == pugi::status_ok) return presets_in_xml(document);
  throw bad_preset(fmt::format("the preset is not valid XML: {}, at byte {}", result.description(), result.offset));
}

const Json& chosen(const Json& presets, const std::string& name) {
  std::vector<std::string> names;
  for (const JsonField& preset : JsonField(presets, "presets").items()) {
    const auto own = preset.find("Name");
    names.push_back(own ? own->text() : "");
  }
  if (names.empty()) throw bad_preset("the file has no ParaView preset");
  if (name.empty() && names.size() == 1) return presets[0];
  if (std::ranges::count(names, name) == 1) return presets[std::ranges::find(names, name) - names.begin()];
  names.resize(std::min(names.size(), kMostNamesListed));
  throw Fault(FaultKind::bad_input, "which_preset",
              fmt::format("name one of the file's {} presets: {}", presets.size(), fmt::join(names, "; ")));
}

// A value, and then red, green and blue, or an opacity with the midpoint and the sharpness of the way to the next.
struct Knot {
  double value;
  std::array<double, 3> numbers;
};

std::vector<Knot> knots_of(const JsonField& field, size_t most, bool is_log) {
  const std::vector<JsonField> items = field.items(4, 4 * most);
  if (items.size() % 4 != 0) field.refuse("must have four numbers for each point");
  std::vector<Knot> knots(items.size() / 4);
  for (size_t n = 0; n < items.size(); ++n) {
    if (n % 4 == 0) {
      knots[n / 4].value = is_log ? std::log10(items[n].positive()) : items[n].number();
    } else if (std::abs(items[n].number() - 0.5) < 0.501) {
      knots[n / 4].numbers[n % 4 - 1] = std::clamp(items[n].number(), 0.0, 1.0);
    } else {
      items[n].refuse(fmt::format("must be from 0 to 1, not {}", items[n].number()));
    }
  }
  std::ranges::stable_sort(knots, {}, &Knot::value);
  if (!std::isnormal(knots.back().value - knots.front().value)) field.refuse("must span a range of values");
  return knots;
}

// Lays knots' values over the positions from 0 to 1.
struct Ruler {
  double low, high;
  bool by_ratio = false;

  double value_at(double position) const {
    return by_ratio ? std::min(low * std::pow(high / low, position), high) : std::lerp(low, high, position);
  }
  double position_of(double value) const {
    return by_ratio ? std::log(value / low) / std::log(high / low) : (value - low) / (high - low);
  }
};

// A preset that was saved on a log scale need not say so. Even steps would pass over its low decades.
bool are_spaced_by_ratio(const std::vector<Knot>& knots) {
  const auto least_gap = [&](bool by_ratio) {
    const Ruler ruler{knots.front().value, knots.back().value, by_ratio};
    double least = 1;
    for (size_t n = 1; n < knots.size(); ++n) {
      const double gap = ruler.position_of(knots[n].value) - ruler.position_of(knots[n - 1].value);
      if (gap > 0) least = std::min(least, gap);
    }
    return least * (Colormap::kMostColours - 1);
  };
  return knots.front().value > 0 && least_gap(false) < 0.5 && least_gap(true) > 0.5;
}

// The knots around a value, and how far it lies between them.
std::tuple<Knot, Knot, double> stretch_at(const std::vector<Knot>& knots, double value) {
  value = std::clamp(value, knots.front().value, knots.back().value);
  const auto to = value > knots.front().value ? std::ranges::lower_bound(knots, value, {}, &Knot::value)
                                              : std::ranges::upper_bound(knots, value, {}, &Knot::value);
  return {to[-1], *to, (value - to[-1].value) / (to->value - to[-1].value)};
}

ColourSpace space_of(const JsonField& preset) {
  using enum ColourSpace;
  const auto name = preset.find("ColorSpace"), wraps = preset.find("HSVWrap");
  constexpr std::array kSpaces{rgb, hsv, wrapped_hsv, lab, lab, diverging, step};
  const ColourSpace space =
      name ? kSpaces[name->one_of({"RGB", "HSV", "Wrapped", "Lab", "CIELAB", "Diverging", "Step"})] : rgb;
  return space == hsv && wraps && (wraps->json() == true || wraps->json() == 1) ? wrapped_hsv : space;
}

// Each colour is a point of the transfer function, and points cost time, so it takes the fewest that are true enough.
std::string colormap_of(const std::vector<Knot>& knots, ColourSpace space, const Ruler& ruler) {
  constexpr int kSteps = Colormap::kMostColours - 1;
  constexpr double kTolerance = 1.0 / 255;
  std::vector<Rgb> colours;
  for (int n = 0; n <= kSteps; ++n) {
    const auto [from, to, share] = stretch_at(knots, ruler.value_at(static_cast<double>(n) / kSteps));
    colours.push_back(mix_in(space, from.numbers, to.numbers, share));
  }
  const auto is_enough = [&](int stride) {
    for (int n = 0; n < kSteps; ++n) {
      const int past = n % stride;
      const Rgb drawn = mix(colours[n - past], colours[n - past + stride], static_cast<double>(past) / stride);
      if (length(Vec3{drawn} - Vec3{colours[n]}) > kTolerance) return false;
    }
    return true;
  };
  int stride = kSteps;
  while (kSteps % stride != 0 || !is_enough(stride)) --stride;
  std::string list;
  for (int n = 0; n <= kSteps; n += stride) {
    list += n == 0 ? "#" : " #";
    for (const double channel : colours[n]) list += fmt::format("{:02x}", std::lround(255 * channel));
  }
  return list;
}

// As VTK defines it: a sharpness of 0 is a straight line, 1 is a step, and others are Hermite curves.
double opacity_between(const Knot& from, const Knot& to, double share) {
  const auto [start, stated_midpoint, sharpness] = from.numbers;
  const double midpoint = std::clamp(stated_midpoint, 1e-5, 1 - 1e-5);
  const bool is_past = share >= midpoint;
  double half = is_past ? (1 - share) / (1 - midpoint) : share / midpoint;  // From the nearer knot.
  if (sharpness > 0.99) {
    half = 0;
  } else if (sharpness >= 0.01) {
    const double s = std::pow(half, 1 + 10 * sharpness) / 2;
    half = 2 * std::lerp(s, s * s * (3 - 2 * s), sharpness);
  }
  return std::lerp(start, to.numbers[0], is_past ? 1 - half / 2 : half / 2);
}

using Curve = std::vector<std::array<double, 2>>;

// Adds the point that straight lines miss by the most, while there is room.
Curve simplified(const Curve& fine) {
  constexpr double kTolerance = 1e-3;
  const double peak = std::ranges::max(fine, {}, [](const auto& point) { return point[1]; })[1];
  Curve curve{fine.front(), fine.back()};
  while (curve.size() < kMostCurvePoints) {
    std::pair worst{0.0, fine[0]};
    auto to = curve.begin() + 1;
    for (const auto& point : fine) {
      if (point[0] > to[0][0]) ++to;
      const double drawn = std::lerp(to[-1][1], to[0][1], (point[0] - to[-1][0]) / (to[0][0] - to[-1][0]));
      worst = std::max(worst, {std::abs(drawn - point[1]), point});
    }
    if (worst.first <= kTolerance * peak) break;
    curve.insert(std::ranges::upper_bound(curve, worst.second), worst.second);
  }
  return curve;
}

Curve curve_of(const std::vector<Knot>& knots, const Ruler& ruler) {
  constexpr int kSamples = 48;
  constexpr double kCliff = 1e-6;
  const auto opacity_at = [&](double value) { return std::apply(opacity_between, stretch_at(knots, value)); };
  Curve fine{{0, ruler.low > knots.front().value ? opacity_at(ruler.low) : knots.front().numbers[0]}};
  for (size_t n = 1; n < knots.size(); ++n) {
    const Knot &from = knots[n - 1], &to = knots[n];
    std::vector<double> shares{kCliff, from.numbers[1] * (1 - kCliff), from.numbers[1], 0, 1};
    for (int k = 1; k < kSamples && (from.numbers[2] > 0 || ruler.by_ratio); ++k) {
      for (const double end : {0.0, 1.0})
        shares.push_back(std::lerp(from.numbers[1], end, static_cast<double>(k) / kSamples));
    }
    std::ranges::sort(shares);
    for (const double share : shares) {
      const double position = ruler.position_of(std::lerp(from.value, to.value, share));
      if (position > fine.back()[0] && position <= 1) fine.push_back({position, opacity_between(from, to, share)});
    }
  }
  if (fine.back()[0] < 1)
    fine.push_back({1, ruler.high < knots.back().value ? opacity_at(ruler.high) : knots.back().numbers[0]});
  return simplified(fine);
}

}  // namespace

Json style_of_preset(std::string_view file, const std::string& name, bool keeps_range) {
  const Json presets = presets_in(file);
  const JsonField preset(chosen(presets, name));
  if (!preset.find("RGBPoints")) {
    throw bad_preset(preset.find("IndexedColors") ? "the preset has colours for categories, not for a range of values"
                                                  : "the preset has no RGBPoints: export it from ParaView's presets");
  }
  const auto log = preset.find("UseLogScale");
  const bool is_log = log && (log->json() == true || log->json() == 1);
  const std::vector<Knot> colours = knots_of(preset["RGBPoints"], file.size(), is_log);
  const Ruler ruler{colours.front().value, colours.back().value, keeps_range && !log && are_spaced_by_ratio(colours)};
  Json style = {{"colormap", colormap_of(colours, space_of(preset), ruler)}};
  if (const auto points = preset.find("Points")) {
    // As in ParaView, colours and opacities that are laid over the data's range each span all of it.
    const std::vector<Knot> opacities = knots_of(*points, kMostOpacities, is_log);
    const Ruler own{opacities.front().value, opacities.back().value, ruler.by_ratio && opacities.front().value > 0};
    style["curve"] = curve_of(opacities, keeps_range ? ruler : own);
  }
  if (!keeps_range) return style;
  style["scale"] = is_log || ruler.by_ratio ? "log" : "linear";
  for (const Knot& end : {colours.front(), colours.back()})
    style["range"].push_back(is_log ? std::pow(10, end.value) : end.value);
  return style;
}

}  // namespace dlvr
