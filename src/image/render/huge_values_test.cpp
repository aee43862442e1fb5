// Fields whose gaps hold a huge number, in the views that put rays and samples on planes of voxel centres.
#include <gtest/gtest.h>

#include "image/render/test_picture.h"

namespace dlvr {
namespace {

// Doubles hold none of its planes exactly.
constexpr Geometry kGeometry{{33, 31, 33}, 16, {{0.1, -7.3, 100.7}}, {{0.3, 0.3, 0.3}}};

class HugeValues : public testing::Test {
 protected:
  void expect_right_all_round(const WholeVolume& volume) {
    const Vec3 middle = kGeometry.origin + 0.15 * Vec3{{33, 31, 33}};
    for (const Vec3& forward : {Vec3{{0, 1, 0}}, Vec3{{-1, 0, 0}}, Vec3{{1, 1, 0}}, Vec3{{0.6, 0.8, 0}}}) {
      for (const auto& [lens, opening] : {std::pair{Lens::orthographic, 33 * 0.3}, {Lens::perspective, 30.0}}) {
        view_.camera = {middle - 18 * forward, middle, {{0, 0, 1}}, lens, opening};
        const std::vector<Level> levels = uniform_levels(kGeometry, 0);
        const std::vector<Light> picture = draw_picture(volume, view_, levels, 2, &gappy_);
        EXPECT_LT(std::ranges::min(picture, {}, &Light::transmittance).transmittance, 0.9);
        EXPECT_LE(worst_error(volume, view_, levels, picture, &gappy_), 0.3) << forward[0] << ", " << opening;
      }
    }
  }

  const WholeVolume gappy_{kGeometry, [](const Index3& at) {
                             const bool is_gap = (at[0] / 3 + at[1] / 5 + at[2] / 2) % 7 == 0;
                             return is_gap ? 1e20 : 0.5 + 0.4 * std::sin(0.3 * at[0] + 0.2 * at[1] - at[2]);
                           }};
  const Transfer fog_{Scale::linear, 5, {{0, {1, 0.5, 0}, 0}, {1, {0, 0.2, 1}, 0.5}, {2, {1, 1, 1}, 4}}};
  View view_{33, 33, {}, fog_};
};

TEST_F(HugeValues, InAVolume) { expect_right_all_round(gappy_); }

TEST_F(HugeValues, BesideASurface) {
  view_.show({{{0.61, {0, 0.5, 1}, 0.3}}, {}, fog_});
  expect_right_all_round(gappy_);
}

TEST_F(HugeValues, InTheColours) {
  view_.colour_by = {"gappy", fog_};
  expect_right_all_round({kGeometry, [](const Index3&) { return 1.0F; }});
}

// A sample lies on a plane that only rounding keeps it from. Where that rule ends, a weight of 1e-12 on the huge value
// decides the pixel.
TEST_F(HugeValues, SamplesJustOffAPlaneEqualTheReference) {
  const WholeVolume slabs(kGeometry, [](const Index3& at) { return at[1] % 7 == 3 ? 1e20F : 0.1F; });
  const Vec3 middle = kGeometry.origin + 0.15 * Vec3{{33, 31, 33}};
  double worst = 0;
  for (int hairs = 0; hairs < 400; ++hairs) {
    const Camera camera{middle - Vec3{{0, 18 + hairs * 2e-15, 0}}, middle, {{0, 0, 1}}, Lens::orthographic, 1};
    worst = std::max(worst, worst_error(slabs, {1, 1, camera, fog_}, uniform_levels(kGeometry, 0), 2));
  }
  EXPECT_LE(worst, 0.3);
}

}  // namespace
}  // namespace dlvr
