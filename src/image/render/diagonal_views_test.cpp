// Views whose middle row of rays crosses the faces between blocks right on planes of centres, at the feet of slats.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "image/render/test_picture.h"

namespace dlvr {
namespace {

const Geometry kGeometry{{33, 32, 64}, 16};
constexpr int kSide = 33;

WholeVolume slats_of(double value) {
  return {kGeometry, [=](const Index3& at) { return at[0] % 5 == 2 ? value : 0.5; }};
}

class DiagonalViewsTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // In 8-bit levels, over several cameras and sizes of scene.
  static double worst(const WholeVolume& volume, View view) {
    const std::vector<Level> levels = uniform_levels(kGeometry, 0);
    const Vec3 target{{16, 11.98, 16.5}};
    double error = 0;
    for (const Vec3& offset : {Vec3{{60, 0, 60}}, Vec3{{-47, 0, 47}}, Vec3{{90, 0, 30}}, Vec3{{41, 0, -41}}}) {
      for (const Lens lens : {Lens::perspective, Lens::orthographic}) {
        view.camera = {target + offset, target, {{1, 0, 0}}, lens, 2};
        const Reference reference(volume, view);
        for (const int edge : {1, 2, 4}) {
          const std::vector<Light> picture = draw_picture(volume, view, levels, edge);
          for (int x = 0, y = kSide / 2; x < kSide; ++x)
            error = std::max(error, error_from_nearest_side(reference, levels, x, y, picture[y * kSide + x]));
        }
      }
    }
    return error;
  }
};

TEST_P(DiagonalViewsTest, RaysMayCrossFacesBesideSteepSlats) {
  const View view{kSide, kSide, {}, {Scale::log, 8, {{0.4, {1, 1, 0}, 8}, {1.2, {0, 1, 1}, 0}}}};
  for (const double value : {1e2, 3e2, 1e3, 3e3, 1e4, 3e4, 1e5, 1e7})
    EXPECT_LT(worst(slats_of(value), view), 0.3) << value;
}

INSTANTIATE_TEST_SUITE_P(Targets, DiagonalViewsTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace dlvr
