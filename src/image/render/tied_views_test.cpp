// Views in round numbers, of fields in round numbers, where rays lie in faces, pass through edges and touch surfaces.
#include <gtest/gtest.h>

#include <random>

#include "image/render/test_picture.h"

namespace dlvr {
namespace {

class TiedViews {
 public:
  explicit TiedViews(uint32_t seed) : random_(seed) {}

  WholeVolume volume() {
    geometry_ = {{any_of({32, 33}), any_of({20, 32}), any_of({17, 32})}, 16};
    geometry_.origin = any_of<Vec3>({{}, {{0.1, -7.3, 100.7}}});
    geometry_.spacing = any_of<Vec3>({{{1, 1, 1}}, {{0.3, 0.3, 0.3}}, {{0.1, 0.1, 0.47}}});
    const float gap = any_of<float>({0, 0, NAN, 1e20});
    return {geometry_, [&](const Index3& at) {
              const int label = (at[0] / 3 + at[1] / 4 + at[2] / 2) % 7;
              return label == 5 ? gap : static_cast<float>(label % 3);
            }};
  }

  View view() {
    View view{any_of({8, 9}), any_of({8, 9})};
    Camera& camera = view.camera;
    const Vec3 forward = direction();
    camera.target = point();
    camera.position = camera.target - any_of({4, 40, 1000}) * geometry_.spacing[0] * forward;
    camera.up = forward[0] == 0 && forward[1] == 0 ? Vec3{{0, 1, 0}} : Vec3{{0, 0, 1}};
    camera.lens = any_of({Lens::perspective, Lens::orthographic});
    camera.opening = camera.lens == Lens::perspective ? any_of({1, 30, 90})
                                                      : view.height * any_of({0.5, 1.0, 4.0}) * geometry_.spacing[0];
    const double opacity = any_of({1.0, 1.0, 1e9});
    view.transfer = {
        Scale::linear, 8 * geometry_.spacing[0], {{0, {1, 0.5, 0}, 0.1}, {1, {0, 0.2, 1}, opacity}, {3, {1, 1, 1}, 4}}};
    if (one_in(2)) view.clip = box();
    if (one_in(4)) view.cut.box = box();
    if (one_in(4)) view.cut.planes = {{point(), direction()}};
    if (one_in(2)) {
      Surface surface{any_of({0.5, 1.0, 2.0}), {0, 0.5, 1}, 0.3};
      if (one_in(2)) surface.fill = any_of({Solid::above, Solid::below});
      view.show({{surface}, {}, view.transfer});
    }
    return view;
  }

  std::vector<Level> levels() {
    std::vector<Level> levels = uniform_levels(geometry_, 0);
    if (one_in(2)) std::ranges::generate(levels, [&] { return random_() % kLevels; });
    return levels;
  }

 private:
  template <class T>
  T any_of(std::initializer_list<T> choices) {
    return choices.begin()[random_() % choices.size()];
  }
  bool one_in(uint32_t count) { return random_() % count == 0; }

  // Along an axis or a diagonal.
  Vec3 direction() {
    Vec3 direction{};
    while (direction == Vec3{}) std::ranges::generate(direction, [&] { return any_of({-1, 0, 0, 1}); });
    return direction;
  }

  Vec3 point() {
    Vec3 point{};
    for (int axis = 0; axis < 3; ++axis) {
      const double voxels = any_of<double>({0, 6, 8.5, 12, 16, 16, 1.0 * geometry_.shape[axis]});
      point[axis] = geometry_.origin[axis] + voxels * geometry_.spacing[axis];
    }
    return point;
  }

  Box box() {
    Box box{};
    for (int axis = 0; axis < 3; ++axis) {
      while (box.min[axis] >= box.max[axis]) box.min[axis] = point()[axis], box.max[axis] = point()[axis];
    }
    return box;
  }

  std::mt19937 random_;
  Geometry geometry_;
};

void expect_right_views(uint32_t seed) {
  SCOPED_TRACE(seed);
  TiedViews tied(seed);
  for (int n = 0; n < 10; ++n) {
    const WholeVolume volume = tied.volume();
    for (int k = 0; k < 100; ++k) {
      const View view = tied.view();
      const std::vector<Level> levels = tied.levels();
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
TEST(TiedViewsTest, EqualTheReference) {
  expect_right_views(GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1);
}

// Each of these seeds has one such view.
TEST(TiedViewsTest, AHitOnABlocksFaceBesideNoData) { expect_right_views(22); }
TEST(TiedViewsTest, ASurfaceThatJustTouchesACut) { expect_right_views(66); }
TEST(TiedViewsTest, ARayThatEntersASolidAtAnEdge) { expect_right_views(79); }
TEST(TiedViewsTest, AHitBetweenTwoHugeValues) { expect_right_views(88); }

}  // namespace
}  // namespace dlvr
