// A view's rays in double precision. Where the picture jumps, a last bit decides the pixel, so the ray caster and the
// reference both take their rays, their times at faces and their samples' places from here, and get the same bits.
// Positions are in level-0 voxels from the volume's low corner, and times in level-0 steps.
#pragma once

#include "common/view/view.h"
#include "common/volume/geometry.h"

namespace dlvr {

// The picture's definition lets a sample that is this many voxels from a plane of voxel centres lie on it.
constexpr double kOnPlane = 1e-9;

// A ray whose direction has less than this along an axis is taken to have none.
constexpr double kFlat = 1e-13;

// A position is uncertain by this share of the numbers that went into it.
constexpr double kPositionRounding = 5e-16;

// A point that only rounding keeps from a voxel's face or centre lies on it.
double in_voxels(const Geometry& geometry, const Vec3& point, int axis);

// A surface's gradient is taken over this many voxels either way. From a hit on a voxel's face, a whole half would end
// on planes of centres, where either cell could count.
constexpr double kGradientReach = 0.5 - 1e-7;

// Samples that only rounding keeps apart have none, or its noise would turn a normal beside huge values.
inline double rise_between(double from, double to) {
  return std::abs(to - from) > 1e-14 * std::abs(from) ? to - from : 0;
}

struct VoxelRay {
  Vec3 start, direction;
  Vec3 slowness;  // 1 / direction

  // The direction must not be 0 along that axis.
  double time_at(int axis, double face) const { return (face - start[axis]) * slowness[axis]; }
};

class VoxelRays {
 public:
  // Both as NearZero leaves them.
  VoxelRays(const Geometry& geometry, const View& view);

  // Pixel coordinates may have fractions: (0, 0) is the centre of the top left pixel.
  VoxelRay through(double x, double y) const;

  // A ray through an edge must not seem to cut it, so a span that is as short as its rounding is empty.
  RaySpan span_in(const VoxelRay& ray, const Box& box) const {
    RaySpan inside{0, HUGE_VAL};
    for (int axis = 0; axis < 3; ++axis) {
      if (ray.direction[axis] == 0) {
        if (ray.start[axis] < box.min[axis] || ray.start[axis] >= box.max[axis]) return {};
        continue;
      }
      const double low = ray.time_at(axis, box.min[axis]), high = ray.time_at(axis, box.max[axis]);
      const bool rises = ray.direction[axis] > 0;
      inside = {std::max(inside.from, rises ? low : high), std::min(inside.to, rises ? high : low)};
    }
    return inside.to - inside.from > 16 * kPositionRounding * inside.from ? inside : RaySpan{};
  }

  // A sample that only rounding keeps from a voxel's face or centre lies on it, however large the next voxel is.
  Vec3 sample_place(const VoxelRay& ray, double time) const {
    constexpr double kDropsQuarters = 0x1.8p51;
    Vec3 place = ray.start + time * ray.direction;
    for (int axis = 0; axis < 3; ++axis) {
      const double plane = place[axis] + kDropsQuarters - kDropsQuarters;
      if (std::abs(place[axis] - plane) <= doubt_[axis]) place[axis] = plane;
    }
    return place;
  }

  const Vec3& eye() const { return eye_; }
  // The volume inside the clip box.
  const Box& drawn() const { return drawn_; }
  // Times count from so many steps after the rays' true starts.
  double steps_to_volume() const { return steps_to_volume_; }
  // How far rounding can move a sample.
  double doubt(int axis) const { return doubt_[axis]; }
  // A parallel ray that runs this near to a face lies in it.
  double face_width(int axis) const { return face_width_[axis]; }

 private:
  bool orthographic_;
  CameraAxes axes_;
  double centre_x_, centre_y_, pitch_, steps_to_volume_;
  Vec3 eye_{}, voxels_per_step_{}, face_width_{}, doubt_{};
  Box drawn_{};
};

}  // namespace dlvr
