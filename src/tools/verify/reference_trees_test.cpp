// The reference with fewer bits, with parts, and on refined timesteps.
#include <gtest/gtest.h>

#include "common/volume/test_trees.h"
#include "tools/source/refined_volume.h"
#include "tools/source/synthetic.h"
#include "tools/verify/reference.h"
#include "tools/verify/test_views.h"

namespace dlvr {
namespace {

// In opaque fog, a pixel is 255 * (value - low) / (high - low).
double value_seen(float voxel, int bits, double low, double high) {
  const WholeVolume fog(kFog, [&](const Index3& /*at*/) { return voxel; });
  const View view = face_on(kFog, 0, 1, {Scale::linear, 1e-3, {{low, {0, 0, 0}, 1}, {high, {1, 1, 1}, 1}}});
  return std::lerp(low, high, Reference(fog, view).pixel({uniform_levels(kFog, 2), bits}, 20, 20)[0] / 255);
}

TEST(Reference, RoundsVoxelsToTheMiddleOfWhatTheirBitsLeaveOpen) {
  EXPECT_NEAR(value_seen(1, 4, 0, 2), 1.03125, 1e-12);
  EXPECT_NEAR(value_seen(1.0624F, 4, 0, 2), 1.03125, 1e-12);
  EXPECT_NEAR(value_seen(1.0625F, 4, 0, 2), 1.09375, 1e-12);
  EXPECT_NEAR(value_seen(-7.9F, 2, -8, 0), -7.5, 1e-12);
  EXPECT_NEAR(value_seen(1, 22, 0, 2), 1 + 0x1p-23, 1e-12);
  EXPECT_NEAR(value_seen(1, kEveryBit, 0, 2), 1, 1e-12);
  EXPECT_NEAR(value_seen(1e-39F, 4, -1e-38, 1e-38), 0, 1e-50);
  EXPECT_EQ(value_seen(INFINITY, 4, 0, 2), 0) << "no data stays so";
}

View view_from_around(const Box& bounds, std::mt19937_64& random, const Transfer& transfer) {
  return {6, 6, {random_point(bounds, random, 1), random_point(bounds, random), {{0.1, 0.2, 1}}}, transfer};
}

const Transfer kGlow{Scale::log, 30, {{0.001, {0, 0, 1}, 0}, {0.1, {0, 1, 0}, 2}, {10, {1, 0, 0}, 5}}};

TEST(Reference, DrawsPartsAsBlocksOfHalfTheEdge) {
  const Geometry large{{64, 40, 50}, 32}, small{large.shape, 16};
  const std::vector<float> values = read_voxels(Nova(large.shape), {{}, large.shape}).values;
  const WholeVolume in_parts(large, values), whole(small, values);
  std::mt19937_64 random(1);
  std::vector<Level> levels(small.block_count());
  Detail parts = uniform_levels(large, 0);
  for (BlockId id = 0; id < levels.size(); ++id) {
    const auto [x, y, z] = small.block_at(id);
    levels[id] = static_cast<Level>(static_cast<int>(random() % 5) - 1);
    parts.set(large.block_id({x / 2, y / 2, z / 2}), static_cast<Part>(x % 2 + y % 2 * 2 + z % 2 * 4), levels[id]);
  }
  for (int n = 0; n < 40; ++n) {
    const View view = view_from_around(large.bounds_of(large.grid()), random, kGlow);
    ASSERT_EQ(Reference(in_parts, view).pixel(parts, 2, 3), Reference(whole, view).pixel(levels, 2, 3)) << n;
  }
}

std::unique_ptr<LazyVolume> refined(const PlainTree& tree, const RefinedVolume::ReadLeaf& read_leaf) {
  return std::make_unique<LazyVolume>(
      tree.geometry, std::make_unique<RefinedVolume>(LeafTree(tree.geometry, tree.split), read_leaf, 1e8));
}

TEST(Reference, DrawsATreeThatIsSplitEverywhereAsItsFinestTier) {
  const PlainTree tree({{10, 12, 1}, 16, {{1, 2, 3}}, {{2, 3, 5}}}, [](const auto& block) { return block.tier < 2; });
  const Geometry finest{{40, 48, 1}, 16, {{1, 2, 3}}, {{0.5, 0.75, 5}}};
  const Nova nova(finest.shape);
  const WholeVolume whole(finest, read_voxels(nova, {{}, finest.shape}).values);
  const auto leaves = refined(tree, [&](BlockId id, const LeafTree& /*tree*/, std::span<float> values) {
    nova.read(tree.leaves[id].voxels, values);
  });
  std::mt19937_64 random(2);
  for (int n = 0; n < 60; ++n) {
    const Box bounds = finest.bounds_of(finest.grid());
    View view = view_from_around(bounds, random, kGlow);
    if (n % 3 == 0) view.cut.box = Box{bounds.min, random_point(bounds, random)};
    const std::vector<Level> levels = uniform_levels(finest, static_cast<Level>(n % kLevels));
    ASSERT_EQ(Reference(*leaves, view).pixel(levels, 2, 3), Reference(whole, view).pixel(levels, 2, 3)) << n;
  }
}

// The length of a camera's axis that lies in a box.
double length_inside(const Camera& camera, const Box& box) {
  const Vec3 way = unit(camera.target - camera.position);
  double from = 0, to = HUGE_VAL;
  for (int axis = 0; axis < 3; ++axis) {
    const double a = (box.min[axis] - camera.position[axis]) / way[axis],
                 b = (box.max[axis] - camera.position[axis]) / way[axis];
    from = std::max(from, std::min(a, b)), to = std::min(to, std::max(a, b));
  }
  return std::max(to - from, 0.0);
}

TEST(Reference, MeetsTheLeavesOfAnyTreeInOrderAndForTheirTrueLengths) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    const PlainTree tree = random_tree(seed);
    const auto fog = refined(tree, [](BlockId, const LeafTree&, std::span<float> all) { std::ranges::fill(all, 1); });
    std::mt19937_64 random(seed);
    View view = view_from_around(tree.geometry.bounds_of(tree.geometry.grid()), random, white(1));
    view.camera.target = random_point(std::ranges::max(tree.leaves, {}, &PlainLeaf::tier).bounds, random);
    const Reference reference(*fog, view);
    std::vector<double> lengths(tree.leaves.size());
    double reached = 0;
    for (const Crossing& crossing : reference.crossings(std::vector<Level>(tree.leaves.size()), 2.5, 2.5)) {
      const Geometry tier = fog->tree().geometry(crossing.tier);
      const double step = std::ranges::min(tier.spacing), skipped = steps_before_volume(tier, view.camera);
      EXPECT_GE(step * (skipped + crossing.enter), reached - 1e-11) << seed;
      reached = step * (skipped + crossing.leave);
      lengths[crossing.block] += step * (crossing.leave - crossing.enter);
    }
    for (size_t id = 0; id < lengths.size(); ++id)
      ASSERT_NEAR(lengths[id], length_inside(view.camera, tree.leaves[id].bounds), 1e-10) << seed << " " << id;
  }
}

}  // namespace
}  // namespace dlvr
