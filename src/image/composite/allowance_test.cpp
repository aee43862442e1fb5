#include "image/composite/allowance.h"

#include <gtest/gtest.h>

#include <random>

#include "common/view/margin.h"
#include "tools/verify/ray_grid.h"

namespace dlvr {
namespace {

// Into boxes of all sizes.
void divide(const IndexBox& box, std::mt19937& random, std::vector<IndexBox>& parts) {
  const int axis = static_cast<int>(random() % 3);
  if (box.count() == 1 || random() % 16 == 0) return parts.push_back(box);
  if (box.size(axis) == 1) return divide(box, random, parts);
  IndexBox near = box, far = box;
  near.high[axis] = far.low[axis] = box.low[axis] + 1 + static_cast<int>(random() % (box.size(axis) - 1));
  divide(near, random, parts);
  divide(far, random, parts);
}

TEST(Allowances, OfTheBoxesThatARayMeetsSumToAtMostOne) {
  const Geometry geometry{{120, 64, 90}, 32};
  std::mt19937 random(1);
  const auto between = [&](double low, double high) { return std::uniform_real_distribution(low, high)(random); };
  double most = 0;
  for (int round = 0; round < 300; ++round) {
    View view{97, 81, {{{between(-99, 200), between(-99, 200), between(-99, 200)}}, {{64, 32, 48}}, {{0, 0, 1}}}};
    if (round % 2) view.camera.lens = Lens::orthographic;
    if (round % 3 == 0) view.camera.position = {{-10, 32, 48}};  // Measured rays then run in the blocks' faces.
    view.camera.opening = round % 3 == 0 ? 81 : between(5, 150);
    if (round % 5 == 0) view.fewer_rays = Size{64, 53};
    if (round % 7 == 0) view.clip = Box{{{20, 16, 5}}, {{100, 48, 70}}};
    std::vector<IndexBox> boxes;
    // Every other pair of rounds has parts, which are blocks of half the edge.
    const Geometry cut{geometry.shape, round % 4 < 2 ? geometry.block : geometry.block / 2};
    const auto depth = static_cast<int16_t>(cut.block < geometry.block);
    divide(cut.grid(), random, boxes);
    const VoxelRays rays(geometry, view);
    const Stripe stripe{round % 6, round % 4, std::vector<PixelQuad>(12 * kQuadsPerColumn)};
    std::vector<double> sums(stripe.quads.size() * kQuadPixels);
    for (const IndexBox& box : boxes) {
      const StripeAllowance allowance =
          Allowances(geometry, view, std::array{TreeRange{box, depth}}, depth ? 8 + 4 + 6 - 2 : 0).of(stripe);
      ASSERT_FLOAT_EQ(allowance.levels, packing_margin(round % 5 == 0));
      ASSERT_GT(std::ranges::min(allowance.shares), 0);
      for (int n = 0; n < std::ssize(sums); ++n) {
        const int x = n / kStripeRows, y = stripe.index * kStripeRows + n % kStripeRows;
        const auto [across, down] = place_of_ray({stripe.first_column * kQuadSide + x, y}, view.pixels(), view.rays());
        const RaySpan span = rays.span_in(rays.through(across, down), cut.bounds_of(box));
        if (span.to > span.from) sums[n] += allowance.shares[x / kQuadSide];
      }
    }
    most = std::max(most, std::ranges::max(sums));
  }
  EXPECT_LE(most, 1 + 1e-6);
  EXPECT_GT(most, 0.95) << "shares could be larger";
}

}  // namespace
}  // namespace dlvr
