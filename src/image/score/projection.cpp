#include "image/score/projection.h"

#include <boost/container/static_vector.hpp>

#include <algorithm>
#include <ranges>

namespace dlvr {
namespace {

constexpr double kPixelSlack = 0.02;  // The picture may be that of rays up to a hundredth of a pixel off.
constexpr double kRelativeSlack = 1e-14;
constexpr double kLeastSlack = 1e-9;
// A box whose outline's rectangle has so few pixels is held against each of their rays.
constexpr int kMostPixelsTried = 2;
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
    : block_edge_(geometry.block),
      axes_(view.camera),
      perspective_(view.camera.lens == Lens::perspective),
      half_width_((view.width - 1) / 2.0 + kPixelSlack),
      half_height_((view.height - 1) / 2.0 + kPixelSlack),
      last_column_(view.width - 1),
      last_row_(view.height - 1),
      zoom_(view.height / 2.0 / axes_.half_height * (perspective_ ? 1 : block_length(geometry))) {
  const auto side = [&](const Vec3& outward, double pixels) {
    return perspective_ ? Bound{pixels / zoom_ * axes_.forward - outward} : Bound{-1 * outward, {}, pixels / zoom_};
  };
  bounds_ = {side(axes_.right, half_width_), side(-1 * axes_.right, half_width_), side(axes_.up, half_height_),
             side(-1 * axes_.up, half_height_), Bound{axes_.forward}};
  for (Bound& bound : bounds_) bound.sizes = absolute(bound.normal);
  for (int axis = 0; axis < 3; ++axis) place_grid(geometry, view, axis);
  if (view.cut.empty()) return;
  const double length = block_length(geometry);
  cutter_.emplace(view.cut, view.camera.position, Vec3{{length, length, length}}, length);
}

void Projection::place_grid(const Geometry& geometry, const View& view, int axis) {
  const auto plane = [&](int32_t voxel) { return geometry.origin[axis] + geometry.spacing[axis] * voxel; };
  const auto voxels = std::views::iota(0, geometry.shape[axis]);
  const auto count = [&](const auto& holds) -> int32_t {
    return std::ranges::partition_point(voxels, holds) - voxels.begin();
  };
  const double low = view.clip ? view.clip->min[axis] : -HUGE_VAL, high = view.clip ? view.clip->max[axis] : HUGE_VAL;
  const int32_t first = count([&](int32_t voxel) { return plane(voxel + 1) <= low; });
  const int32_t end = low < high ? count([&](int32_t voxel) { return plane(voxel) < high; }) : 0;
  if (first < end) {
    voxels_.low[axis] = first, voxels_.high[axis] = end;
    blocks_.low[axis] = first / block_edge_, blocks_.high[axis] = (end - 1) / block_edge_ + 1;
  }
  const double camera = view.camera.position[axis], length = block_length(geometry);
  const double near = plane(0), far = plane(geometry.shape[axis]);
  drawn_.min[axis] = (std::max(near, low) - camera) / length;
  drawn_.max[axis] = (std::min(far, high) - camera) / length;
  corner_[axis] = (near - camera) / length;
  voxel_size_[axis] = geometry.spacing[axis] / length;
  slack_[axis] = kLeastSlack + kRelativeSlack * std::max({std::abs(near), std::abs(far), std::abs(camera)}) / length;
}

bool Projection::is_on_edge(const TreeBox& box) const {
  const int32_t edge = edge_of(box);
  int faces = 0;
  for (int axis = 0; axis < 3; ++axis)
    faces += box.at[axis] * edge <= voxels_.low[axis] || (box.at[axis] + 1) * edge >= voxels_.high[axis];
  return faces >= 2;
}

Ray Projection::ray(double column, double row) const {
  const Vec3 offset = (column - last_column_ / 2) / zoom_ * axes_.right - (row - last_row_ / 2) / zoom_ * axes_.up;
  return perspective_ ? Ray{{}, unit(axes_.forward + offset)} : Ray{offset, axes_.forward};
}

Ray Projection::in_grid(const Ray& ray) const {
  Ray scaled;
  for (int axis = 0; axis < 3; ++axis) {
    scaled.start[axis] = (ray.start[axis] - corner_[axis]) / (block_edge_ * voxel_size_[axis]);
    scaled.direction[axis] = ray.direction[axis] / (block_edge_ * voxel_size_[axis]);
  }
  return scaled;
}

bool Projection::is_outside(const Vec3& centre, const Vec3& half) const {
#pragma GCC unroll 5
  for (const auto& [normal, sizes, offset] : bounds_) {
    if (dot(normal, centre) + dot(sizes, half) + offset < 0) return true;
  }
  return false;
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

// Nearly all blocks take this way, so both coordinates go through it at once.
ScreenRect Projection::rect_in_front(const Vec3& centre, const Vec3& half) const {
  using Pair = double __attribute__((vector_size(2 * sizeof(double))));
  const Vec3 low = centre - half;
  std::array<Pair, 8> places{Pair{dot(axes_.right, low), -dot(axes_.up, low)}};
  std::array<double, 8> depths{perspective_ ? dot(axes_.forward, low) : 1};
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const Pair aside = 2 * half[axis] * Pair{axes_.right[axis], -axes_.up[axis]};
    const double deeper = perspective_ ? 2 * half[axis] * axes_.forward[axis] : 0;
#pragma GCC unroll 4
    for (int n = 0; n < 1 << axis; ++n)
      places[n + (1 << axis)] = places[n] + aside, depths[n + (1 << axis)] = depths[n] + deeper;
  }
  Pair least = places[0] / depths[0], most = least;
#pragma GCC unroll 7
  for (int n = 1; n < 8; ++n) {
    const Pair place = places[n] / depths[n];
    least = place < least ? place : least, most = place > most ? place : most;
  }
  const Pair middle{last_column_ / 2, last_row_ / 2};
  least = zoom_ * least + middle, most = zoom_ * most + middle;
  return {least[0], most[0], least[1], most[1]};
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

// The box lies in front of the camera.
bool Projection::meets_a_ray(const Vec3& centre, const Vec3& half, const PixelRect& rect) const {
  const double farthest = perspective_ ? length(centre) + length(half) : 1, aside = kPixelSlack * farthest / zoom_;
  const Vec3 wider = half + Vec3{{aside, aside, aside}};
  for (int row = rect.top; row <= rect.bottom; ++row) {
    for (int column = rect.left; column <= rect.right; ++column) {
      // A line meets a box unless a plane through the line and along an axis passes beside the box.
      const auto [start, way] = ray(column, row);
      const Vec3 moment = absolute(cross(centre - start, way)), size = absolute(way);
      const auto passes_beside = [&](int a, int b, int c) {
        return moment[a] > wider[b] * size[c] + wider[c] * size[b];
      };
      if (!passes_beside(0, 1, 2) && !passes_beside(1, 2, 0) && !passes_beside(2, 0, 1)) return true;
    }
  }
  return false;
}

std::optional<Footprint> Projection::footprint(const TreeBox& box) const {
  const int32_t edge = edge_of(box);
  Vec3 centre, half;
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    const int32_t first = box.at[axis] * edge;
    if (first >= voxels_.high[axis] || first + edge <= voxels_.low[axis]) return std::nullopt;
    const double low = face(axis, first), high = face(axis, first + edge);
    centre[axis] = (low + high) / 2;
    half[axis] = (high - low) / 2 + slack_[axis];
  }
  if (is_outside(centre, half)) return std::nullopt;

  const bool in_front = dot(centre, axes_.forward) > dot(half, absolute(axes_.forward)) + kLeastSlack;
  const ScreenRect whole = in_front ? rect_in_front(centre, half) : ScreenRect();
  const bool small = in_front && whole.area() < kLargeShareOfPicture * (last_column_ + 1) * (last_row_ + 1);
  const ScreenRect rect = small ? whole : rect_of_part_in_view(corners_of(centre, half));
  Footprint footprint{{first_pixel_from(rect.left, last_column_), last_pixel_up_to(rect.right, last_column_),
                       first_pixel_from(rect.top, last_row_), last_pixel_up_to(rect.bottom, last_row_)}};
  if (footprint.rect.left > footprint.rect.right || footprint.rect.top > footprint.rect.bottom) return std::nullopt;
  const int pixels =
      (footprint.rect.right - footprint.rect.left + 1) * (footprint.rect.bottom - footprint.rect.top + 1);
  if (in_front && pixels <= kMostPixelsTried && !meets_a_ray(centre, half, footprint.rect)) return std::nullopt;
  footprint.pixel_size = (perspective_ ? std::max(dot(centre, axes_.forward), 0.5) : 1) / zoom_;
  if (in_front) {
    const ScreenRect shown{std::max(rect.left, -0.5), std::min(rect.right, last_column_ + 0.5),
                           std::max(rect.top, -0.5), std::min(rect.bottom, last_row_ + 0.5)};
    estimate_rays(centre, half, shown.area() / whole.area(), footprint);
  }
  return footprint;
}

}  // namespace dlvr
