// Where blocks fall in the picture.
#pragma once

#include <algorithm>
#include <limits>
#include <optional>

#include "common/view/view.h"
#include "common/volume/tree_box.h"

namespace dlvr {

// The length that the score measures in: a block's edge, in the dataset's units.
double block_length(const Geometry& geometry);

// In pixels, where a pixel's centre is a whole number. It starts empty.
template <class Number>
struct Rect {
  Number left = std::numeric_limits<Number>::max(), right = std::numeric_limits<Number>::lowest();
  Number top = left, bottom = right;

  void include(const Rect& other) {
    left = std::min(left, other.left);
    right = std::max(right, other.right);
    top = std::min(top, other.top);
    bottom = std::max(bottom, other.bottom);
  }

  double area() const { return (right - left) * (bottom - top); }
};

using ScreenRect = Rect<double>;
using PixelRect = Rect<int16_t>;  // Within the picture.

struct Footprint {
  PixelRect rect;  // Holds every pixel whose ray meets the block.
  // How many rays meet it, and their summed length in it. Good for blocks that look small, and 0 for those that reach
  // the camera's plane.
  float rays = 0, path = 0;
  float pixel_size = 0;  // The distance between neighbouring rays there.
};

struct Ray {
  Vec3 start, direction;
};

// A view of one tier's blocks. Positions are counted from the camera, in block_length().
class Projection {
 public:
  Projection(const Geometry& geometry, const View& view);

  // The blocks that the clip box leaves something of. It may be empty.
  const IndexBox& blocks() const { return blocks_; }

  // The plane below a voxel, moved in to the volume and the clip box.
  double face(int axis, int32_t voxel) const {
    return std::min(std::max(corner_[axis] + voxel * voxel_size_[axis], drawn_.min[axis]), drawn_.max[axis]);
  }

  // For a block of the tier, or a part. Nothing only if no pixel's ray can meet it.
  std::optional<Footprint> footprint(const TreeBox& box) const;

  // Whether it touches an edge of the volume or of the clip box.
  bool is_on_edge(const TreeBox& box) const;

  Ray ray(double column, double row) const;

  // For those rays. Nothing if the view has no cut.
  const std::optional<RayCutter>& cutter() const { return cutter_; }

  // The same ray, in blocks from the grid's corner.
  Ray in_grid(const Ray& ray) const;

 private:
  // A point that falls x/w pixels right of the picture's centre and y/w below it, at depth z.
  struct Point {
    double x, y, z, w;
  };
  using Corners = std::array<Point, 8>;
  // Rays stay where dot(normal, position) + offset >= 0.
  struct Bound {
    Vec3 normal, sizes{};  // The second is the first without its signs.
    double offset = 0;
  };

  int32_t edge_of(const TreeBox& box) const { return block_edge_ >> (box.depth - box.tier); }
  void place_grid(const Geometry& geometry, const View& view, int axis);
  bool meets_a_ray(const Vec3& centre, const Vec3& half, const PixelRect& rect) const;
  bool is_outside(const Vec3& centre, const Vec3& half) const;
  Corners corners_of(const Vec3& centre, const Vec3& half) const;
  ScreenRect rect_of(const Point& point) const;
  ScreenRect rect_in_front(const Vec3& centre, const Vec3& half) const;
  ScreenRect rect_of_part_in_view(const Corners& corners) const;
  void estimate_rays(const Vec3& centre, const Vec3& half, double share_in_view, Footprint& footprint) const;

  int block_edge_;
  CameraAxes axes_;
  bool perspective_;
  double half_width_, half_height_;  // In pixels, to just past the outermost pixels' centres.
  double last_column_, last_row_;
  double zoom_;  // Pixels for each unit of length, at depth 1 under perspective.
  std::array<Bound, 5> bounds_;
  std::optional<RayCutter> cutter_;
  IndexBox blocks_;
  IndexBox voxels_;  // Those that the clip box leaves something of.
  Box drawn_;        // The volume inside the clip box.
  Vec3 corner_, voxel_size_;
  Vec3 slack_;  // More than rounding can move a face.
};

}  // namespace dlvr
