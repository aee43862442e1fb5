// Draws a block ray by ray in double precision, where the rounding rule does not trust the vector kernel with it.
#pragma once

#include <optional>
#include <vector>

#include "image/render/march.h"

namespace dlvr {

// For one stripe, and for one `part` of its rays as Stage::kept_of counts them. All that it is given must outlive it.
class ExactMarcher {
 public:
  ExactMarcher(const Stage& stage, const Optics& optics, const std::atomic<bool>& cancelled, Stripe& stripe,
               const Pause& pause, int part)
      : stage_(stage), optics_(optics), cancelled_(cancelled), stripe_(stripe), pause_(pause), part_(part) {}

  // Blends one block behind the light in the stripe.
  Work paint(const BoxToDraw& block);

  // The same for some pixels alone, behind the light that they had `before`, which is the quads of the block's columns.
  // Pixels count through the stripe's quads, and may repeat. Here the block may be a box of several.
  Work repaint(const BoxToDraw& block, std::span<const PixelQuad> before, std::span<int> pixels);

  struct Ray : VoxelRay {
    RaySpan kept;
  };

 private:
  int first_pixel_of(int column) const { return (column - stripe_.first_column) * kQuadsPerColumn * kQuadPixels; }
  Work paint_pixels(const BoxToDraw& block, std::span<const int> pixels);

  // Call it before each step.
  bool may_go_on();

  const Stage& stage_;
  const Optics& optics_;
  const std::atomic<bool>& cancelled_;
  Stripe& stripe_;
  const Pause& pause_;
  int part_;
  int64_t steps_ = 0;
  std::vector<std::optional<Ray>> rays_;  // As the stripe's pixels run.
};

}  // namespace dlvr
