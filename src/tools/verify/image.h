#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "common/view/view.h"

namespace dlvr {

using Pixel = std::array<uint8_t, 3>;

struct Image {
  int width = 0, height = 0;
  std::vector<Pixel> pixels;  // Row by row, and premultiplied.
  std::vector<Pixel> alpha;   // In grey. Empty unless the PNG has alpha.

  Size size() const { return {width, height}; }
  const Pixel& at(int x, int y) const { return pixels[y * width + x]; }
};

// Reads a frame's picture with libpng. Throws a Fault unless it is a whole 8-bit RGB or RGBA PNG.
Image decode_png(std::string_view png);

}  // namespace dlvr
