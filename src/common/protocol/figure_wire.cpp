#include "common/protocol/figure_wire.h"

#include "common/protocol/convert.h"

namespace dlvr {
namespace {

using Doubles = google::protobuf::RepeatedField<double>;

void add_pair(Doubles& numbers, const Vec3& first, const Vec3& second) {
  for (const Vec3& v : {first, second}) numbers.Add(v.begin(), v.end());
}

template <class Pair>
Pair pair_at(const Doubles& numbers, int at) {
  require_wire(at + 6 <= numbers.size(), "figure");
  return {{{numbers[at], numbers[at + 1], numbers[at + 2]}}, {{numbers[at + 3], numbers[at + 4], numbers[at + 5]}}};
}

void encode_colours(const Transfer& colours, wire::Figure::Colours& message) {
  message.set_log(colours.scale == Scale::log);
  for (const TransferPoint& point : colours.points) {
    message.add_points(point.value);
    message.mutable_points()->Add(point.colour.begin(), point.colour.end());
  }
}

Transfer decode_colours(const wire::Figure::Colours& message) {
  const Doubles& points = message.points();
  require_wire(points.size() % 4 == 0, "colours");
  Transfer colours{message.log() ? Scale::log : Scale::linear};
  for (int at = 0; at < points.size(); at += 4)
    colours.points.push_back({points[at], {points[at + 1], points[at + 2], points[at + 3]}});
  return colours;
}

}  // namespace

wire::Figure encode_figure(const View& view) {
  wire::Figure message;
  for (const auto& [point, normal] : view.cut.planes) add_pair(*message.mutable_cut_planes(), point, normal);
  if (view.cut.box) add_pair(*message.mutable_cut_box(), view.cut.box->min, view.cut.box->max);
  if (view.colour_by) encode_colours(view.colour_by->colours, *message.mutable_colour_by());
  if (!view.surfaces) return message;
  const auto& [list, lighting, faces] = *view.surfaces;
  for (const Surface& surface : list) {
    wire::Figure::Surface& item = *message.add_surfaces();
    item.set_value(surface.value);
    item.mutable_colour()->Add(surface.colour.begin(), surface.colour.end());
    item.set_opacity(surface.opacity);
    item.set_fill(static_cast<uint32_t>(surface.fill));
  }
  add_pair(*message.mutable_lighting(), lighting.direction, {{lighting.ambient, lighting.diffuse, lighting.specular}});
  encode_colours(view.surfaces->has_fill() && !view.colour_by ? faces : Transfer{.points = {{}}},
                 *message.mutable_faces());
  return message;
}

void decode_figure(const wire::Figure& message, View& view) {
  for (int at = 0; at < message.cut_planes_size(); at += 6)
    view.cut.planes.push_back(pair_at<CutPlane>(message.cut_planes(), at));
  if (!message.cut_box().empty()) view.cut.box = pair_at<Box>(message.cut_box(), 0);
  if (message.has_colour_by()) view.colour_by = {{}, decode_colours(message.colour_by())};
  if (message.surfaces().empty()) return;
  Surfaces& surfaces = view.surfaces.emplace();
  for (const wire::Figure::Surface& item : message.surfaces()) {
    require_wire(item.colour_size() == 3 && item.fill() <= static_cast<uint32_t>(Solid::below), "surface");
    surfaces.list.push_back({item.value(),
                             {item.colour(0), item.colour(1), item.colour(2)},
                             item.opacity(),
                             static_cast<Solid>(item.fill())});
  }
  const auto [direction, shares] = pair_at<CutPlane>(message.lighting(), 0);
  surfaces.lighting = {direction, shares[0], shares[1], shares[2]};
  surfaces.faces = decode_colours(message.faces());
}

}  // namespace dlvr
