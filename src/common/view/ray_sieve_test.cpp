#include "common/view/ray_sieve.h"

#include <gtest/gtest.h>

#include <random>

namespace dlvr {
namespace {

bool meets(const View& view, int column, int row, const Box& box) {
  const CameraAxes axes(view.camera);
  const double x = (2 * (column + 0.5) / view.rays().width - 1) * view.width / view.height;
  const Vec3 offset = axes.half_height * (x * axes.right + (1 - 2 * (row + 0.5) / view.rays().height) * axes.up);
  const bool is_perspective = view.camera.lens == Lens::perspective;
  const Vec3 start = is_perspective ? view.camera.position : view.camera.position + offset;
  const Vec3 way = is_perspective ? axes.forward + offset : axes.forward;
  double enter = 0, leave = HUGE_VAL;
  for (int axis = 0; axis < 3; ++axis) {
    const double a = (box.min[axis] - start[axis]) / way[axis], b = (box.max[axis] - start[axis]) / way[axis];
    enter = std::max(enter, std::min(a, b)), leave = std::min(leave, std::max(a, b));
  }
  return enter <= leave;
}

TEST(RaySieve, KeepsEveryBoxThatARayMeetsAndDropsMostOthers) {
  std::mt19937 random(1);
  const auto between = [&](double low, double high) { return std::uniform_real_distribution(low, high)(random); };
  const auto point = [&](double reach) { return reach * Vec3{{between(-1, 1), between(-1, 1), between(-1, 1)}}; };
  int met = 0, others = 0, others_kept = 0;
  for (int n = 0; n < 2000; ++n) {
    View view{
        50, 70, {point(3), point(0.3), {{0, 0, 1}}, n % 2 ? Lens::perspective : Lens::orthographic, n % 2 ? 50.0 : 3}};
    view.fewer_rays = Size{13, 19};
    const StripeMask stripes = 1 + random() % 7;
    const Vec3 low = point(1);
    const double size = std::exp2(between(-7, 0));
    const Box box{low, low + size * Vec3{{1, between(0.3, 1), between(0.3, 1)}}};
    bool is_met = false;
    for (int ray = 0; ray < 13 * 19; ++ray)
      is_met |= (stripes & stripe_bit(ray / 13 / kStripeRows)) && meets(view, ray % 13, ray / 13, box);
    const bool is_kept = RaySieve(view, stripes).may_meet(box);
    ASSERT_TRUE(is_kept || !is_met) << n;
    met += is_met, others += !is_met, others_kept += is_kept && !is_met;
  }
  EXPECT_GT(met, 300);
  EXPECT_LT(others_kept, others / 5);
}

}  // namespace
}  // namespace dlvr
