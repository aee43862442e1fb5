#include "common/view/view.h"

#include <fmt/core.h>

#include <algorithm>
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

}  // namespace

void validate(const Transfer& transfer) {
  require(transfer.unit_length > 0 && std::isfinite(transfer.unit_length), "transfer.unit_length", "must be positive");
  require(!transfer.points.empty() && transfer.points.size() <= kMaxTransferPoints, "transfer.points",
          "must hold 1 to 1024 points");
  for (size_t n = 0; n < transfer.points.size(); ++n) {
    const TransferPoint& point = transfer.points[n];
    const std::string field = fmt::format("transfer.points[{}]", n);
    require(std::isfinite(point.value), field, "must have a finite value");
    require(n == 0 || point.value > transfer.points[n - 1].value, field, "must have a higher value than the last");
    require(transfer.scale != Scale::log || point.value > 0, field, "must have a positive value on a log scale");
    require(is_colour(point.colour), field, "must have colours from 0 to 1");
    require(point.opacity >= 0 && std::isfinite(point.opacity), field, "must have an opacity of 0 or more");
  }
}

void validate(const View& view) {
  require(view.width >= 1 && view.width <= kMaxImageSide, "width", "must be from 1 to 4096");
  require(view.height >= 1 && view.height <= kMaxImageSide, "height", "must be from 1 to 4096");
  const auto [columns, rows] = view.rays();
  require(columns >= 1 && columns <= view.width && rows >= 1 && rows <= view.height, "rays",
          "must be from 1 to the pixels");
  validate_camera(view.camera);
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
