// Draws lit surfaces, ray by ray in double precision.
#pragma once

#include "image/render/march.h"

namespace dlvr {

// For one scene, on any number of threads. The stage must outlive it.
class SurfaceMarcher {
 public:
  // The view has surfaces.
  SurfaceMarcher(const View& view, const Stage& stage);

  // As march().
  Work march(std::span<const BoxToDraw> boxes, const std::atomic<bool>& cancelled, Stripe& stripe,
             const Pause& pause) const;

 private:
  class Tracer;

  // `normal` and `to_viewer` are unit vectors in the dataset's frame.
  Rgb lit(const Rgb& colour, const Vec3& normal, const Vec3& to_viewer) const;

  const Stage& stage_;
  Surfaces surfaces_;
  Curve faces_;
  Vec3 to_lamp_;
};

}  // namespace dlvr
