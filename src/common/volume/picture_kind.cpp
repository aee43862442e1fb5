#include "common/volume/picture_kind.h"

namespace dlvr {

Box drawn_box(const Geometry& geometry, const View& view) {
  const Box volume = geometry.bounds_of(geometry.grid());
  return overlap(volume, view.clip.value_or(volume));
}

Cut outline_of(const Geometry& geometry, const View& view) {
  Cut outline = view.cut;
  const Box drawn = drawn_box(geometry, view);
  std::ranges::copy(faces_of(drawn), std::back_inserter(outline.planes));
  // A box does not own its high faces, but must leave no skin on those of the volume.
  for (int axis = 0; outline.box && axis < 3; ++axis) {
    if (outline.box->max[axis] >= drawn.max[axis]) outline.box->max[axis] = HUGE_VAL;
  }
  return outline;
}

Box with_slivers(const Box& box, const Vec3& spacing) {
  const Vec3 margin = 2 * RayCutter::kSliver * spacing;
  return {box.min - margin, box.max + margin};
}

PictureKind::PictureKind(const Geometry& geometry, const View& view)
    : drawn_(drawn_box(geometry, view)),
      spacing_(geometry.spacing),
      cut_(view.cut),
      outline_(view.surfaces ? outline_of(geometry, view) : Cut()),
      surfaces_(view.surfaces) {}

bool PictureKind::figure_shows(const Box& inside, double low, double high) const {
  return !cut_.removes(inside) &&
         (!surfaces_ || surfaces_->cross(low, high) || outline_.touches(with_slivers(inside, spacing_)));
}

}  // namespace dlvr
