// All that those who rank blocks and read tiles need to know of cuts and surfaces.
#pragma once

#include "common/view/view.h"
#include "common/volume/geometry.h"

namespace dlvr {

// The volume inside the clip box. Sizes may be negative.
Box drawn_box(const Geometry& geometry, const View& view);

// Immutable.
class PictureKind {
 public:
  PictureKind(const Geometry& geometry, const View& view);

  // Whether `shows` is always true.
  bool shows_all() const { return cut_.empty() && !surfaces_; }

  // Whether a part of the volume can add to the picture, given that the view's transfer function tints some of its
  // values, which lie from `low` to `high`.
  bool shows(const Box& part, double low, double high) const {
    return shows_all() || figure_shows(overlap(part, drawn_), low, high);
  }

  // How many voxels aside from a ray its samples may lie.
  double sample_spread() const { return surfaces_ ? 0.5 : 0; }

 private:
  bool figure_shows(const Box& inside, double low, double high) const;

  Box drawn_;
  Vec3 spacing_;
  Cut cut_, outline_;  // The second has the faces of `drawn_` too.
  std::optional<Surfaces> surfaces_;
};

// The view's cut, with the faces of drawn_box() as further planes.
Cut outline_of(const Geometry& geometry, const View& view);

// A face that lies a sliver in front of a box is drawn with that box. So all faces within this bear on it.
Box with_slivers(const Box& box, const Vec3& spacing);

}  // namespace dlvr
