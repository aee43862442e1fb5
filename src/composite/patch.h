// The codec's unit is a patch of 8x8 pixels: two columns of a stripe. Each of its channels is predicted from the
// pixels to the left and above, without loss.
#pragma once

#include <cstdint>
#include <cstring>

#include "picture/stripe.h"

namespace dlvr {

constexpr int kPatchTiles = 2 * kTilesPerColumn;
constexpr int kPatchPixels = kPatchTiles * kTilePixels;

// One channel, in whole steps. Arithmetic on it wraps.
struct alignas(64) Samples {
  int16_t at[kPatchPixels];  // Tile by tile.
};

struct alignas(64) Residuals {
  int16_t at[kPatchPixels];  // Row by row.
};

// Gives each pixel's residual as pixel - left - above + above-left, or the reverse. Above a patch lie zeros, and left
// of it lies the last patch that this predictor saw.
class Predictor {
 public:
  [[gnu::always_inline]] void subtract(const Samples& samples, Residuals& residuals) {
    Row above{};
#pragma GCC unroll 4
    for (int y = 0; y < kStripeRows; y += 2) {
      const Row west = load(&samples.at[kTileSide * y]), east = load(&samples.at[kTileSide * y + kPatchPixels / 2]);
      const Row upper = lower_halves(west, east), lower = upper_halves(west, east);
      store(subtract_left(upper - above, y), &residuals.at[kWidth * y]);
      store(subtract_left(lower - upper, y + 1), &residuals.at[kWidth * (y + 1)]);
      above = lower;
    }
  }

  [[gnu::always_inline]] void add(const Residuals& residuals, Samples& samples) {
    Row above{};
#pragma GCC unroll 4
    for (int y = 0; y < kStripeRows; y += 2) {
      const Row upper = above + add_left(load(&residuals.at[kWidth * y]), y);
      const Row lower = upper + add_left(load(&residuals.at[kWidth * (y + 1)]), y + 1);
      store(lower_halves(upper, lower), &samples.at[kTileSide * y]);
      store(upper_halves(upper, lower), &samples.at[kTileSide * y + kPatchPixels / 2]);
      above = lower;
    }
  }

 private:
  static constexpr int kWidth = 2 * kTileSide;
  using Row = uint16_t __attribute__((vector_size(2 * kWidth)));

  [[gnu::always_inline]] static Row load(const int16_t* from) {
    Row row;
    std::memcpy(&row, from, sizeof row);
    return row;
  }
  [[gnu::always_inline]] static void store(Row row, int16_t* to) { std::memcpy(to, &row, sizeof row); }
  [[gnu::always_inline]] static Row lower_halves(Row a, Row b) {
    return __builtin_shufflevector(a, b, 0, 1, 2, 3, 8, 9, 10, 11);
  }
  [[gnu::always_inline]] static Row upper_halves(Row a, Row b) {
    return __builtin_shufflevector(a, b, 4, 5, 6, 7, 12, 13, 14, 15);
  }

  // Moves `row` to the right, and fills in the end of `left`.
  template <int kBy>
  [[gnu::always_inline]] static Row shift(Row row, Row left = Row{}) {
    return __builtin_shufflevector(left, row, 8 - kBy, 9 - kBy, 10 - kBy, 11 - kBy, 12 - kBy, 13 - kBy, 14 - kBy,
                                   15 - kBy);
  }

  [[gnu::always_inline]] Row subtract_left(Row rise, int y) {
    const Row residual = rise - shift<1>(rise, left_rises_[y]);
    left_rises_[y] = rise;
    return residual;
  }

  [[gnu::always_inline]] Row add_left(Row residual, int y) {
    Row sum = residual + shift<1>(residual);
    sum += shift<2>(sum);
    sum += shift<4>(sum);
    return left_rises_[y] = sum + __builtin_shufflevector(left_rises_[y], left_rises_[y], 7, 7, 7, 7, 7, 7, 7, 7);
  }

  Row left_rises_[kStripeRows]{};  // The last patch's rows, each less the one above it.
};

}  // namespace dlvr
