// Cuts, surfaces and colours from a second field on ordinary data, which the vector kernel draws in beams of every
// size.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "image/render/test_picture.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

constexpr Geometry kGeometry{{60, 64, 50}, 16};
constexpr Vec3 kMiddle{{30, 32, 25}};

class FiguresTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // From far off, from close by and from inside; at one level in one scene, and at mixed levels in many.
  void expect_right_all_round() {
    std::vector<Level> mixed = uniform_levels(kGeometry, 0);
    for (size_t n = 0; n < mixed.size(); ++n) mixed[n] = n % 7 % kLevels;
    for (const auto& [distance, fov_deg] : {std::pair{1.2, 30.0}, {1.0, 2.0}, {1.0, 0.4}, {0.05, 60.0}}) {
      view_.camera = {kMiddle + distance * Vec3{{90, 50, 40}}, kMiddle, {{0.1, 0, 1}}, Lens::perspective, fov_deg};
      for (const auto& [levels, edge] : {std::pair{uniform_levels(kGeometry, 1), 4}, {mixed, 2}}) {
        const std::vector<Light> picture = draw_picture(nova_, view_, levels, edge, &web_);
        EXPECT_LT(std::ranges::min(picture, {}, &Light::transmittance).transmittance, 0.9);
        EXPECT_LE(worst_error(nova_, view_, levels, picture, &web_), 0.3) << fov_deg << " degrees, scenes of " << edge;
      }
    }
  }

  const WholeVolume nova_{kGeometry, read_voxels(Nova(kGeometry.shape), {{}, kGeometry.shape}).values};
  const WholeVolume web_{kGeometry, read_voxels(Web(kGeometry.shape), {{}, kGeometry.shape}).values};
  const Transfer fog_{
      Scale::log, 8, {{0.001, {0, 0, 0.3}, 0}, {0.3, {0.9, 0.3, 0.6}, 0.4}, {5, {0, 1, 0}, 2}, {300, {1, 1, 1}, 4}}};
  const Cut cut_{{{{{30, 32, 34}}, {{0.2, -0.5, 1}}}}, Box{{{30, 32, 20}}, {{41, 43.3, 38}}}};
  View view_{37, 29, {}, fog_};
};

TEST_P(FiguresTest, CutsAVolume) {
  view_.cut = cut_;
  expect_right_all_round();
}

TEST_P(FiguresTest, ColoursAVolumeByASecondFieldInFloats) {
  view_.colour_by = {"web", fog_};
  expect_right_all_round();

  view_.camera.position = kMiddle + Vec3{{90, 50, 40}};
  Scene scene = make_scene(nova_, kGeometry.grid(), uniform_levels(kGeometry, 0));
  scene.colours = make_scene(web_, kGeometry.grid(), uniform_levels(kGeometry, 0)).bricks;
  Stripe stripe;
  const Work work = Caster(kGeometry, view_, make_optics(fog_), scene).draw_and_count(1, false, stripe);
  EXPECT_GT(work.pieces, 0);
  EXPECT_EQ(work.exact_steps, 0);
}

TEST_P(FiguresTest, DrawsACutSolidInGlass) {
  view_.cut = cut_;
  view_.show({{{0.02, {0, 0.5, 1}, 0.3}, {0.5, {1, 0.5, 0}, 1, Solid::above}}, {}, fog_});
  expect_right_all_round();
  view_.colour_by = {"web", fog_};
  expect_right_all_round();
}

TEST_P(FiguresTest, ALampStraightBehindLightsNoPartOfARoughSurface) {
  const WholeVolume rough(kGeometry, [](const Index3& at) { return std::sin(at[0] * at[1] + 0.7 * at[2] * at[2]); });
  view_.camera = {kMiddle + Vec3{{90, 50, 40}}, kMiddle, {{0, 0, 1}}, Lens::orthographic, 40};
  view_.show({{{0.1, {1, 1, 1}, 0.3}}, {{{0, 0, -1}}, 0, 1, 0}, fog_});
  const std::vector<Level> levels = uniform_levels(kGeometry, 0);
  const std::vector<Light> picture = draw_picture(rough, view_, levels, 2);
  for (const Light& light : picture) ASSERT_LT(255 * light.colour[0], 0.3);
  EXPECT_LE(worst_error(rough, view_, levels, picture), 0.3);
}

TEST_P(FiguresTest, ABoxOwnsItsLowFacesAndLeavesNoSkinOnTheVolume) {
  view_ = {1, 1, {}, {Scale::linear, 60, {{0, {1, 1, 1}, 1}}}};
  const auto transmittance = [&](double low, double high, double y) {
    view_.cut.box = Box{{{0, low, 0}}, {{60, high, 50}}};
    view_.camera = {{{-9, y, 20}}, {{0, y, 20}}, {{0, 0, 1}}, Lens::perspective, 30};
    const std::vector<Level> levels = uniform_levels(kGeometry, 0);
    const double drawn = draw_picture(nova_, view_, levels, 2)[0].transmittance;
    EXPECT_NEAR(Reference(nova_, view_).trace(levels, 0, 0).transmittance, drawn, 1e-3);
    return drawn;
  };
  EXPECT_EQ(transmittance(20, 40, 20), 1);
  EXPECT_NEAR(transmittance(20, 40, 40), std::exp(-1), 1e-3);
  EXPECT_EQ(transmittance(20, 64, 64 - 1e-11), 1);
}

TEST_P(FiguresTest, KeepsTheDenseSliverBetweenACutAndTheNextBlock) {
  view_ = {
      1, 1, {{{-9, 9, 9}}, {{0, 9, 9}}, {{0, 0, 1}}, Lens::perspective, 30}, {Scale::linear, 1, {{0, {1, 1, 1}, 1e5}}}};
  view_.cut.planes = {{{{16 - 5e-7, 0, 0}}, {{-1, 0, 0}}}, {{{16 + 95e-7, 0, 0}}, {{1, 0, 0}}}};
  const std::vector<Level> levels = uniform_levels(kGeometry, 0);
  EXPECT_NEAR(draw_picture(nova_, view_, levels, 1)[0].transmittance, std::exp(-1), 1e-3);
  EXPECT_NEAR(Reference(nova_, view_).trace(levels, 0, 0).transmittance, std::exp(-1), 1e-3);
}

INSTANTIATE_TEST_SUITE_P(Targets, FiguresTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace dlvr
