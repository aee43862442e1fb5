// The colours of fewer rays than pixels, and their enlargement by the Catmull-Rom filter.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "common/view/stripe.h"
#include "common/view/view.h"

namespace dlvr {

// Different stripes may be put, and then different rows taken, on several threads at once.
class RayImage {
 public:
  explicit RayImage(const View& view);

  // `quads` are those of the stripe's whole width. They go over the view's background.
  void put_stripe(int index, std::span<const PixelQuad> quads);

  // Fills the rows of pixels that `rgb` has room for.
  void enlarge(int first_row, std::span<uint8_t> rgb) const;

  // About the mean squared error that a ray for each pixel would mend, in 8-bit levels over the foreground.
  double error_between_rays() const;

 private:
  // The four rays that make a pixel, along one axis.
  struct Taps {
    Taps(int pixel, int pixels, int rays);

    std::array<int, 4> at;
    std::array<float, 4> weight;
  };

  // Red, green and blue in 256ths of an 8-bit level, and a lane that is not used.
  using Colour = uint16_t __attribute__((vector_size(8)));

  std::vector<float> widened_row(int row) const;

  Size pixels_, rays_;
  std::array<float, 3> background_;
  std::vector<Taps> columns_;
  std::vector<Colour> colours_;  // Row by row.
};

}  // namespace dlvr
