#include "gateway/look/figure.h"

#include "common/protocol/figure_json.h"
#include "gateway/look/colormap.h"
#include "gateway/look/style.h"

namespace dlvr {
namespace {

Vec3 read_octant(const JsonField& octant, const Vec3& centre, const Camera& camera) {
  if (octant.json() == true) {
    Vec3 signs = camera.position - (camera.lens == Lens::perspective ? centre : camera.target);
    // Along an axis, rounding must not choose the side.
    const double least = -1e-9 * length(signs);
    for (double& sign : signs) sign = sign < least ? -1 : 1;
    return signs;
  }
  const auto is_sign = [](const Json& sign) { return sign == 1 || sign == -1; };
  if (!octant.json().is_array() || !std::ranges::all_of(octant.json(), is_sign))
    octant.refuse("must be true, or three signs such as [1, -1, 1]");
  return octant.vec3();
}

Rgb colour_at(const Transfer& transfer, double value) {
  const auto next = std::ranges::upper_bound(transfer.points, value, {}, &TransferPoint::value);
  if (next == transfer.points.begin()) return next->colour;
  if (next == transfer.points.end()) return next[-1].colour;
  const auto spacing = transfer.scale == Scale::log ? ValueAxis::Spacing::log : ValueAxis::Spacing::linear;
  return mix(next[-1].colour, next->colour, ValueAxis{spacing, next[-1].value, next->value}.position_of(value));
}

}  // namespace

Spellings expand_cut(const JsonField& cut, const Box& volume, const Camera& camera) {
  if (cut.json() != "octant" && !cut.json().is_object())
    cut.refuse(R"(must be "octant", or an object with planes, a box or an octant)");
  const Json json = cut.json().is_object() ? cut.json() : Json{{"octant", true}};
  const JsonField given(json, "cut");
  given.allow_only({"planes", "box", "octant", "centre"});
  const auto octant = given.find("octant"), stated_centre = given.find("centre");
  if (!octant && stated_centre) stated_centre->refuse("needs cut.octant");
  Spellings result{json, json};
  result.in_full.erase("octant");
  result.in_full.erase("centre");
  if (!octant) return result;
  if (given.find("box")) given.refuse("must not have both a box and an octant");
  const Vec3 centre = stated_centre ? stated_centre->vec3() : volume.min + 0.5 * (volume.max - volume.min);
  const Vec3 signs = read_octant(*octant, centre, camera);
  Box box{};
  for (int axis = 0; axis < 3; ++axis) {
    box.min[axis] = signs[axis] > 0 ? centre[axis] : std::min(centre[axis], volume.min[axis]);
    box.max[axis] = signs[axis] < 0 ? centre[axis] : std::max(centre[axis], volume.max[axis]);
  }
  result.shorthand.update({{"octant", to_json(signs)}, {"centre", to_json(centre)}});
  result.in_full["box"] = to_json(box);
  return result;
}

Spellings expand_surfaces(const JsonField& surfaces, const Transfer& transfer) {
  Spellings result{Json::array(), Json::array()};
  for (const JsonField& item : surfaces.json().is_array() ? surfaces.items(0, kMaxSurfaces) : std::vector{surfaces}) {
    const bool is_bare = !item.json().is_object();
    const double value = (is_bare ? item : item["value"]).number();
    Json surface = is_bare ? Json{{"value", value}} : item.json();
    result.shorthand.push_back(surface);
    if (is_bare || !item.find("colour")) surface["colour"] = colour_at(transfer, value);
    result.in_full.push_back(std::move(surface));
  }
  return result;
}

Spellings expand_colour_by(const JsonField& colour_by, const Quantile& quantile) {
  Json json = colour_by.json().is_string() ? Json{{"dataset", colour_by.text()}} : colour_by.json();
  const JsonField given(json, "colour_by");
  if (given.find("points")) return {json, json};
  given.allow_only({"dataset", "colormap", "scale", "range", "linear_width", "points"});
  if (!quantile) given.refuse("must have points here");
  const std::string dataset = given["dataset"].text();
  const ValueAxis axis = read_axis(given, quantile);
  // The usual map starts at black, which only suits values that are clear.
  const Style style{axis, read_colormap(given, axis.is_signed() ? "coolwarm" : "viridis")};
  Json shorthand = to_json(axis);
  shorthand.update({{"dataset", dataset}, {"colormap", style.colormap}});
  return {std::move(shorthand), to_json(ColourBy{dataset, to_transfer(style)})};
}

}  // namespace dlvr
