#pragma once

#include <algorithm>
#include <array>
#include <cmath>

namespace dlvr {

struct Vec3 : std::array<double, 3> {};

constexpr Vec3 operator+(const Vec3& a, const Vec3& b) { return {{a[0] + b[0], a[1] + b[1], a[2] + b[2]}}; }
constexpr Vec3 operator-(const Vec3& a, const Vec3& b) { return {{a[0] - b[0], a[1] - b[1], a[2] - b[2]}}; }
constexpr Vec3 operator*(double s, const Vec3& a) { return {{s * a[0], s * a[1], s * a[2]}}; }
constexpr double dot(const Vec3& a, const Vec3& b) { return a[0] * b[0] + a[1] * b[1] + a[2] * b[2]; }

constexpr Vec3 cross(const Vec3& a, const Vec3& b) {
  return {{a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]}};
}

inline double length(const Vec3& a) { return std::hypot(a[0], a[1], a[2]); }

inline Vec3 unit(const Vec3& a) {
  const double size = length(a);
  return {{a[0] / size, a[1] / size, a[2] / size}};
}

// In the dataset's own units. It owns its low faces, not its high ones.
struct Box {
  Vec3 min, max;
  bool operator==(const Box&) const = default;
};

// Its sizes may be negative.
inline Box overlap(Box box, const Box& other) {
  for (int axis = 0; axis < 3; ++axis) {
    box.min[axis] = std::max(box.min[axis], other.min[axis]);
    box.max[axis] = std::min(box.max[axis], other.max[axis]);
  }
  return box;
}

}  // namespace dlvr
