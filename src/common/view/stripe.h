// A partial image is drawn, sent and blended in stripes of rows, so that several holders or threads can share it.
// It has one pixel for each ray.
#pragma once

#include <cstdint>
#include <vector>

namespace dlvr {

constexpr int kQuadSide = 4;
constexpr int kQuadPixels = kQuadSide * kQuadSide;
constexpr int kStripeRows = 8;
constexpr int kQuadsPerColumn = kStripeRows / kQuadSide;

constexpr int stripe_count(int height) { return (height + kStripeRows - 1) / kStripeRows; }

// 4x4 pixels, row by row. Colours are premultiplied, in 0..1.
struct alignas(64) PixelQuad {
  float red[kQuadPixels], green[kQuadPixels], blue[kQuadPixels], alpha[kQuadPixels];
};

// The light that some blocks add to one stripe. Columns are 4 pixels wide, and those outside it are clear.
// Pixels past the image's edges hold any value from 0 to 1.
struct Stripe {
  int index = 0;
  int first_column = 0;
  std::vector<PixelQuad> quads;  // Column by column, the upper quad first.
};

// A set of stripes that repeats down the image.
using StripeMask = uint64_t;
constexpr int kStripePeriod = 64;
constexpr StripeMask stripe_bit(int index) { return StripeMask{1} << (index % kStripePeriod); }

}  // namespace dlvr
