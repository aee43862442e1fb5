// The ray caster and the reference share these rays, so here they are held to the picture's definition.
#include "common/volume/voxel_rays.h"

#include <gtest/gtest.h>

#include <numbers>

namespace dlvr {
namespace {

constexpr double kStep = 0.5;
const Geometry kGeometry{.shape = {40, 30, 20}, .block = 16, .origin = {{-7, 3, 100}}, .spacing = {{kStep, 2, 1.25}}};

Vec3 normalised(const Vec3& vector) { return 1 / length(vector) * vector; }

// Where a pixel's ray is after so many steps, in voxels.
Vec3 defined_place(const View& view, double px, double py, double steps) {
  const Camera& camera = view.camera;
  const Vec3 f = normalised(camera.target - camera.position), r = normalised(cross(f, camera.up)), u = cross(r, f);
  const double x = (2 * (px + 0.5) / view.width - 1) * view.width / view.height, y = 1 - 2 * (py + 0.5) / view.height;
  const Vec3 aside = x * r + y * u;
  const double t = steps * kStep, spread = std::tan(camera.opening * std::numbers::pi / 360);
  Vec3 place = camera.position + (camera.lens == Lens::orthographic ? camera.opening / 2 * aside + t * f
                                                                    : t * normalised(f + spread * aside));
  for (int axis = 0; axis < 3; ++axis) place[axis] = (place[axis] - kGeometry.origin[axis]) / kGeometry.spacing[axis];
  return place;
}

void expect_as_defined(const View& view, double px, double py, int& inside_count) {
  const VoxelRays rays(kGeometry, view);
  const VoxelRay ray = rays.through(px, py);
  const RaySpan span = rays.span_in(ray, rays.drawn());
  for (int steps = 1; steps < 300; ++steps) {
    const double time = steps - rays.steps_to_volume();
    const Vec3 place = defined_place(view, px, py, steps);
    ASSERT_LT(length(rays.sample_place(ray, time) - place), kOnPlane);
    bool is_inside = true;
    for (int axis = 0; axis < 3; ++axis) is_inside &= place[axis] >= 0 && place[axis] < kGeometry.shape[axis];
    ASSERT_EQ(time >= span.from && time < span.to, is_inside);
    inside_count += is_inside;
  }
}

TEST(VoxelRays, FollowThePicturesDefinition) {
  for (const Lens lens : {Lens::perspective, Lens::orthographic}) {
    for (const Vec3& position : {Vec3{{61.3, -20.1, 150.7}}, Vec3{{1.1, 20.3, 104.9}}}) {
      View view;
      view.width = 33, view.height = 21;
      view.camera = {position, {{3.3, 31.7, 112.1}}, {{0.1, 0.2, 1}}, lens, 40};
      int inside_count = 0;
      for (const double px : {0.0, 7.3, 16.0, 32.0}) {
        for (const double py : {0.0, 8.6, 20.0}) expect_as_defined(view, px, py, inside_count);
      }
      EXPECT_GT(inside_count, 20);
    }
  }
}

}  // namespace
}  // namespace dlvr
