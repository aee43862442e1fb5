#include "image/composite/alpha.h"

#include <algorithm>

namespace dlvr {

void show_alpha(std::span<PixelQuad> canvas) {
  for (PixelQuad& quad : canvas) {
    for (float* channel : {quad.red, quad.green, quad.blue}) std::ranges::copy(quad.alpha, channel);
  }
}

std::vector<uint8_t> to_rgba(std::span<const uint8_t> light, std::span<const uint8_t> grey) {
  std::vector<uint8_t> rgba(light.size() / 3 * 4);
  for (size_t n = 0; n < light.size() / 3; ++n) {
    const uint8_t alpha = rgba[4 * n + 3] = grey[3 * n];
    for (int c = 0; alpha > 0 && c < 3; ++c)
      rgba[4 * n + c] = (255 * std::min(light[3 * n + c], alpha) + alpha / 2) / alpha;
  }
  return rgba;
}

}  // namespace dlvr
