// The reference renderer against closed forms.
#include "tools/verify/reference.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numbers>

#include "common/base/hash.h"
#include "tools/verify/step_optics.h"
#include "tools/verify/test_views.h"

namespace dlvr {
namespace {

constexpr double kExact = 1e-6;

double brightness(double optical_depth) { return 255 * (1 - std::exp(-optical_depth)); }

Rgb centre_pixel(const VoxelSource& source, const View& view, Level level = 0) {
  return Reference(source, view).pixel(uniform_levels(source.geometry(), level), 32, 32);
}

TEST(Reference, RaysInBlockFacesCountOnce) {
  const WholeVolume fog(kFog, one);
  for (int direction = 0; direction < 6; ++direction) {
    const Reference reference(fog, face_on(kFog, direction / 2, direction % 2 ? 1 : -1, white(32)));
    for (int x = 12; x <= 52; ++x)
      EXPECT_NEAR(reference.pixel(uniform_levels(kFog, 0), x, 32)[0], brightness(1), kExact);
    EXPECT_EQ(reference.pixel(uniform_levels(kFog, 0), 0, 32)[0], 0);
  }
}

TEST(Reference, PointsMayLieFurtherApartThanADoubleCanSay) {
  for (const Transfer& transfer : {Transfer{Scale::log, 1, {{1e-300, {}, 0}, {1e300, {}, 2}}},
                                   Transfer{Scale::linear, 1, {{-1e308, {}, 0}, {1e308, {}, 2}}}}) {
    EXPECT_NEAR(step_optics(transfer, 1, 1).opacity, 1, kExact);
  }
}

// The face lies on a plane of voxel centres, and all that is past it has no data.
TEST(Reference, EveryRaySamplesAFaceOnItsInnerSide) {
  const WholeVolume fog(kFog, one), cut(kFog, [](const Index3& at) { return at[2] > 16 ? NAN : 1; });
  const View view{16,
                  16,
                  {{{50, 40, 90}}, {{16, 16, 16}}, {{0, 0, 1}}, Lens::perspective, 10},
                  white(32),
                  Box{{}, {{32, 32, 16.5}}}};
  const std::vector<Level> levels = uniform_levels(kFog, 0);
  for (int n = 0; n < 256; ++n) {
    const int x = n % 16, y = n / 16;
    ASSERT_NEAR(Reference(cut, view).pixel(levels, x, y)[0], Reference(fog, view).pixel(levels, x, y)[0], kExact);
  }
}

TEST(Reference, OpacityIsTheSameAtAnyMixOfLevels) {
  const WholeVolume fog(kFog, one);
  const Reference reference(fog, face_on(kFog, 0, 1, white(32)));
  for (uint64_t seed = 1; seed < 50; ++seed) {
    std::vector<Level> levels(8);
    for (int block = 0; block < 8; ++block) levels[block] = static_cast<Level>(scramble(8 * seed + block) % kLevels);
    EXPECT_NEAR(reference.pixel(levels, 20, 40)[1], brightness(1), kExact);
  }
}

TEST(Reference, UnequalCellsFollowTrueLength) {
  const Geometry geometry{{32, 32, 32}, 16, {}, {{1, 2, 1}}};
  const WholeVolume fog(geometry, one);
  EXPECT_NEAR(centre_pixel(fog, face_on(geometry, 0, 1, white(32)))[0], brightness(1), kExact);
  EXPECT_NEAR(centre_pixel(fog, face_on(geometry, 1, 1, white(32)))[0], brightness(2), kExact);
}

TEST(Reference, AwkwardSizesFollowTrueThickness) {
  for (const Index3& shape : {Index3{33, 17, 9}, Index3{1, 1, 1}}) {
    const WholeVolume fog({shape, 16}, one);
    for (int n = 0; n < 3 * kLevels; ++n) {
      const View view = face_on(fog.geometry(), n % 3, -1, white(16));
      EXPECT_NEAR(centre_pixel(fog, view, static_cast<Level>(n / 3))[0], brightness(shape[n % 3] / 16.0), kExact);
    }
  }
}

TEST(Reference, TheSizeOfTheUnitsDoesNotMatter) {
  for (const double side : {1e-9, 1e22}) {
    const WholeVolume fog({{32, 32, 32}, 16, {}, {{side / 32, side / 32, side / 32}}}, one);
    EXPECT_NEAR(centre_pixel(fog, face_on(fog.geometry(), 2, 1, white(side)))[0], brightness(1), kExact);
  }
}

TEST(Reference, TheNearerColourDominates) {
  const WholeVolume halves(kFog, [](const Index3& at) { return at[0] < 16 ? 0.F : 1.F; });
  const Transfer red_blue{Scale::linear, 16, {{0, {1, 0, 0}, 1}, {1, {0, 0, 1}, 1}}};
  const Rgb from_red = centre_pixel(halves, face_on(kFog, 0, -1, red_blue));
  const Rgb from_blue = centre_pixel(halves, face_on(kFog, 0, 1, red_blue));
  EXPECT_NEAR(from_red[0], brightness(1), 0.5);
  EXPECT_NEAR(from_red[2], brightness(1) / std::numbers::e, 0.5);
  EXPECT_NEAR(from_blue[2], brightness(1), 0.5);
  EXPECT_NEAR(from_blue[0], brightness(1) / std::numbers::e, 0.5);
}

TEST(Reference, CoarseLevelsKeepTheCentroid) {
  const WholeVolume cube(kFog, centred_cube);
  const Reference reference(cube, face_on(kFog, 2, 1, {Scale::linear, 16, {{0, {1, 1, 1}, 0}, {1, {1, 1, 1}, 1}}}));
  for (Level level = 0; level < kLevels; ++level) {
    Vec3 moments{};
    for (int y = 0; y < 65; ++y) {
      for (int x = 0; x < 65; ++x) {
        moments = moments + reference.pixel(uniform_levels(kFog, level), x, y)[0] * Vec3{{1.0 * x, 1.0 * y, 1}};
      }
    }
    EXPECT_NEAR(moments[0] / moments[2], 32, kExact);
    EXPECT_NEAR(moments[1] / moments[2], 32, kExact);
  }
}

TEST(Reference, NoDataAddsNothingAndSpoilsNothingElse) {
  const WholeVolume fog(kFog, [](const Index3& at) {
    if (at == Index3{3, 28, 3}) return INFINITY;
    return at[0] >= 16 && at[1] < 16 && at[2] < 16 ? NAN : 1;
  });
  View view = face_on(kFog, 0, -1, white(32));
  const auto looking_at = [&](double y, double z, Level level) {
    view.camera.position = {{-10, y, z}};
    view.camera.target = {{0, y, z}};
    return centre_pixel(fog, view, level)[0];
  };
  EXPECT_NEAR(looking_at(24, 24, 0), brightness(1), kExact);
  EXPECT_NEAR(looking_at(8, 8, 0), brightness(15 / 32.0), kExact);
  EXPECT_NEAR(looking_at(28, 3, 0), brightness(29 / 32.0), kExact);
  EXPECT_NEAR(looking_at(28, 3, 1), brightness(1), kExact);
}

TEST(Reference, TheCameraMayBeInside) {
  const WholeVolume fog(kFog, one);
  View view{65, 65, {{{16, 16, 16}}, {{32, 16, 16}}, {{0, 0, 1}}, Lens::perspective, 60}, white(32)};
  EXPECT_NEAR(centre_pixel(fog, view)[0], brightness(0.5), kExact);
  const double slope = std::tan(std::numbers::pi / 6) * 64 / 65;
  EXPECT_NEAR(Reference(fog, view).pixel(uniform_levels(kFog, 0), 0, 32)[0], brightness(std::hypot(1, slope) / 2),
              kExact);

  view.camera.position = {{40, 16, 16}};
  view.camera.target = {{50, 16, 16}};
  view.background = {0, 0.5, 1};
  EXPECT_EQ(centre_pixel(fog, view), (Rgb{0, 127.5, 255}));
}

TEST(Reference, ClippedAndMissingBlocksAddNothing) {
  const WholeVolume fog(kFog, one);
  View view = face_on(kFog, 0, 1, white(32));
  view.clip = Box{{{4.5, 0, 0}}, {{100, 32, 32}}};
  std::vector<Level> levels = uniform_levels(kFog, 1);
  EXPECT_NEAR(Reference(fog, view).pixel(levels, 32, 32)[0], brightness(27.5 / 32), kExact);
  levels[7] = kMissing;
  EXPECT_NEAR(Reference(fog, view).pixel(levels, 32, 32)[0], brightness(11.5 / 32), kExact);
}

TEST(Reference, AShellBetweenTwoSamplesShows) {
  const WholeVolume ramp(kFog, [](const Index3& at) { return static_cast<float>(at[0] + 2 * at[1] + 3 * at[2]); });
  const Transfer shell{Scale::linear, 1, {{90.1, {1, 1, 1}, 0}, {90.2, {1, 1, 1}, 10}, {90.3, {1, 1, 1}, 0}}};
  for (Level level = 0; level < kLevels; ++level) {
    for (int axis = 0; axis < 3; ++axis) {
      EXPECT_NEAR(centre_pixel(ramp, face_on(kFog, axis, 1, shell), level)[0], brightness(1.0 / (axis + 1)), kExact);
    }
  }
}

TEST(StepOptics, ALogScaleIsAveragedEvenlyInTheValue) {
  const double top = std::exp(4);
  const Transfer transfer{Scale::log, 1, {{1, {0, 1, 0}, 0}, {top, {1, 1, 0}, 4}}};
  // Opacity is ln v, and red is ln v / 4.
  const double depth = 3 * top + 1, red = (10 * top - 2) / 4;
  const StepOptics optics = step_optics(transfer, top, -1);
  EXPECT_NEAR(optics.opacity, depth / (top + 1), 1e-7);
  EXPECT_NEAR(optics.colour[0], red / depth, 1e-7);
  EXPECT_NEAR(optics.colour[1], 1, 1e-12);
  EXPECT_EQ(step_optics(transfer, 1e9, 1e9).opacity, 4);
}

}  // namespace
}  // namespace dlvr
