// Colours that come from a second field.
#pragma once

#include "image/render/box_sampler.h"

namespace dlvr {

// Immutable.
class Colouring {
 public:
  // The view has a `colour_by`.
  explicit Colouring(const View& view);

  Rgb colour_at(const BoxSampler& sampler, const BoxToDraw& box, const Vec3& position) const;

  // What the second field needs in some of its voxels, which the brick has with a border around them.
  Precision precision_in(const Brick& brick, const IndexBox& voxels, const Rounding& rounding) const;

  // For the vector kernel, a slope from one point to the next. A value's place is what it has above `origin`, or on a
  // log scale the logarithm of their ratio.
  struct Ramp {
    float start, per_width;
    std::array<float, 3> colour, rise;
  };
  std::vector<Ramp> ramps;  // The last is flat.
  bool logarithmic;
  float origin;

 private:
  Optics optics_;  // With the view's greatest opacity at every point, so that it errs no less than the picture.
  bool fits_floats_ = true;
};

}  // namespace dlvr
