#include "image/score/projection.h"

#include <boost/container/static_vector.hpp>

#include <algorithm>

namespace dlvr {
namespace {

constexpr double kPixelSlack = 0.02;  // The picture may be that of rays up to a hundredth of a pixel off.
constexpr double kRelativeSlack = 1e-14;
constexpr double kLeastSlack = 1e-9;
constexpr double kLargeShareOfPicture = 1.0 / 16;

Vec3 absolute(const Vec3& v) { return {{std::abs(v[0]), std::abs(v[1]), std::abs(v[2])}}; }

// Of the pixels 0 to `last`: -1 if there is none, and `last` for a NaN.
int16_t last_pixel_up_to(double place, double last) {
  return static_cast<int16_t>(static_cast<int>(std::max(-1.0, std::min(last, place + kPixelSlack)) + 1) - 1);
}

int16_t first_pixel_from(double place, double last) {
  return static_cast<int16_t>(static_cast<int>(last) - last_pixel_up_to(last - place, last));
}

}  // namespace

double block_length(const Geometry& geometry) {
  return geometry.block * std::cbrt(geometry.spacing[0]) * std::cbrt(geometry.spacing[1]) *
         std::cbrt(geometry.spacing[2]);
}

Projection::Projection(const Geometry& geometry, const View& view)
    : axes_(view.camera),
      perspective_(view.camera.lens == Lens::perspective),
      half_width_((view.width - 1) / 2.0 + kPixelSlack),
      half_height_((view.height - 1) / 2.0 + kPixelSlack),
      last_column_(view.width - 1),
      last_row_(view.height - 1),
      zoom_(view.height / 2.0 / axes_.half_height * (perspective_ ? 1 : block_length(geometry))) {
  const auto side = [&](const Vec3& outward, double pixels) {
    return perspective_ ? std::pair(pixels / zoom_ * axes_.forward - outward, 0.0)
                        : std::pair(-1 * outward, pixels / zoom_);
  };
  bounds_ = {side(axes_.right, half_width_), side(-1 * axes_.right, half_width_), side(axes_.up, half_height_),
             side(-1 * axes_.up, half_height_), std::pair(axes_.forward, 0.0)};
  for (int axis = 0; axis < 3; ++axis) place_faces(geometry, view, axis);
  if (view.cut.empty()) return;
  const double length = block_length(geometry);
  cutter_.emplace(view.cut, view.camera.position, Vec3{{length, length, length}}, length);
}

void Projection::place_faces(const Geometry& geometry, const View& view, int axis) {
  const auto face = [&](int index) {
    return geometry.origin[axis] + geometry.spacing[axis] * std::min(index * geometry.block, geometry.shape[axis]);
  };
  const double low = view.clip ? view.clip->min[axis] : -HUGE_VAL, high = view.clip ? view.clip->max[axis] : HUGE_VAL;
  const int count = geometry.grid().high[axis];
  int first = 0, end = count;
  while (first < end && (face(first + 1) <= low || high <= low)) ++first;
  while (first < end && face(end - 1) >= high) --end;
  blocks_.low[axis] = first;
  blocks_.high[axis] = end;

  const double camera = view.camera.position[axis], length = block_length(geometry);
  for (int index = first; index <= end; ++index) {
    faces_[axis].push_back((std::min(std::max(face(index), low), high) - camera) / length);
  }
  corner_[axis] = (face(0) - camera) / length;
  block_size_[axis] = geometry.spacing[axis] * geometry.block / length;
  const double reach = std::max({std::abs(face(0)), std::abs(face(count)), std::abs(camera)}) / length;
  slack_[axis] = kLeastSlack + kRelativeSlack * reach;
}

Ray Projection::ray(double column, double row) const {
  const Vec3 offset = (column - last_column_ / 2) / zoom_ * axes_.right - (row - last_row_ / 2) / zoom_ * axes_.up;
  return perspective_ ? Ray{{}, unit(axes_.forward + offset)} : Ray{offset, axes_.forward};
}

Ray Projection::in_grid(const Ray& ray) const {
  Ray scaled;
  for (int axis = 0; axis < 3; ++axis) {
    scaled.start[axis] = (ray.start[axis] - corner_[axis]) / block_size_[axis];
    scaled.direction[axis] = ray.direction[axis] / block_size_[axis];
  }
  return scaled;
}

bool Projection::is_outside(const Vec3& centre, const Vec3& half) const {
  return std::ranges::any_of(bounds_, [&](const auto& bound) {
    return dot(bound.first, centre) + dot(absolute(bound.first), half) + bound.second < 0;
  });
}

Projection::Corners Projection::corners_of(const Vec3& centre, const Vec3& half) const {
  const Vec3 low = centre - half;
  const double depth = dot(axes_.forward, low);
  Corners corners;
  corners[0] = {zoom_ * dot(axes_.right, low), -zoom_ * dot(axes_.up, low), depth, perspective_ ? depth : 1};
  for (int axis = 0; axis < 3; ++axis) {
    const double size = 2 * half[axis], deeper = size * axes_.forward[axis];
    for (int n = 0; n < 1 << axis; ++n) {
      const Point& from = corners[n];
      corners[n + (1 << axis)] = {from.x + zoom_ * size * axes_.right[axis], from.y - zoom_ * size * axes_.up[axis],
                                  from.z + deeper, perspective_ ? from.z + deeper : 1};
    }
  }
  return corners;
}

ScreenRect Projection::rect_of(const Point& point) const {
  const double scale = 1 / point.w, column = point.x * scale + last_column_ / 2, row = point.y * scale + last_row_ / 2;
  return {column, column, row, row};
}

// Every ray that meets a box leaves it by a face, so the parts of the faces in view cover the box's pixels.
ScreenRect Projection::rect_of_part_in_view(const Corners& corners) const {
  using Polygon = boost::container::static_vector<Point, 128>;  // No cut can more than double the corners.
  const auto cut = [](const Polygon& polygon, const Point& plane) {
    const auto side = [&](const Point& p) { return plane.x * p.x + plane.y * p.y + plane.z * p.z + plane.w * p.w; };
    Polygon kept;
    for (size_t n = 0; n < polygon.size(); ++n) {
      const Point &a = polygon[n], &b = polygon[(n + 1) % polygon.size()];
      if (side(a) >= 0) kept.push_back(a);
      if ((side(a) >= 0) == (side(b) >= 0)) continue;
      const double t = side(a) / (side(a) - side(b));
      kept.push_back({std::lerp(a.x, b.x, t), std::lerp(a.y, b.y, t), std::lerp(a.z, b.z, t), std::lerp(a.w, b.w, t)});
    }
    return kept;
  };
  constexpr int kFaces[6][4] = {{0, 1, 3, 2}, {4, 5, 7, 6}, {0, 1, 5, 4}, {2, 3, 7, 6}, {0, 2, 6, 4}, {1, 3, 7, 5}};
  const Point planes[] = {
      {0, 0, 1, 0}, {1, 0, 0, half_width_}, {-1, 0, 0, half_width_}, {0, 1, 0, half_height_}, {0, -1, 0, half_height_}};
  ScreenRect rect;
  for (const auto& [a, b, c, d] : kFaces) {
    Polygon polygon{corners[a], corners[b], corners[c], corners[d]};
    for (const Point& plane : planes) polygon = cut(polygon, plane);
    for (const Point& point : polygon)
      rect.include(point.w > 0 ? rect_of(point) : ScreenRect{0, last_column_, 0, last_row_});
  }
  return rect;
}

void Projection::estimate_rays(const Vec3& centre, const Vec3& half, double share_in_view, Footprint& footprint) const {
  // The rays that cross a unit of area at the centre, as a vector along them.
  const double depth = dot(centre, axes_.forward);
  const Vec3 flux =
      share_in_view * zoom_ * zoom_ * (perspective_ ? 1 / (depth * depth * depth) * centre : axes_.forward);
  footprint.rays = 4 * dot(absolute(flux), {{half[1] * half[2], half[0] * half[2], half[0] * half[1]}});
  footprint.path = 8 * half[0] * half[1] * half[2] * std::sqrt(dot(flux, flux));
}

std::optional<Footprint> Projection::footprint(const Index3& block) const {
  Vec3 centre, half;
  for (int axis = 0; axis < 3; ++axis) {
    const double* face = &faces_[axis][block[axis] - blocks_.low[axis]];
    centre[axis] = (face[0] + face[1]) / 2;
    half[axis] = (face[1] - face[0]) / 2 + slack_[axis];
  }
  if (is_outside(centre, half)) return std::nullopt;

  const Corners corners = corners_of(centre, half);
  const bool in_front = dot(centre, axes_.forward) > dot(half, absolute(axes_.forward)) + kLeastSlack;
  ScreenRect whole;
  if (in_front) {
    for (const Point& corner : corners) whole.include(rect_of(corner));
  }
  const bool small = in_front && whole.area() < kLargeShareOfPicture * (last_column_ + 1) * (last_row_ + 1);
  const ScreenRect rect = small ? whole : rect_of_part_in_view(corners);
  Footprint footprint{{first_pixel_from(rect.left, last_column_), last_pixel_up_to(rect.right, last_column_),
                       first_pixel_from(rect.top, last_row_), last_pixel_up_to(rect.bottom, last_row_)}};
  if (footprint.rect.left > footprint.rect.right || footprint.rect.top > footprint.rect.bottom) return std::nullopt;
  footprint.pixel_size = (perspective_ ? std::max(dot(centre, axes_.forward), 0.5) : 1) / zoom_;
  if (in_front) {
    const ScreenRect shown{std::max(rect.left, -0.5), std::min(rect.right, last_column_ + 0.5),
                           std::max(rect.top, -0.5), std::min(rect.bottom, last_row_ + 0.5)};
    estimate_rays(centre, half, shown.area() / whole.area(), footprint);
  }
  return footprint;
}

}  // namespace dlvr
