#include "image/composite/codec.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "common/base/hash.h"
#include "common/view/margin.h"
#include "image/composite/blend.h"
#include "image/composite/code_book.h"
#include "image/composite/compose.h"
#include "tools/verify/image.h"

namespace dlvr {
namespace {

constexpr float kShare = packing_margin(false);

// Not premultiplied.
struct Tint {
  std::array<float, 3> colour{};
  float alpha = 0;
};

Stripe paint(int columns, const std::function<Tint(int pixel)>& tint_of) {
  Stripe stripe{0, 0, std::vector<PixelQuad>(columns * kQuadsPerColumn)};
  for (int n = 0; n < std::ssize(stripe.quads) * kQuadPixels; ++n) {
    const auto [colour, alpha] = tint_of(n);
    PixelQuad& quad = stripe.quads[n / kQuadPixels];
    quad.red[n % kQuadPixels] = alpha * colour[0];
    quad.green[n % kQuadPixels] = alpha * colour[1];
    quad.blue[n % kQuadPixels] = alpha * colour[2];
    quad.alpha[n % kQuadPixels] = alpha;
  }
  return stripe;
}

std::string pack(const Stripe& stripe, Packing packing, float share = 1, float levels = kShare) {
  std::string packed;
  pack_stripe(stripe, packing, {levels, std::vector(stripe.quads.size() / kQuadsPerColumn, share)}, packed);
  return packed;
}

void unpack(std::string_view packed, std::vector<PixelQuad>& canvas) {
  while (const auto stripe = take_stripe(packed)) blend_behind(*stripe, columns_of(stripe->header, canvas));
}

void in_turn(int count, const std::function<void(int)>& job) {
  for (int n = 0; n < count; ++n) job(n);
}

// The error of each channel of each pixel, over black and over white.
std::vector<double> errors_of(const std::vector<Stripe>& layers, Packing packing, float levels = kShare) {
  std::vector<PixelQuad> canvas(layers[0].quads.size());
  for (const Stripe& layer : layers) unpack(pack(layer, packing, 1.F / layers.size(), levels), canvas);
  std::vector<double> errors;
  for (size_t n = 0; n < canvas.size() * kQuadPixels; ++n) {
    const size_t quad = n / kQuadPixels, pixel = n % kQuadPixels;
    for (const auto channel : {&PixelQuad::red, &PixelQuad::green, &PixelQuad::blue}) {
      double light = 0, alpha = 0;
      for (const Stripe& layer : layers) {
        light += (1 - alpha) * (layer.quads[quad].*channel)[pixel];
        alpha += (1 - alpha) * layer.quads[quad].alpha[pixel];
      }
      const double error = (canvas[quad].*channel)[pixel] - light;
      errors.insert(errors.end(), {255 * std::abs(error), 255 * std::abs(error + alpha - canvas[quad].alpha[pixel])});
    }
  }
  return errors;
}

class CodecTest : public testing::TestWithParam<std::tuple<int64_t, Packing>> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(std::get<0>(GetParam())); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  float uniform() { return std::uniform_real_distribution<float>()(random_); }

  // From smooth to pure noise, with clear stretches and the extremes of every channel.
  Stripe ragged(int columns) {
    const float roughness = std::pow(uniform(), 4.F), depth = std::pow(uniform(), 3.F);
    bool clear = false;
    return paint(columns, [&](int pixel) {
      const auto wave = [&](float pace) {
        return std::clamp(0.5F + 0.6F * std::sin(pace * pixel) + roughness * (2 * uniform() - 1), 0.F, 1.F);
      };
      clear ^= uniform() < 0.01F;
      return Tint{{wave(0.001F), wave(0.01F), 1}, clear ? 0 : std::min(1.F, 2 * depth * wave(0.003F))};
    });
  }

