#include "common/volume/far_places.h"

#include <cfloat>

namespace dlvr {
namespace {

// In voxels. From there, rounding moves a ray by about 10^-4 of one.
constexpr double kFarthestCamera = 1e12;
// A slope of under 10^-13 counts as none. That is a hundredth of a pixel of so many radians.
constexpr double kNarrowPixel = 1e-11, kFarthestWithNarrowPixels = 1e6;
// In voxels. From there, rounding moves a face by a good part of RayCutter::kSliver.
constexpr double kDistantOrigin = 0x1p26;
constexpr double kStepsAtATime = 0x1p20;

}  // namespace

bool can_aim(const Geometry& geometry, const View& view) {
  const Camera& camera = view.camera;
  const double voxels = length(camera.position - geometry.origin) / std::ranges::max(geometry.spacing);
  const bool is_narrow =
      camera.lens == Lens::perspective && 2 * CameraAxes(camera).half_height / view.height < kNarrowPixel;
  const NearZero near(geometry, view);
  const bool keeps_direction = near.view().camera.position != near.view().camera.target;
  return keeps_direction && voxels <= (is_narrow ? kFarthestWithNarrowPixels : kFarthestCamera);
}

NearZero::NearZero(const Geometry& geometry, const View& view) : geometry_(geometry), given_(view) {
  for (int axis = 0; axis < 3; ++axis) {
    const double origin = geometry.origin[axis], size = geometry.shape[axis] * geometry.spacing[axis];
    if (std::abs(origin) < kDistantOrigin * geometry.spacing[axis]) continue;
    geometry_.origin[axis] = 0;
    View& moved = moved_ ? *moved_ : moved_.emplace(view);
    moved.camera.position[axis] -= origin, moved.camera.target[axis] -= origin;
    // What was meant to lie in the volume's high face must leave no skin on it.
    const auto move = [&](Vec3& point) {
      point[axis] -= origin;
      if (std::abs(point[axis] - size) <= std::min(DBL_EPSILON * std::abs(origin), geometry.spacing[axis] / 2))
        point[axis] = size;
    };
    for (CutPlane& plane : moved.cut.planes) move(plane.point);
    if (moved.cut.box) move(moved.cut.box->min), move(moved.cut.box->max);
    if (moved.clip) move(moved.clip->min), move(moved.clip->max);
  }
}

double steps_before_volume(const Geometry& geometry, const Camera& camera) {
  const Box volume = geometry.bounds_of(geometry.grid());
  const Vec3 way = volume.min - camera.position;
  const double to_corner =
      camera.lens == Lens::perspective ? length(way) : dot(way, unit(camera.target - camera.position));
  const double steps = (to_corner - 2 * length(volume.max - volume.min)) / std::ranges::min(geometry.spacing);
  return steps > 0 ? std::floor(steps / kStepsAtATime) * kStepsAtATime : 0;
}

}  // namespace dlvr
