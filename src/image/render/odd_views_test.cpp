// Views from on or a hair beside the faces, edges and corners of blocks, in media so dense that a hair shows.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "image/render/test_picture.h"

namespace dlvr {
namespace {

class OddViews {
 public:
  explicit OddViews(uint32_t seed) : random_(seed) {}

  Geometry geometry() {
    Geometry geometry{{any_of({16, 33, 48}), any_of({20, 32}), any_of({9, 32, 40})}, 16};
    if (one_in(3)) geometry.origin = {{any_of({-16.0, 0.1}), 0, any_of({3.0, -100.7})}};
    if (one_in(3)) geometry.spacing = {{any_of({1.0, 0.3}), any_of({1.0, 2.0}), any_of({0.5, 1.7})}};
    return geometry;
  }

  View view(const Geometry& geometry) {
    View view{any_of({1, 1, 2, 3, 5}), any_of({1, 1, 2, 3, 9})};
    Camera& camera = view.camera;
    camera.position = point(geometry);
    camera.target = point(geometry);
    if (one_in(2)) camera.target = camera.position + Vec3{{slope(), slope(), slope()}};
    if (length(camera.target - camera.position) < 0.5) camera.target[random_() % 3] += 1;
    do {
      camera.up = {{any_of({0.0, 0.0, 1.0}), any_of({0.0, 0.0, 1.0}), any_of({0.0, 1.0})}};
    } while (length(cross(unit(camera.target - camera.position), camera.up)) < 0.1);
    if (one_in(3)) camera.lens = Lens::orthographic;
    camera.opening = any_of({1e-4, 0.01, 1.0, 16.0, 32.0, 48.0, 90.0, 170.0});
    if (one_in(3)) {
      const Vec3 one = point(geometry), other = point(geometry);
      Box& clip = view.clip.emplace();
      for (int axis = 0; axis < 3; ++axis)
        std::tie(clip.min[axis], clip.max[axis]) = std::minmax(one[axis], other[axis]);
    }
    const double opacity = any_of({1.0, 30.0, 1e3, 1e5, 1e5, 1e8, 1e12, 1e12});
    view.transfer = {Scale::linear, 16, {{0, {1, 0.5, 0}, opacity}, {1, {0, 0.2, 1}, opacity}}};
    return view;
  }

  std::vector<Level> levels(const Geometry& geometry) {
    std::vector<Level> levels = uniform_levels(geometry, static_cast<Level>(random_() % kLevels));
    if (one_in(2)) std::ranges::generate(levels, [&] { return one_in(3) ? kMissing : random_() % kLevels; });
    return levels;
  }

 private:
  template <class T>
  T any_of(std::initializer_list<T> choices) {
    return choices.begin()[random_() % choices.size()];
  }
  bool one_in(uint32_t count) { return random_() % count == 0; }
  double fraction() { return random_() * 0x1p-32; }
  double hair() { return one_in(2) ? 0 : any_of({-1, 1}) * std::pow(10, -2 - 9 * fraction()); }
  double slope() { return any_of({-1, 0, 0, 1}) + hair(); }

  Vec3 point(const Geometry& geometry) {
    Vec3 point{};
    for (int axis = 0; axis < 3; ++axis) {
      const double side = geometry.shape[axis];
      const double voxels = any_of({-40.0, -8.0, 0.0, 0.0, 16.0, 16.0, 32.0, side, side + 24, side * fraction()});
      point[axis] = geometry.origin[axis] + (voxels + hair()) * geometry.spacing[axis];
    }
    return point;
  }