  const Packing packing_ = std::get<1>(GetParam());
  std::mt19937 random_{1};
};

TEST_P(CodecTest, AFewLayersOfAnythingStayWithinTheShare) {
  for (uint32_t round = 0; round < 400; ++round) {
    std::vector<Stripe> layers(1 + round % 4);
    std::ranges::generate(layers, [&] { return ragged(static_cast<int>(1 + round % 41)); });
    ASSERT_LT(std::ranges::max(errors_of(layers, packing_)), kShare) << "round " << round;
  }
}

// The worst case: every layer rounds the same values, and they are as unlike the background as can be.
TEST_P(CodecTest, IdenticalFaintLayersDoNotPileUpErrors) {
  for (const int count : {10, 46, 190, 3000}) {
    const Stripe fog = paint(
        4, [&](int pixel) { return Tint{{1, 0, uniform()}, -std::expm1(-std::pow(1.12F, pixel - 110.F) / count)}; });
    for (const float levels : {kShare, float{packing_margin(true)}})
      EXPECT_LT(std::ranges::max(errors_of(std::vector(count, fog), packing_, levels)), levels) << count << " layers";
  }
}

// One that the code holds exactly, with one pixel changed by too little to move any of its patch's rounded frequencies.
TEST_P(CodecTest, APictureMadeToSuitTheRoundingKeepsTheShare) {
  Stripe layer = paint(4, [](int) { return Tint{{0.5, 0.5, 0.5}, 0.9}; });
  std::vector<PixelQuad> held(layer.quads.size());
  unpack(pack(layer, packing_), held);
  for (int pixel = 0; pixel < std::ssize(held) * kQuadPixels; ++pixel) {
    for (float change = 0.5; change < 2; change += 0.05F) {
      layer.quads = held;
      layer.quads[pixel / kQuadPixels].red[pixel % kQuadPixels] += change / 255;
      ASSERT_LT(std::ranges::max(errors_of({layer}, packing_)), kShare) << pixel << " by " << change;
    }
  }
}

// These need high parts, and at last the floats themselves. What is left is the rounding of the blend.
TEST_P(CodecTest, AnyAllowanceIsKept) {
  for (const float levels : {0.1F, 0.01F, 0.001F, 0.0005F, 0.F}) {
    for (int columns = 1; columns < 40; ++columns)
      ASSERT_LT(std::ranges::max(errors_of({ragged(columns)}, packing_, levels)), levels + 1e-5) << levels;
  }
}

// Without a share, no step is short enough for a nearly clear pixel.
TEST_P(CodecTest, PatchesWithNoShareAreExactAmongPackedOnes) {
  const Stripe noise = paint(
      64, [&](int pixel) { return Tint{{uniform(), uniform(), uniform()}, pixel % 128 == 0 ? 1e-9F : uniform()}; });
  StripeAllowance allowance{kShare, {}};
  for (int column = 0; column < 64; ++column) allowance.shares.push_back(column / 4 % 3 == 1 ? 0 : 1);
  std::string packed;
  pack_stripe(noise, packing_, allowance, packed);
  std::vector<PixelQuad> canvas(noise.quads.size());
  unpack(packed, canvas);
  for (size_t n = 0; n < canvas.size() * kQuadPixels; ++n) {
    const size_t quad = n / kQuadPixels, pixel = n % kQuadPixels;
    ASSERT_NEAR(canvas[quad].green[pixel], noise.quads[quad].green[pixel],
                allowance.shares[quad / kQuadsPerColumn] * kShare / 255);
  }
}

TEST_P(CodecTest, ClearPixelsStayClearAndCostNothing) {
  EXPECT_EQ(pack({}, packing_), "");
  EXPECT_EQ(pack(paint(9, [](int) { return Tint{}; }), packing_), "");
  for (float share = 1; share > 0.01F; share *= 0.9F) {
    const std::string packed =
        pack(paint(1000, [](int pixel) { return Tint{{1, 1, 1}, pixel == 777 ? 1.F : 0}; }), packing_, share);
    EXPECT_LT(packed.size(), 256);
    std::vector<PixelQuad> canvas(2000);
    unpack(packed, canvas);
    for (int n = 0; n < 2000 * kQuadPixels; ++n) {
      const PixelQuad& quad = canvas[n / kQuadPixels];
      const float most = std::max(std::abs(quad.alpha[n % kQuadPixels]), std::abs(quad.red[n % kQuadPixels]));
      ASSERT_LE(most, n == 777 ? 1.01 : n / 32 == 777 / 32 ? 1e-5 : 0);
    }
  }
}

// Each layer's few opaque pixels make it round its clear ones too.
TEST_P(CodecTest, ClearPixelsBesideOpaqueOnesStayClearThroughManyLayers) {
  const Stripe posts = paint(4, [](int pixel) { return Tint{{1, 1, 1}, pixel % 37 == 0 ? 1.F : 0}; });
  const std::vector<double> errors = errors_of(std::vector(20'000, posts), packing_);
  for (size_t n = 0; n < errors.size(); ++n) ASSERT_LT(errors[n], n / 6 % 37 == 0 ? kShare : 0.05);
}

// Boxes beside a ray can have any shares between them, as when a whole volume lies in one patch.
TEST_P(CodecTest, ClearPixelsStayExactlyClearWhateverTheShare) {
  for (int round = 0; round < 2000; ++round) {
    const float alpha = std::pow(uniform(), 4.F);
    const Stripe dots = paint(4, [&](int) { return Tint{{uniform(), uniform(), 1}, uniform() < 0.3F ? alpha : 0}; });
    std::vector<PixelQuad> canvas(dots.quads.size());
    unpack(pack(dots, packing_, uniform()), canvas);
    for (size_t n = 0; n < canvas.size() * kQuadPixels; ++n) {
      const size_t quad = n / kQuadPixels, pixel = n % kQuadPixels;
      if (dots.quads[quad].alpha[pixel] > 0) continue;
      ASSERT_LT(std::abs(canvas[quad].alpha[pixel]) + std::abs(canvas[quad].red[pixel]), 1e-14) << round;
    }
  }
}

TEST_P(CodecTest, PatchesAfterAClearGapLandInTheirColumns) {
  for (int gap = 1; gap < 70; ++gap) {
    const Stripe islands =
        paint(3 * gap + 7, [&](int pixel) { return Tint{{1, 0.5, 0}, pixel / 32 % (gap + 1) == 1 ? 0.8F : 0}; });
    ASSERT_LT(std::ranges::max(errors_of({islands}, packing_)), kShare) << gap;
  }
}

TEST_P(CodecTest, TheWidestNoisiestStripeFits) {
  const auto coin = [&] { return static_cast<float>(random_() % 2); };
  const Stripe noise = paint(1024, [&](int) { return Tint{{coin(), coin(), coin()}, 0.01F + 0.99F * coin()}; });
  const std::string packed = pack(noise, packing_);
  ASSERT_TRUE(is_well_formed(packed, 4096, 8));
  EXPECT_LT(std::ranges::max(errors_of({noise}, packing_)), kShare);
  EXPECT_LT(std::ranges::max(errors_of({noise}, packing_, 0)), 1e-5);
}

// Opaque halves of opposite colours give the largest coefficients that there are.
TEST_P(CodecTest, TheStrongestEdgesFit) {
  for (const int period : {1, 4, 16, 32, 64}) {
    for (const float dark_alpha : {0.F, 1.F}) {
      const Stripe edges =
          paint(8, [&](int pixel) { return pixel / period % 2 ? Tint{{1, 1, 1}, 1} : Tint{{}, dark_alpha}; });
      EXPECT_LT(std::ranges::max(errors_of({edges}, packing_)), kShare) << period;
    }
  }
}

TEST_P(CodecTest, AnyProcessorReadsWhatAnotherWrote) {
  const std::string packed = pack(ragged(200), packing_);
  std::vector<PixelQuad> here(400), there(400);
  unpack(packed, here);
  hwy::SetSupportedTargetsForTest(0);
  unpack(packed, there);
  for (size_t n = 0; n < here.size() * kQuadPixels; ++n) {
    ASSERT_NEAR(here[n / kQuadPixels].green[n % kQuadPixels], there[n / kQuadPixels].green[n % kQuadPixels], 1e-6);
  }
}

TEST_P(CodecTest, DamagedBodiesTouchOnlyTheirOwnColumns) {
  for (int round = 0; round < 300; ++round) {
    Stripe stripe = ragged(1 + round % 9);
    stripe.first_column = 1;
    std::string packed = pack(stripe, packing_);
    for (size_t n = sizeof(StripeHeader) + round % 7; n < packed.size(); ++n)
      packed[n] = static_cast<char>(round % 2 ? 255 : random_());
    std::vector<PixelQuad> canvas(stripe.quads.size() + 2 * kQuadsPerColumn);
    unpack(packed, canvas);
    EXPECT_EQ(std::ranges::max(canvas[1].alpha) + std::ranges::max(canvas[canvas.size() - 2].alpha), 0);
    EXPECT_EQ(
        decode_png(compose_png({.width = 64, .height = 8}, std::vector(99, Layer{packed, 1}), "{}", in_turn)).width,
        64);
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, CodecTest,
                         testing::Combine(testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                                          testing::Values(Packing::quick, Packing::thrifty)),
                         [](const auto& choice) {
                           return hwy::TargetName(std::get<0>(choice.param)) +
                                  std::string(std::get<1>(choice.param) == Packing::quick ? "_quick" : "_thrifty");
                         });

TEST(Packing, ThatIsThriftyTakesFarFewerBytes) {
  const Stripe waves = paint(200, [](int pixel) {
    const int x = pixel / 32 * 4 + pixel % 4, y = pixel % 32 / 4;
    const float value = 0.5F + 0.4F * std::sin(static_cast<float>(11 * x + 7 * y) / 100);
    return Tint{{value, 1 - value, 0.3F * value}, value * value};
  });
  EXPECT_LT(pack(waves, Packing::thrifty).size(), 0.7 * pack(waves, Packing::quick).size());
}

// If this fails, the format has changed and needs a new version.
TEST(CodeBook, IsThatOfItsVersion) {
  EXPECT_EQ(kStripeFormatVersion, 5);
  EXPECT_EQ(checksum(std::as_bytes(std::span(&code_book(), 1))), 11454221522455195785U);
}

TEST(PackedStripes, AreWellFormedOnlyWholeAndInsideTheImage) {
  Stripe stripe = paint(3, [](int) { return Tint{{1, 0, 0}, 0.5}; });
  stripe.index = 2;
  stripe.first_column = 5;
  std::string packed = pack(stripe, Packing::quick);
  EXPECT_TRUE(is_well_formed("", 1, 1));
  EXPECT_TRUE(is_well_formed(packed + packed, 29, 17));
  EXPECT_FALSE(is_well_formed(packed, 28, 17));
  EXPECT_FALSE(is_well_formed(packed, 29, 16));
  for (size_t size = 1; size < packed.size(); ++size) EXPECT_FALSE(is_well_formed(packed.substr(0, size), 29, 17));
  packed[0] ^= 1;
  EXPECT_FALSE(is_well_formed(packed, 29, 17)) << "another version";
}

}  // namespace
}  // namespace dlvr
