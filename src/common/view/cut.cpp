#include "common/view/cut.h"

#include <algorithm>

namespace dlvr {
namespace {

// Of a box's size. Faces that are nearer to each other were meant to coincide.
constexpr double kSlack = 1e-10;

// A ray that nears a plane more slowly runs along it, and a point that is this near lies in it.
constexpr double kParallel = 1e-13, kInPlane = 1e-9;

// How far a box's middle lies beyond a plane, and how far the box reaches from there towards it.
std::pair<double, double> place_of(const Box& part, const CutPlane& plane) {
  const Vec3 half = 0.5 * (part.max - part.min), normal = unit(plane.normal);
  double reach = 0;
  for (int axis = 0; axis < 3; ++axis) reach += std::abs(normal[axis]) * half[axis];
  return {dot(normal, part.min - plane.point + half), reach};
}

bool meets(const Box& part, const CutPlane& plane) {
  const auto [middle, reach] = place_of(part, plane);
  return middle >= -(1 + kSlack) * reach;
}

bool meets(const Box& part, const Box& box) {
  return std::ranges::all_of(std::array{0, 1, 2}, [&](int axis) {
    const double slack = kSlack * (part.max[axis] - part.min[axis]);
    return box.min[axis] <= part.max[axis] + slack && part.min[axis] - slack <= box.max[axis];
  });
}

}  // namespace

std::array<CutPlane, 6> faces_of(const Box& box) {
  std::array<CutPlane, 6> faces{};
  for (int n = 0; n < 6; ++n) {
    faces[n].point[n / 2] = (n % 2 ? box.max : box.min)[n / 2];
    faces[n].normal[n / 2] = n % 2 ? 1 : -1;
  }
  return faces;
}

bool Cut::removes(const Box& part) const {
  const auto is_beyond = [&](const CutPlane& plane) {
    const auto [middle, reach] = place_of(part, plane);
    return middle >= (1 - kSlack) * reach;
  };
  const auto is_inside = [&](int axis) {
    const double slack = kSlack * (part.max[axis] - part.min[axis]);
    return box && box->min[axis] <= part.min[axis] + slack && part.max[axis] - slack <= box->max[axis];
  };
  return std::ranges::any_of(planes, is_beyond) || (is_inside(0) && is_inside(1) && is_inside(2));
}

bool Cut::touches(const Box& part) const {
  return std::ranges::any_of(planes, [&](const CutPlane& plane) { return meets(part, plane); }) ||
         (box && meets(part, *box));
}

Cut Cut::touching(const Box& part) const {
  Cut near{{}, box && meets(part, *box) ? box : std::nullopt};
  std::ranges::copy_if(planes, std::back_inserter(near.planes),
                       [&](const CutPlane& plane) { return meets(part, plane); });
  for (int axis = 0; near.box && axis < 3; ++axis) {
    const double slack = kSlack * (part.max[axis] - part.min[axis]);
    if (near.box->min[axis] <= part.min[axis] + slack) near.box->min[axis] = -HUGE_VAL;
    if (near.box->max[axis] >= part.max[axis] - slack) near.box->max[axis] = HUGE_VAL;
  }
  return near;
}

RayCutter::RayCutter(const Cut& cut, const Vec3& origin, const Vec3& scale, double time_unit) : has_box_(cut.box) {
  const auto side_of = [&](const CutPlane& plane) {
    Side side{.normal = unit(plane.normal)};
    for (int axis = 0; axis < 3; ++axis) side.slope[axis] = side.normal[axis] * scale[axis] / time_unit;
    side.offset = dot(side.normal, plane.point - origin) / time_unit;
    return side;
  };
  std::ranges::transform(cut.planes, std::back_inserter(planes_), side_of);
  if (cut.box) std::ranges::transform(faces_of(*cut.box), std::back_inserter(box_), side_of);
  std::erase_if(box_, [](const Side& side) { return side.offset == HUGE_VAL; });
}

std::array<RaySpan, 2> RayCutter::keep(const Vec3& start, const Vec3& direction, RaySpan whole) const {
  const double first = whole.from;
  const Vec3* left_by = nullptr;
  const auto within = [&](const std::vector<Side>& sides, RaySpan span) {
    for (const Side& side : sides) {
      const double speed = dot(side.slope, direction), gap = side.offset - dot(side.slope, start), time = gap / speed;
      const Vec3* const face = std::abs(gap - speed * first) > kInPlane ? &side.normal : nullptr;
      if (std::abs(speed) < kParallel) {
        const bool is_high_face = &sides == &box_ && std::ranges::max(side.normal) > 0;
        if (gap < (is_high_face ? kInPlane : -kInPlane)) return RaySpan{};
      } else if (speed < 0 && time > span.from) {
        span.from = time, span.entered_by = face;
      } else if (speed > 0 && time < span.to) {
        span.to = time, left_by = face;
      }
    }
    return span;
  };
  const auto unless_sliver = [](const RaySpan& span) { return span.to - span.from > kSliver ? span : RaySpan{}; };
  whole = unless_sliver(within(planes_, whole));
  const RaySpan gap = has_box_ ? unless_sliver(within(box_, whole)) : RaySpan{};
  if (gap.empty()) return {whole, RaySpan{}};
  const RaySpan before = unless_sliver({whole.from, gap.from, whole.entered_by});
  const RaySpan after = unless_sliver({gap.to, whole.to, left_by});
  return before.empty() ? std::array{after, RaySpan{}} : std::array{before, after};
}

}  // namespace dlvr
