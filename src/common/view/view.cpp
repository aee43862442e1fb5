#include "common/view/view.h"

#include <fmt/core.h>

#include <algorithm>
#include <cfloat>
#include <numbers>

#include "common/base/fault.h"

namespace dlvr {
namespace {

void require(bool holds, std::string_view field, std::string_view rule) {
  if (!holds) throw Fault(FaultKind::bad_input, "bad_request", fmt::format("{} {}", field, rule));
}

bool is_finite(const Vec3& v) { return std::isfinite(v[0]) && std::isfinite(v[1]) && std::isfinite(v[2]); }

bool is_colour(const Rgb& colour) {
  return std::ranges::all_of(colour, [](double channel) { return channel >= 0 && channel <= 1; });
}

void validate_camera(const Camera& camera) {
  const Vec3 direction = camera.target - camera.position;
  require(is_finite(direction), "camera.position and camera.target", "must be finite");
  require(length(direction) > 0, "camera.target", "must differ from camera.position");
  require(is_finite(camera.up) && length(cross(unit(direction), unit(camera.up))) > 1e-9, "camera.up",
          "must not be zero or lie along the view");
  if (camera.lens == Lens::perspective) {
    require(camera.opening > 0 && camera.opening < 180, "camera.fov_deg", "must be above 0 and below 180");
  } else {
    require(camera.opening > 0 && std::isfinite(camera.opening), "camera.ortho_height", "must be positive");
  }
}

void validate_points(const Transfer& transfer, std::string_view name) {
  require(!transfer.points.empty() && transfer.points.size() <= kMaxTransferPoints, name, "must hold 1 to 1024 points");
  for (size_t n = 0; n < transfer.points.size(); ++n) {
    const TransferPoint& point = transfer.points[n];
    const std::string field = fmt::format("{}[{}]", name, n);
    require(std::isfinite(point.value), field, "must have a finite value");
    require(n == 0 || point.value > transfer.points[n - 1].value, field, "must have a higher value than the last");
    require(transfer.scale != Scale::log || point.value > 0, field, "must have a positive value on a log scale");
    require(is_colour(point.colour), field, "must have colours from 0 to 1");
    require(point.opacity >= 0 && std::isfinite(point.opacity), field, "must have an opacity of 0 or more");
  }
}

bool is_direction(const Vec3& v) { return is_finite(v) && std::isnormal(length(v)); }

void validate_cut(const Cut& cut) {
  require(cut.planes.size() <= kMaxCutPlanes, "cut.planes", "must be 16 at most");
  for (const auto& [point, normal] : cut.planes)
    require(is_finite(point) && is_direction(normal), "cut.planes", "must each have a normal that is not zero");
  require(!cut.box || (is_finite(cut.box->min) && is_finite(cut.box->max)), "cut.box", "must be finite");
}

void validate_surfaces(const Surfaces& surfaces) {
  const auto& [list, lighting, faces] = surfaces;
  require(!list.empty() && list.size() <= kMaxSurfaces, "surfaces", "must be 1 to 16");
  for (size_t n = 0; n < list.size(); ++n) {
    require(std::abs(list[n].value) <= FLT_MAX, "surfaces", "must have values that a float32 can hold");
    require(n == 0 || list[n].value > list[n - 1].value, "surfaces", "must have different values");
    require(is_colour(list[n].colour), "surfaces", "must have colours from 0 to 1");
    require(list[n].opacity > 0 && list[n].opacity <= 1, "surfaces", "must have opacities above 0 and up to 1");
  }
  require(is_direction(lighting.direction), "lighting.direction", "must not be zero");
  require(is_colour({lighting.ambient, lighting.diffuse, lighting.specular}), "lighting",
          "must have ambient, diffuse and specular from 0 to 1");
  validate(faces);
}

}  // namespace

void validate(const Transfer& transfer) {
  require(transfer.unit_length > 0 && std::isfinite(transfer.unit_length), "transfer.unit_length", "must be positive");
  validate_points(transfer, "transfer.points");
}

void validate(const View& view) {
  require(view.width >= 1 && view.width <= kMaxImageSide, "width", "must be from 1 to 4096");
  require(view.height >= 1 && view.height <= kMaxImageSide, "height", "must be from 1 to 4096");
  const auto [columns, rows] = view.rays();
  require(columns >= 1 && columns <= view.width && rows >= 1 && rows <= view.height, "rays",
          "must be from 1 to the pixels");
  validate_camera(view.camera);
  validate_cut(view.cut);
  if (view.surfaces) validate_surfaces(*view.surfaces);
  if (view.colour_by) validate_points(view.colour_by->colours, "colour_by.points");
  validate(view.transfer);
  require(!view.clip || (is_finite(view.clip->min) && is_finite(view.clip->max)), "clip", "must be finite");
  require(is_colour(view.background), "background", "must have colours from 0 to 1");
}

CameraAxes::CameraAxes(const Camera& camera)
    : forward(unit(camera.target - camera.position)),
      right(unit(cross(forward, unit(camera.up)))),
      up(cross(right, forward)),
      half_height(camera.lens == Lens::perspective ? std::tan(camera.opening * std::numbers::pi / 360)
                                                   : camera.opening / 2) {}

}  // namespace dlvr
