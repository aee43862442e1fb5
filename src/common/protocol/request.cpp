#include "common/protocol/figure_json.h"
#include "common/protocol/frame_json.h"

namespace dlvr {
namespace {

Transfer read_transfer(const JsonField& field) {
  field.allow_only({"scale", "unit_length", "points"});
  return {field["scale"].one_of({"linear", "log"}) == 0 ? Scale::linear : Scale::log, field["unit_length"].number(),
          read_points(field["points"])};
}

}  // namespace

Camera read_camera(const JsonField& field) {
  field.allow_only({"position", "target", "up", "fov_deg", "ortho_height"});
  const auto fov = field.find("fov_deg"), height = field.find("ortho_height");
  if (fov.has_value() == height.has_value()) field.refuse("must have either fov_deg or ortho_height, and not both");
  return {field["position"].vec3(), field["target"].vec3(), field["up"].vec3(),
          fov ? Lens::perspective : Lens::orthographic, (fov ? fov : height)->number()};
}

std::vector<TransferPoint> read_points(const JsonField& field) {
  std::vector<TransferPoint> points;
  for (const JsonField& point : field.items(1, kMaxTransferPoints)) {
    const auto parts = point.items(5, 5);
    points.push_back({parts[0].number(), {parts[1].number(), parts[2].number(), parts[3].number()}, parts[4].number()});
  }
  return points;
}

FrameRequest request_from_json(const Json& json) {
  const JsonField field(json);
  field.allow_only({"dataset", "timestep", "limit_ms", "width", "height", "camera", "transfer", "clip", "background",
                    "full_detail", "every_ray", "every_bit", "allow_smaller", "cut", "surfaces", "lighting",
                    "colour_by", "transparent", "unchecked_margins"});
  FrameRequest request;
  request.dataset = field["dataset"].text();
  request.timestep = field["timestep"].integer(0, UINT32_MAX);
  request.limit_ms = field["limit_ms"].integer(kMinLimitMs, kMaxLimitMs);
  if (const auto full_detail = field.find("full_detail")) request.full_detail = full_detail->boolean();
  if (const auto every_ray = field.find("every_ray")) request.every_ray = every_ray->boolean();
  if (const auto every_bit = field.find("every_bit")) request.every_bit = every_bit->boolean();
  if (const auto allow_smaller = field.find("allow_smaller")) request.allow_smaller = allow_smaller->boolean();
  if (const auto unchecked = field.find("unchecked_margins")) request.unchecked_margins = unchecked->boolean();

  View& view = request.view;
  view.width = field["width"].integer(1, kMaxImageSide);
  view.height = field["height"].integer(1, kMaxImageSide);
  view.camera = read_camera(field["camera"]);
  view.transfer = read_transfer(field["transfer"]);
  if (const auto clip = field.find("clip")) view.clip = box_from_json(*clip, "clip");
  if (const auto background = field.find("background")) view.background = background->vec3();
  read_figure(field, view);
  validate(view);
  return request;
}

Json to_json(const Camera& camera) {
  return {{"position", to_json(camera.position)},
          {"target", to_json(camera.target)},
          {"up", to_json(camera.up)},
          {camera.lens == Lens::perspective ? "fov_deg" : "ortho_height", camera.opening}};
}

Json to_json(const Transfer& transfer) {
  Json points = Json::array();
  for (const auto& [value, colour, opacity] : transfer.points) {
    points.push_back({value, colour[0], colour[1], colour[2], opacity});
  }
  return {{"scale", transfer.scale == Scale::log ? "log" : "linear"},
          {"unit_length", transfer.unit_length},
          {"points", std::move(points)}};
}

Json to_json(const FrameRequest& request) {
  const View& view = request.view;
  Json json = {{"dataset", request.dataset},
               {"timestep", request.timestep},
               {"limit_ms", request.limit_ms},
               {"width", view.width},
               {"height", view.height},
               {"camera", to_json(view.camera)},
               {"transfer", to_json(view.transfer)},
               {"background", view.background}};
  if (view.clip) json["clip"] = to_json(*view.clip);
  write_figure(view, json);
  if (request.full_detail) json["full_detail"] = true;
  if (request.every_ray) json["every_ray"] = true;
  if (request.every_bit) json["every_bit"] = true;
  if (request.allow_smaller) json["allow_smaller"] = true;
  if (request.unchecked_margins) json["unchecked_margins"] = true;
  return json;
}

Json refusal_json(const Fault& fault) {
  Json json = {{"status", "refused"}, {"reason", fault.reason}, {"message", fault.what()}};
  if (const auto* no_time = dynamic_cast<const NoTime*>(&fault); no_time && no_time->retry_limit_ms > 0)
    json["retry_limit_ms"] = no_time->retry_limit_ms;
  return json;
}

NoTime::NoTime(int retry_limit_ms)
    : Fault(FaultKind::unavailable, "no_time",
            "at this load even the coarsest picture needs more time: " +
                (retry_limit_ms > 0 ? "try a limit of " + std::to_string(retry_limit_ms) + " ms"
                                    : "ask again later, or for a smaller picture")),
      retry_limit_ms(retry_limit_ms) {}

}  // namespace dlvr
