#include "composite/compose.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "composite/codec.h"
#include "verify/image.h"

namespace dlvr {
namespace {

// Not premultiplied.
struct Tint {
  Rgb colour{};
  double alpha = 0;
};
using Painter = std::function<Tint(int layer, int x, int y)>;

void in_reverse(int count, const std::function<void(int)>& job) {
  while (count-- > 0) job(count);
}

std::string pack_image(const View& view, const Painter& paint, int layer, int layers) {
  std::string packed;
  for (int index = 0; index < stripe_count(view.height); ++index) {
    Stripe stripe{index, 0, std::vector<Tile>((view.width + kTileSide - 1) / kTileSide * kTilesPerColumn)};
    for (int n = 0; n < std::ssize(stripe.tiles) * kTilePixels; ++n) {
      const int tile = n / kTilePixels, pixel = n % kTilePixels;
      const Tint tint = paint(layer, tile / kTilesPerColumn * kTileSide + pixel % kTileSide,
                              index * kStripeRows + tile % kTilesPerColumn * kTileSide + pixel / kTileSide);
      stripe.tiles[tile].red[pixel] = tint.alpha * tint.colour[0];
      stripe.tiles[tile].green[pixel] = tint.alpha * tint.colour[1];
      stripe.tiles[tile].blue[pixel] = tint.alpha * tint.colour[2];
      stripe.tiles[tile].alpha[pixel] = tint.alpha;
    }
    pack_stripe(stripe, layers, layer, packed);
  }
  return packed;
}

Image compose(const View& view, const Painter& paint, int layer_count) {
  std::vector<std::string> packed(layer_count);
  std::vector<Layer> layers;
  for (int layer = 0; layer < layer_count; ++layer) {
    packed[layer] = pack_image(view, paint, layer, layer_count);
    EXPECT_TRUE(is_well_formed(packed[layer], view.width, view.height));
    layers.push_back({packed[layer], ~StripeMask{0}});
  }
  return decode_png(compose_png(view, layers, "{}", in_reverse));
}

// In levels, the picture's own rounding included.
double worst_error(const View& view, const Painter& paint, int layers) {
  const Image image = compose(view, paint, layers);
  double worst = 0;
  for (int n = 0; n < view.width * view.height; ++n) {
    Rgb exact = view.background;
    for (int layer = layers; layer-- > 0;) {
      const Tint tint = paint(layer, n % view.width, n / view.width);
      for (int c = 0; c < 3; ++c) exact[c] = std::lerp(exact[c], tint.colour[c], tint.alpha);
    }
    for (int c = 0; c < 3; ++c) worst = std::max(worst, std::abs(image.pixels[n][c] - 255 * exact[c]));
  }
  return worst;
}

constexpr double kAllowed = 0.5 + 0.65;

TEST(Compose, NoLayersGiveTheBackgroundAtAnySize) {
  for (const auto& [width, height] : {std::pair{1, 1}, {5, 33}, {4096, 3}, {2, 4096}}) {
    const Image image = compose({.width = width, .height = height, .background = {0, 0.5, 1}}, {}, 0);
    EXPECT_EQ(image.width, width);
    EXPECT_EQ(std::ranges::count(image.pixels, Pixel{0, 128, 255}), width * height);
  }
}

TEST(Compose, TheSameFogInEveryLayerDoesNotPileUpErrors) {
  for (const int layers : {1, 2, 4, 10, 46, 190}) {
    const auto fog = [&](int, int x, int y) {
      return Tint{{1, 0, y / 64.0}, -std::expm1(-std::pow(1.1, x - 80) / layers)};
    };
    EXPECT_LT(worst_error({.width = 120, .height = 61, .background = {0, 1, 1}}, fog, layers), kAllowed) << layers;
  }
}

}  // namespace
}  // namespace dlvr
