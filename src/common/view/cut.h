// What a figure leaves out of the volume.
#pragma once

#include <optional>
#include <vector>

#include "common/view/vec.h"

namespace dlvr {

constexpr int kMaxCutPlanes = 16;

// What lies on the side that the normal points to is beyond it.
struct CutPlane {
  Vec3 point, normal;
  bool operator==(const CutPlane&) const = default;
};

// A box's faces, with their normals outwards.
std::array<CutPlane, 6> faces_of(const Box& box);

// Removes all that lies beyond any of the planes, or inside the box.
struct Cut {
  std::vector<CutPlane> planes;
  std::optional<Box> box;

  bool empty() const { return planes.empty() && !box; }
  // Whether one plane, or the box, leaves no more of `part` than rounding would.
  bool removes(const Box& part) const;
  // Whether it removes any of `part`, or borders on it.
  bool touches(const Box& part) const;
  // The same cut within `part`, with only the planes and faces that matter there. The box's others lie at infinity.
  Cut touching(const Box& part) const;
  bool operator==(const Cut&) const = default;
};

// The part of a ray between two times.
struct RaySpan {
  double from = 0, to = 0;
  const Vec3* entered_by = nullptr;  // The unit normal of the plane at `from`, if that is where it starts.

  bool empty() const { return !(from < to); }
};

// Applies a cut to rays that are given in another frame, where a position p stands for `origin + p * scale`. Their
// times count `time_unit`s of the dataset's length.
class RayCutter {
 public:
  // A shorter span is the work of rounding.
  static constexpr double kSliver = 1e-6;

  RayCutter(const Cut& cut, const Vec3& origin, const Vec3& scale, double time_unit);

  // What is left of `whole`, front to back. The second is empty unless the box splits the ray.
  std::array<RaySpan, 2> keep(const Vec3& start, const Vec3& direction, RaySpan whole) const;

 private:
  // The positions p with dot(slope, p) <= offset. Both sides are distances, in units of time.
  struct Side {
    Vec3 slope;
    double offset;
    Vec3 normal;
  };

  std::vector<Side> planes_, box_;
  bool has_box_;
};

}  // namespace dlvr
