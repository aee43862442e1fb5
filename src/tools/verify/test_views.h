// For tests: white fog, whose picture has a closed form.
#pragma once

#include <algorithm>

#include "common/view/view.h"
#include "common/volume/geometry.h"

namespace dlvr {

constexpr Geometry kFog{{32, 32, 32}, 16};

inline float one(const Index3& /*voxel*/) { return 1; }
inline float centred_cube(const Index3& voxel) {
  return static_cast<float>(std::ranges::all_of(voxel, [](int index) { return index >= 10 && index < 22; }));
}
inline Transfer white(double unit_length) { return {Scale::linear, unit_length, {{0, {1, 1, 1}, 1}}}; }

// Orthographic, 65 x 65, so that the middle row and column lie in block faces.
inline View face_on(const Geometry& geometry, int axis, double side, const Transfer& transfer) {
  const Box bounds = geometry.bounds_of(geometry.grid());
  const Vec3 size = bounds.max - bounds.min, centre = bounds.min + 0.5 * size;
  Vec3 position = centre, up{};
  position[axis] += side * length(size);
  up[(axis + 1) % 3] = 1;
  return {65, 65, {position, centre, up, Lens::orthographic, 1.5 * std::ranges::max(size)}, transfer};
}

}  // namespace dlvr