  std::mt19937 random_;
};

class OddViewsTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

void expect_right_views(uint32_t seed) {
  SCOPED_TRACE(seed);
  OddViews odd(seed);
  for (int n = 0; n < 10; ++n) {
    const Geometry geometry = odd.geometry();
    const WholeVolume volume(
        geometry, [](const Index3& at) { return 0.5 + 0.5 * std::sin(0.3 * at[0] + 0.2 * at[1] - 0.25 * at[2]); });
    for (int k = 0; k < 300; ++k) {
      const View view = odd.view(geometry);
      const std::vector<Level> levels = odd.levels(geometry);
      const std::vector<Light> picture = draw_picture(volume, view, levels, k % 2 ? 1 : 4);
      const Reference reference(volume, view);
      for (int pixel = 0; pixel < std::ssize(picture); ++pixel) {
        const int x = pixel % view.width, y = pixel / view.width;
        const double error = error_from_nearest_side(reference, levels, x, y, picture[pixel]);
        ASSERT_LT(error, 0.3) << "volume " << n << ", view " << k << ", pixel " << pixel;
      }
    }
  }
}

// Set GTEST_RANDOM_SEED, with --gtest_shuffle and --gtest_repeat, to try others.
TEST_P(OddViewsTest, EqualTheReference) {
  expect_right_views(GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1);
}

// Each seed has one: an eye right beside a block, a grazing ray in doubles, and one in floats.
TEST_P(OddViewsTest, PixelsThatHangOnALastBitEqualTheReference) {
  for (const uint32_t seed : {161, 238, 242}) expect_right_views(seed);
}

TEST_P(OddViewsTest, AnEyeAHairInsideADenseBlockSeesThatHair) {
  const WholeVolume fog({{32, 32, 32}, 16}, [](const Index3&) { return 1.0f; });
  for (const double hair : {0.0, 1e-12, 1e-10, 3e-8, 1e-5}) {
    for (const double slope : {1.0, 1e-6}) {
      const double opacity = slope / std::max(hair, 1e-12), alpha = hair > 0 ? 1 - std::exp(-std::hypot(1, slope)) : 0;
      const Camera camera{{{hair, 0, 7}}, {{hair - slope, 1, 7}}, {{0, 0, 1}}};
      const View view{1, 1, camera, {Scale::linear, 1, {{1, {1, 1, 1}, opacity}}}};
      for (Level level = 0; level < kLevels; ++level) {
        const Light drawn = draw_picture(fog, view, uniform_levels(fog.geometry(), level), 1)[0];
        EXPECT_NEAR(255 * drawn.colour[0], 255 * alpha, 0.3) << hair << ", " << slope << ", " << int{level};
      }
    }
  }
}

// Looks along y from a hair below the plane of centres at x = 8.5, past which there is no data. Floats cannot draw the
// first block, because of a huge value that no ray of the picture's one row meets.
double worst_error_beside_no_data(Lens lens, int width) {
  const WholeVolume volume({{16, 32, 32}, 16}, [](const Index3& at) {
    return at[0] == 9 ? NAN : at[0] == 2 && at[1] == 3 && at[2] % 16 == 8 ? 1e38f : 1.0f;
  });
  const Vec3 eye{{8.5 - 2e-8, -100, 14}};
  const Camera camera{eye, eye + Vec3{{0, 1, 0}}, {{1, 0, 0}}, lens, 1};
  const View view{width, 1, camera, {Scale::linear, 32, {{1, {1, 1, 1}, 1}}}};
  const std::vector<Level> levels = uniform_levels(volume.geometry(), 0);
  const std::vector<Light> picture = draw_picture(volume, view, levels, 1);
  const Reference reference(volume, view);
  double worst = 0;
  for (int x = 0; x < width; ++x) worst = std::max(worst, error_from_nearest_side(reference, levels, x, 0, picture[x]));
  return worst;
}

TEST_P(OddViewsTest, RaysFromAnEyeBesideAPlaneKeepToOneSideOfNoData) {
  EXPECT_LT(worst_error_beside_no_data(Lens::perspective, 15), 0.3);
}

TEST_P(OddViewsTest, ParallelRaysBesideAPlaneKeepToOneSideOfNoData) {
  EXPECT_LT(worst_error_beside_no_data(Lens::orthographic, 15), 0.3);
}

// The rays run beside planes, or lean from them by a hair, or come back to them every few steps. Some blocks take
// doubles for a huge value. Each pixel is held to its own ray, since floats and doubles must agree on every sample.
TEST_P(OddViewsTest, ParallelRaysNearPlanesTakeTheirOwnSideOfNoData) {
  const WholeVolume volume({{33, 48, 33}, 16}, [](const Index3& at) {
    if (at == Index3{2, 3, 2} || at == Index3{18, 36, 18}) return 1e38f;
    return (at[0] / 3 + at[1] / 5 + at[2] / 2) % 3 == 0 ? NAN : 1.0f;
  });
  const Transfer fog{Scale::linear, 16, {{1, {1, 1, 1}, 1}}};
  for (const Vec3& forward : {Vec3{{0, 1, 0}}, Vec3{{0, -1, 0}}, Vec3{{0, 1, 0.37}}, Vec3{{1e-9, 1, -1e-9}},
                              Vec3{{1.3e-7, 1, 0}}, Vec3{{0.6, 0.8, 0}}, Vec3{{0, std::sqrt(0.75), 0.5}}}) {
    for (const double hair : {-3e-6, -4e-7, -3e-8, 3e-8, 4e-7}) {
      for (const Level level : {0, 1}) {
        for (const double pitch : {1.0, 0.125}) {
          const double plane = (level == 0 ? 16.5 : 17) + hair;
          const Vec3 target{{plane, 24.237, plane}};
          const View view{17, 17, {target - 60 * forward, target, {{0, 0, 1}}, Lens::orthographic, 17 * pitch}, fog};
          const std::vector<Level> levels = uniform_levels(volume.geometry(), level);
          const std::vector<Light> picture = draw_picture(volume, view, levels, 2);
          const Reference reference(volume, view);
          for (int n = 0; n < std::ssize(picture); ++n) {
            const int x = n % view.width, y = n / view.width;
            ASSERT_NEAR(picture[n].transmittance, reference.trace(levels, x, y).transmittance, 0.3 / 255)
                << forward[0] << ", " << forward[2] << "; " << hair << ", " << int{level} << ", " << pitch << ", " << n;
          }
        }
      }
    }
  }
}

// This ray leaves a face at a slope of 3e-12, so the eye's last bit must not decide how far it runs in dense fog.
TEST_P(OddViewsTest, ALastBitOfTheCameraChangesTheReferenceLittle) {
  const WholeVolume fog({{32, 32, 32}, 16}, [](const Index3&) { return 1.0f; });
  const auto red_from = [&](double x) {
    const View view{1, 1, {{{x, 0, 7}}, {{32 + 1e-10, 32, 7}}, {{0, 0, 1}}}, {Scale::linear, 1, {{1, {1, 1, 1}, 500}}}};
    EXPECT_LT(worst_error(fog, view, uniform_levels(fog.geometry(), 0), 1), 0.3);
    return Reference(fog, view).pixel(uniform_levels(fog.geometry(), 0), 0, 0)[0];
  };
  const double inside = std::nextafter(32.0, 0.0);
  EXPECT_NEAR(red_from(inside), red_from(std::nextafter(inside, 0.0)), 2);
}

INSTANTIATE_TEST_SUITE_P(Targets, OddViewsTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace dlvr
