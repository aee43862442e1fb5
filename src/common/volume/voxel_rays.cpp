#include "common/volume/voxel_rays.h"

#include "common/volume/far_places.h"

namespace dlvr {
namespace {

constexpr double kFurthestSnap = 1e-6;  // In voxels. More would show in a thin layer.

double snapped(double voxels, double plane, double rounding) {
  return std::abs(voxels - plane) <= std::min(rounding, kFurthestSnap) ? plane : voxels;
}

double nearest_plane(double voxels) { return std::round(2 * voxels) / 2; }

}  // namespace

double in_voxels(const Geometry& geometry, const Vec3& point, int axis) {
  const double origin = geometry.origin[axis], spacing = geometry.spacing[axis];
  const double voxels = (point[axis] - origin) / spacing, plane = nearest_plane(voxels);
  return snapped(voxels, plane, kPositionRounding * (std::abs(origin) / spacing + std::abs(plane)));
}

VoxelRays::VoxelRays(const Geometry& geometry, const View& view)
    : orthographic_(view.camera.lens == Lens::orthographic),
      axes_(view.camera),
      centre_x_((view.width - 1) / 2.0),
      centre_y_((view.height - 1) / 2.0),
      pitch_(2 * axes_.half_height / view.height / (orthographic_ ? std::ranges::min(geometry.spacing) : 1)),
      steps_to_volume_(steps_before_volume(geometry, view.camera)) {
  Vec3 reach{};  // In steps: all that goes into a position.
  for (int axis = 0; axis < 3; ++axis) {
    const double size = geometry.shape[axis], spacing = geometry.spacing[axis];
    eye_[axis] = in_voxels(geometry, view.camera.position, axis);
    voxels_per_step_[axis] = std::ranges::min(geometry.spacing) / spacing;
    face_width_[axis] = 4 * kPositionRounding * (std::abs(eye_[axis]) + size);
    drawn_.min[axis] = view.clip ? std::max(in_voxels(geometry, view.clip->min, axis), 0.0) : 0;
    drawn_.max[axis] = view.clip ? std::min(in_voxels(geometry, view.clip->max, axis), size) : size;
    reach[axis] = (std::abs(eye_[axis]) + size + std::abs(geometry.origin[axis]) / spacing) / voxels_per_step_[axis];
  }
  for (int axis = 0; axis < 3; ++axis)
    doubt_[axis] = std::min(4 * kPositionRounding * length(reach) * voxels_per_step_[axis], kOnPlane);
}

VoxelRay VoxelRays::through(double x, double y) const {
  const Vec3 aside = pitch_ * (x - centre_x_) * axes_.right + pitch_ * (centre_y_ - y) * axes_.up;
  const Vec3 direction = orthographic_ ? axes_.forward : 1 / std::sqrt(1 + dot(aside, aside)) * (axes_.forward + aside);
  VoxelRay ray{};
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const double scale = voxels_per_step_[axis];
    const double speed = std::abs(direction[axis]) < kFlat ? 0 : direction[axis] * scale;
    double start = steps_to_volume_ == 0 ? eye_[axis] : std::fma(steps_to_volume_, speed, eye_[axis]);
    if (orthographic_) start += aside[axis] * scale;
    if (orthographic_ && speed == 0) {
      for (const double face : {nearest_plane(start), drawn_.min[axis], drawn_.max[axis]})
        start = snapped(start, face, face_width_[axis]);
    }
    ray.start[axis] = start, ray.direction[axis] = speed, ray.slowness[axis] = 1 / speed;
  }
  // A camera beyond the range of numbers sees nothing.
  return std::isfinite(dot(ray.start, ray.direction)) ? ray : VoxelRay{{{-1, -1, -1}}, {}, {}};
}

}  // namespace dlvr
