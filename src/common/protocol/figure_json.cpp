#include "common/protocol/figure_json.h"

#include <fmt/core.h>

#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

Cut read_cut(const JsonField& field) {
  field.allow_only({"planes", "box"});
  Cut cut;
  if (const auto box = field.find("box")) cut.box = box_from_json(*box, "cut.box");
  if (const auto planes = field.find("planes")) {
    for (const JsonField& plane : planes->items(0, kMaxCutPlanes)) {
      plane.allow_only({"point", "normal"});
      cut.planes.push_back({plane["point"].vec3(), plane["normal"].vec3()});
    }
  }
  return cut;
}

Surface read_surface(const JsonField& field) {
  field.allow_only({"value", "colour", "opacity", "fill"});
  Surface surface{field["value"].number(), field["colour"].vec3()};
  if (const auto opacity = field.find("opacity")) surface.opacity = opacity->number();
  if (const auto fill = field.find("fill")) surface.fill = static_cast<Solid>(fill->one_of({"none", "above", "below"}));
  return surface;
}

Lighting read_lighting(const JsonField& field) {
  field.allow_only({"direction", "ambient", "diffuse", "specular"});
  Lighting lighting;
  if (const auto direction = field.find("direction")) lighting.direction = direction->vec3();
  if (const auto ambient = field.find("ambient")) lighting.ambient = ambient->number();
  if (const auto diffuse = field.find("diffuse")) lighting.diffuse = diffuse->number();
  if (const auto specular = field.find("specular")) lighting.specular = specular->number();
  return lighting;
}

ColourBy read_colour_by(const JsonField& field) {
  field.allow_only({"dataset", "scale", "points"});
  ColourBy colour_by{field["dataset"].text(), {static_cast<Scale>(field["scale"].one_of({"linear", "log"}))}};
  for (const JsonField& point : field["points"].items(1, kMaxTransferPoints)) {
    const auto parts = point.items(4, 4);
    colour_by.colours.points.push_back({parts[0].number(), {parts[1].number(), parts[2].number(), parts[3].number()}});
  }
  return colour_by;
}

}  // namespace

Json to_json(const ColourBy& colour_by) {
  Json json = {{"dataset", colour_by.dataset}, {"scale", colour_by.colours.scale == Scale::log ? "log" : "linear"}};
  for (const auto& [value, colour, _] : colour_by.colours.points)
    json["points"].push_back({value, colour[0], colour[1], colour[2]});
  return json;
}

Box box_from_json(const JsonField& field, std::string_view name) {
  field.allow_only({"min", "max"});
  const Box box{field["min"].vec3(), field["max"].vec3()};
  for (int axis = 0; axis < 3; ++axis) {
    if (box.min[axis] > box.max[axis]) field["min"].refuse(fmt::format("must not be above {}.max", name));
  }
  return box;
}

Json to_json(const Box& box) { return {{"min", to_json(box.min)}, {"max", to_json(box.max)}}; }

void read_figure(const JsonField& request, View& view) {
  if (const auto cut = request.find("cut")) view.cut = read_cut(*cut);
  if (const auto colour_by = request.find("colour_by")) view.colour_by = read_colour_by(*colour_by);
  if (const auto transparent = request.find("transparent")) view.transparent = transparent->boolean();
  if (view.transparent) view.background = {};
  const auto list = request.find("surfaces"), lighting = request.find("lighting");
  Surfaces surfaces{{}, lighting ? read_lighting(*lighting) : Lighting(), view.transfer};
  if (list) std::ranges::transform(list->items(0, kMaxSurfaces), std::back_inserter(surfaces.list), read_surface);
  std::ranges::sort(surfaces.list, {}, &Surface::value);
  if (!surfaces.list.empty()) view.show(std::move(surfaces));
}

void write_figure(const View& view, Json& request) {
  for (const auto& [point, normal] : view.cut.planes)
    request["cut"]["planes"].push_back({{"point", to_json(point)}, {"normal", to_json(normal)}});
  if (view.cut.box) request["cut"]["box"] = to_json(*view.cut.box);
  if (view.colour_by) request["colour_by"] = to_json(*view.colour_by);
  if (view.transparent) request["transparent"] = true;
  if (!view.surfaces) return;
  const auto& [list, lighting, faces] = *view.surfaces;
  request["transfer"] = to_json(faces);
  for (const auto& [value, colour, opacity, fill] : list) {
    request["surfaces"].push_back({{"value", value},
                                   {"colour", colour},
                                   {"opacity", opacity},
                                   {"fill", std::array{"none", "above", "below"}[static_cast<int>(fill)]}});
  }
  request["lighting"] = {{"direction", to_json(lighting.direction)},
                         {"ambient", lighting.ambient},
                         {"diffuse", lighting.diffuse},
                         {"specular", lighting.specular}};
}

}  // namespace dlvr
