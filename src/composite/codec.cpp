#include "composite/codec.h"

#include <zstd.h>

#include <algorithm>
#include <cmath>
#include <memory>

#include "base/hash.h"
#include "composite/blend.h"

namespace dlvr {
namespace {

float* channel_of(Tile& tile, int c) { return std::array{tile.red, tile.green, tile.blue, tile.alpha}[c]; }
float scale_of(const StripeHeader& header) { return 1500.F * static_cast<float>(header.precision + 1); }
float offset_of(const StripeHeader& header, int c) {
  return (static_cast<float>(scramble(header.dither * 4 + c + 1) % 256) + 0.5F) / 256;
}

}  // namespace

void pack_stripe(const Stripe& stripe, int layers, uint32_t seed, std::string& packed) {
  if (stripe.tiles.empty()) return;
  StripeHeader header{kStripeFormatVersion};
  header.index = stripe.index;
  header.first_column = stripe.first_column;
  header.last_column = stripe.first_column + stripe.tiles.size() / kTilesPerColumn - 1;
  header.precision = std::min(15, static_cast<int>(std::sqrt(layers)));
  header.dither = scramble(seed);
  const int width = header.columns() * kTileSide, count = 4 * width * kStripeRows;
  std::vector<uint8_t> planes(2 * count);
  std::vector<int> above(width + 1), row(width + 1);
  for (int c = 0, n = 0; c < 4; ++c) {
    std::ranges::fill(above, 0);
    const float scale = scale_of(header), offset = offset_of(header, c);
    for (int y = 0; y < kStripeRows; ++y, row.swap(above)) {
      for (int x = 0; x < width; ++x, ++n) {
        const float value = channel_of(const_cast<Tile&>(stripe.tiles[x / 4 * 2 + y / 4]), c)[y % 4 * 4 + x % 4];
        row[x + 1] = value > 0 ? static_cast<int>(value * scale + offset) + 1 : 0;
        const int residual = static_cast<int16_t>(row[x + 1] - row[x] - above[x + 1] + above[x]);
        const int folded = residual * 2 ^ residual >> 31;
        planes[n] = folded;
        planes[count + n] = folded >> 8;
      }
    }
  }
  thread_local const std::unique_ptr<ZSTD_CCtx, size_t (*)(ZSTD_CCtx*)> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  std::string body(ZSTD_compressBound(planes.size()), 0);
  header.body_bytes = ZSTD_compressCCtx(context.get(), body.data(), body.size(), planes.data(), planes.size(), 1);
  packed.append(reinterpret_cast<const char*>(&header), sizeof header).append(body, 0, header.body_bytes);
}

void blend_behind(const PackedStripe& stripe, std::span<Tile> canvas) {
  const int width = stripe.header.columns() * kTileSide, count = 4 * width * kStripeRows;
  std::vector<uint8_t> planes(2 * count);
  thread_local const std::unique_ptr<ZSTD_DCtx, size_t (*)(ZSTD_DCtx*)> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  ZSTD_decompressDCtx(context.get(), planes.data(), planes.size(), stripe.body.data(), stripe.body.size());
  std::vector<int16_t> above(width + 1), row(width + 1);
  for (int c = 0, n = 0; c < 4; ++c) {
    std::ranges::fill(above, 0);
    const float step = 1 / scale_of(stripe.header), offset = offset_of(stripe.header, c) + 0.5F;
    for (int y = 0; y < kStripeRows; ++y, row.swap(above)) {
      for (int x = 0; x < width; ++x, ++n) {
        const int folded = planes[n] | planes[count + n] << 8;
        row[x + 1] = (folded >> 1 ^ -(folded & 1)) + row[x] + above[x + 1] - above[x];
        Tile& tile = canvas[x / 4 * 2 + y / 4];
        const int pixel = y % 4 * 4 + x % 4;
        if (row[x + 1] != 0) channel_of(tile, c)[pixel] += (1 - tile.alpha[pixel]) * (row[x + 1] - offset) * step;
      }
    }
  }
}

}  // namespace dlvr
