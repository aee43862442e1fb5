// Volumes and cameras that lie so far out that a double's last bit is a visible part of a voxel.
#pragma once

#include "common/view/view.h"
#include "common/volume/geometry.h"

namespace dlvr {

// Whether the camera is near enough for doubles to aim its rays at the volume.
bool can_aim(const Geometry& geometry, const View& view);

// The same picture, with a distant origin moved to zero, so that the faces of blocks lie exactly between voxels.
// The view that it is given must outlive it.
class NearZero {
 public:
  NearZero(const Geometry& geometry, const View& view);

  const Geometry& geometry() const { return geometry_; }
  const View& view() const { return moved_ ? *moved_ : given_; }

 private:
  Geometry geometry_;
  const View& given_;
  std::optional<View> moved_;
};

// So many steps of level 0 lie well before the volume on every ray, and are whole steps at every level. Times that
// count from there keep their digits. It is 0 unless the camera is far away.
double steps_before_volume(const Geometry& geometry, const Camera& camera);

}  // namespace dlvr
