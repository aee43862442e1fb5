// Whole frames: the ray caster, the codec and the compositor together, read back by libpng.
#include "image/composite/compose.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "common/protocol/frame_json.h"
#include "image/composite/codec.h"
#include "image/composite/png.h"
#include "image/render/test_picture.h"
#include "tools/source/synthetic.h"
#include "tools/verify/picture_checks.h"
#include "tools/verify/test_views.h"

namespace dlvr {
namespace {

constexpr StripeMask kAllStripes = ~StripeMask{0};

void in_reverse(int count, const std::function<void(int)>& job) {
  while (count-- > 0) job(count);
}

// One partial image a block, the nearest first, in each code by turns. Its stripes are joined from the bottom up.
std::vector<std::string> pack_blocks(const VoxelSource& volume, const View& view, const std::vector<Level>& levels) {
  const Geometry& geometry = volume.geometry();
  const auto optics = make_optics(view.transfer);
  std::vector<std::string> packed;
  Stripe stripe;
  for (const IndexBox& block : scenes_in_order(geometry, view.camera, 1)) {
    const Caster caster(geometry, view, optics, make_scene(volume, block, levels));
    const Allowances allowances(geometry, view, block);
    packed.emplace_back();
    in_reverse(stripe_count(view.rays().height), [&](int index) {
      caster.draw(index, false, stripe);
      pack_stripe(stripe, packed.size() % 2 ? Packing::quick : Packing::thrifty, allowances.of(stripe), packed.back());
    });
    EXPECT_TRUE(is_well_formed(packed.back(), view.rays().width, view.rays().height));
  }
  return packed;
}

// Every pixel is held to the reference on the way.
Image draw(const VoxelSource& volume, const View& view, const std::vector<Level>& levels) {
  const std::vector<std::string> packed = pack_blocks(volume, view, levels);
  std::vector<Layer> layers;
  layers.reserve(packed.size());
  for (const std::string& image : packed) layers.push_back({image, kAllStripes});
  Image image = decode_png(compose_png(view, layers, "{}", in_reverse));
  Manifest manifest{.request = {.view = view},
                    .fewer_rays = view.fewer_rays,
                    .ids = std::vector<BlockId>(levels.size()),
                    .levels = levels};
  std::iota(manifest.ids.begin(), manifest.ids.end(), 0);
  Violations found;
  PictureCheck(volume, view, choose_spots(view, SIZE_MAX, 0), 2).check(image, manifest, SIZE_MAX, found);
  for (const Violation& violation : found) ADD_FAILURE() << violation.detail;
  return image;
}

Image draw(const VoxelSource& volume, const View& view, Level level) {
  return draw(volume, view, uniform_levels(volume.geometry(), level));
}

std::vector<Level> random_levels(const Geometry& geometry, std::mt19937& random) {
  std::vector<Level> levels(geometry.block_count());
  std::ranges::generate(levels, [&] { return random() % kLevels; });
  return levels;
}

TEST(Frames, OfNothingAreTheBackgroundAtAnySizeAndCarryTheirManifest) {
  for (const auto& [width, height] : {std::pair{1, 1}, {5, 33}, {4096, 3}, {2, 4096}}) {
    const std::string png =
        compose_png({.width = width, .height = height, .background = {0, 0.5, 1}}, {}, "[1]", in_reverse);
    const Image image = decode_png(png);
    EXPECT_EQ(image.width, width);
    EXPECT_EQ(std::ranges::count(image.pixels, Pixel{0, 128, 255}), width * height);
    EXPECT_EQ(manifest_text_of(png), "[1]");
  }
}

TEST(Frames, TakeOnlyTheStripesInALayersMask) {
  const WholeVolume fog({kFog.shape, 32}, one);
  const View view = face_on(kFog, 0, 1, white(32));
  const std::string packed = pack_blocks(fog, view, {0})[0];
  const auto compose = [&](const std::vector<Layer>& layers) {
    return decode_png(compose_png(view, layers, "{}", in_reverse));
  };
  const Image part = compose({{packed, stripe_bit(4)}});
  EXPECT_EQ(part.at(32, 31)[0], 0);
  EXPECT_NEAR(part.at(32, 32)[0], 161, 1);
  EXPECT_EQ(compose({{packed, stripe_bit(4)}, {packed, ~stripe_bit(4)}}).pixels,
            compose({{packed, kAllStripes}}).pixels);
}

TEST(Frames, OfFogAreEvenFromEverySideAtAnyMixOfLevels) {
  const WholeVolume fog(kFog, one);
  std::mt19937 random(1);
  for (int direction = 0; direction < 6; ++direction) {
    const Image image =
        draw(fog, face_on(kFog, direction / 2, direction % 2 ? 1 : -1, white(32)), random_levels(kFog, random));
    for (int x = 12; x <= 52; ++x) EXPECT_NEAR(image.at(x, 32)[0], 161, 1);
  }
}

TEST(Frames, OfAwkwardSizesFollowTheTrueThicknessAtEveryLevel) {
  for (const Index3& shape : {Index3{33, 17, 9}, Index3{1, 1, 1}}) {
    const WholeVolume fog({shape, 16}, one);
    for (int n = 0; n < 3 * kLevels; ++n) {
      const Image image = draw(fog, face_on(fog.geometry(), n % 3, 1, white(16)), static_cast<Level>(n / 3));
      EXPECT_NEAR(image.at(32, 32)[0], -255 * std::expm1(-shape[n % 3] / 16.0), 1.15);
    }
  }
}

TEST(Frames, OfACentredCubeAreSymmetricAtEveryLevel) {
  const WholeVolume cube(kFog, centred_cube);
  for (Level level = 0; level < kLevels; ++level) {
    const Image image =
        draw(cube, face_on(kFog, 2, 1, {Scale::linear, 16, {{0, {1, 1, 1}, 0}, {1, {1, 1, 1}, 1}}}), level);
    EXPECT_GT(image.at(32, 32)[0], 50);
    for (size_t n = 0; n < image.pixels.size(); ++n) ASSERT_NEAR(image.pixels[n][0], image.pixels.rbegin()[n][0], 1);
  }
}

TEST(Frames, OfFaintFogInManyLayersMatchOverABrightBackground) {
  const WholeVolume fog({{16 * 190, 16, 16}, 16}, one);
  for (const double depth : {0.003, 0.05, 1.0, 5.0}) {
    const Transfer red{Scale::linear, 16 * 190 / depth, {{0, {1, 0, 0.4}, 1}}};
    const View view{8, 8, {{{-1, 8, 8}}, {{0, 8, 8}}, {{0, 0, 1}}, Lens::orthographic, 8}, red, {}, {0, 1, 1}};
    EXPECT_NEAR(draw(fog, view, 1).at(3, 3)[1], 255 * std::exp(-depth), 1.15);
  }
}

TEST(Frames, ShowNoSeamsInARampOrAThinShell) {
  const auto ramp = [](const Index3& at) { return (at[0] + 2.F * at[1] + 3.F * at[2]) / 10; };
  const auto ball = [](const Index3& at) { return std::hypot(at[0] - 40.F, at[1] - 40.F, at[2] - 40.F); };
  const Transfer glow{Scale::linear, 40, {{0, {0, 0.3, 1}, 0}, {48, {1, 0.8, 0}, 1.5}}};
  const Transfer shell{Scale::linear, 1, {{29.9, {1, 0.5, 0}, 0}, {30, {1, 0.5, 0}, 3}, {30.1, {1, 0.5, 0}, 0}}};
  const Camera camera{{{190, 130, 110}}, {{40, 40, 40}}, {{0, 0, 1}}};
  for (const int block : {16, 64}) {
    EXPECT_GT(draw(WholeVolume({{80, 80, 80}, block}, ramp), {90, 70, camera, glow}, 0).at(45, 35)[0], 50);
    EXPECT_GT(draw(WholeVolume({{80, 80, 80}, block}, ball), {90, 70, camera, shell}, 0).at(45, 35)[0], 50);
  }
}

TEST(Frames, OfASupernovaMatchFromOutsideAndInside) {
  const Geometry geometry{{96, 96, 96}, 16};
  const WholeVolume nova(geometry, read_voxels(Nova(geometry.shape), {{}, geometry.shape}).values);
  std::mt19937 random(1);
  for (const double unit_length : {0.3, 6.0, 100.0}) {
    const Transfer transfer{Scale::log,
                            unit_length,
                            {{0.002, {0, 0, 1}, 0.01}, {0.1, {0, 1, 0}, 0.5}, {1, {1, 0, 0}, 0}, {20, {1, 1, 1}, 9}}};
    for (const Vec3& position : {Vec3{{200, 130, 120}}, Vec3{{30, 40, 52}}}) {
      draw(nova, {101, 75, {position, {{48, 48, 48}}, {{0, 0, 1}}}, transfer, {}, {1, 0.5, 0}},
           random_levels(geometry, random));
    }
  }
}

TEST(Frames, OfFewerRaysMatchInAnyShapeAndAtAnyRatio) {
  const Geometry geometry{{48, 48, 48}, 16};
  const WholeVolume nova(geometry, read_voxels(Nova(geometry.shape), {{}, geometry.shape}).values);
  const Transfer transfer{Scale::log, 3, {{0.002, {0, 0, 1}, 0.01}, {0.1, {0, 1, 0}, 0.5}, {20, {1, 1, 1}, 9}}};
  const std::pair<Size, Size> grids[] = {{{128, 96}, {64, 48}}, {{181, 131}, {64, 47}}, {{65, 65}, {64, 64}},
                                         {{70, 40}, {70, 39}},  {{700, 3}, {247, 1}},   {{700, 3}, {350, 2}},
                                         {{4096, 1}, {64, 1}},  {{1, 4096}, {1, 724}},  {{3, 700}, {2, 495}}};
  std::mt19937 random(1);
  for (const auto& [pixels, rays] : grids) {
    const double share = std::min(1.0, 1.0 * pixels.height / pixels.width);
    for (const auto& [lens, opening] : {std::pair{Lens::perspective, 35}, {Lens::orthographic, 70}}) {
      SCOPED_TRACE(testing::Message() << rays.width << " x " << rays.height << ", opening " << opening);
      const Camera camera{{{100, 65, 60}}, {{24, 24, 24}}, {{0, 0, 1}}, lens, share * opening};
      const Image image = draw(nova, {pixels.width, pixels.height, camera, transfer, {}, {1, 0.5, 0}, rays},
                               random_levels(geometry, random));
      EXPECT_LT(image.at(pixels.width / 2, pixels.height / 2)[0], 240);
    }
  }
}

TEST(Frames, OfFewerRaysKeepABackgroundEvenThoughItLiesHalfwayBetweenLevels) {
  const View view{.width = 301, .height = 203, .background = {0.1, 0.5, 0.9}, .fewer_rays = Size{106, 71}};
  const Image image = decode_png(compose_png(view, {}, "{}", in_reverse));
  EXPECT_EQ(std::ranges::count(image.pixels, Pixel{26, 128, 230}), 301 * 203);
}

// The filter overshoots on both sides of such an edge. The fog runs off the top and the bottom of the picture.
TEST(Frames, OfFewerRaysAreClampedAtAnEdgeFromBlackToWhite) {
  View view = face_on(kFog, 0, 1, white(0.01));
  view.width = 333, view.height = 111, view.camera.opening = 20, view.fewer_rays = {64, 22};
  const Image image = draw(WholeVolume(kFog, one), view, 0);
  for (const int y : {0, 55, 110}) {
    EXPECT_TRUE(std::is_sorted(&image.at(0, y), &image.at(166, y)));
    EXPECT_EQ(image.at(166, y)[0], 255);
  }
}

TEST(Png, KeepsEveryByteOfFlatSmoothAndNoisyBands) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    const int width = 1 + static_cast<int>(random() % 700), rows = 1 + round % 33;
    std::vector<uint8_t> rgb(3 * width * rows);
    // Steps that are ever rarer as they grow give the longest Huffman codes.
    std::geometric_distribution<int> step(round % 4 == 0 ? 0.01 : 0.5);
    std::ranges::generate(rgb, [&] { return random(); });
    for (size_t n = 3; round % 5 > 0 && n < rgb.size(); ++n)
      rgb[n] = rgb[n - 3] + (random() % (1 << round % 13) == 0 ? step(random) : 0);
    const std::vector<PngBand> bands(2, encode_band(rgb, width));
    const Image image =
        decode_png(PngParts{width, 2 * rows, DeflatedText("{}"), {bands.begin(), bands.end()}}.assemble());
    for (size_t n = 0; n < 2 * rgb.size(); ++n) ASSERT_EQ(image.pixels[n / 3][n % 3], rgb[n % rgb.size()]) << round;
  }
}

}  // namespace
}  // namespace dlvr
