#include "common/volume/depth_order.h"

#include <gmock/gmock.h>

#include <numeric>

#include "common/volume/block_tree.h"
#include "common/volume/test_trees.h"

namespace dlvr {
namespace {

// Whether the camera has a ray that passes through `first` and later through `second`. Rays from a point are
// eye + t * way, so two points lie on one if (second - eye) = s * (first - eye) for some s > 1. Parallel rays have
// second = first + s * way for some s > 0. Either way, each axis leaves an interval for s.
bool can_hide(const Box& first, const Box& second, const Camera& camera) {
  const bool is_parallel = camera.lens == Lens::orthographic;
  long double least = is_parallel ? 0 : 1, most = INFINITY;
  const auto require = [&](long double slope, long double bound) {  // That s * slope < bound.
    if (slope > 0) most = std::min(most, bound / slope);
    if (slope < 0) least = std::max(least, bound / slope);
    if (slope == 0 && bound <= 0) most = 0;
  };
  for (int axis = 0; axis < 3; ++axis) {
    const long double eye = camera.position[axis], way = camera.target[axis] - eye;
    if (is_parallel) {
      require(way, second.max[axis] - first.min[axis]);
      require(-way, first.max[axis] - second.min[axis]);
    } else {
      require(first.min[axis] - eye, second.max[axis] - eye);
      require(eye - first.max[axis], eye - second.min[axis]);
    }
  }
  return least < most;
}

// Whole leaves and parts, with some left out, in a random order.
std::vector<TreeBox> some_boxes(const BlockTree& tree, std::mt19937_64& random) {
  std::vector<TreeBox> boxes;
  tree.for_each_leaf([&](BlockId /*id*/, const TreeBox& leaf) {
    if (random() % 16 == 0) {
      std::ranges::copy(tree.octants(leaf), std::back_inserter(boxes));
    } else if (random() % 8 > 0) {
      boxes.push_back(leaf);
    }
  });
  std::ranges::shuffle(boxes, random);
  return boxes;
}

// Holds one box in `stride` against all that follow it. Returns how many pairs lie on a common ray.
int expect_front_to_back(const BlockTree& tree, const Camera& camera, const std::vector<TreeBox>& boxes,
                         size_t stride = 1) {
  std::vector<uint32_t> order = front_to_back(tree.geometry(), camera, boxes);
  std::vector<Box> bounds;
  bounds.reserve(order.size());
  for (const uint32_t n : order) bounds.push_back(tree.bounds_of(boxes[n]));
  int in_line = 0, wrong = 0;
  for (size_t near = 0; near < bounds.size(); near += stride) {
    for (size_t far = near + 1; far < bounds.size(); ++far) {
      in_line += can_hide(bounds[near], bounds[far], camera);
      wrong += can_hide(bounds[far], bounds[near], camera);
    }
  }
  EXPECT_EQ(wrong, 0);
  std::vector<uint32_t> all(boxes.size());
  std::iota(all.begin(), all.end(), 0);
  std::ranges::sort(order);
  EXPECT_EQ(order, all);
  return in_line;
}

class FrontToBack : public testing::TestWithParam<Lens> {};

TEST_P(FrontToBack, PutsNoBoxBeforeOneThatCanHideIt) {
  int in_line = 0;
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937_64 random(seed);
    const PlainTree plain = random_tree(seed);
    const BlockTree tree = BlockTree::parse(plain.geometry, plain.split);
    const Box volume = plain.geometry.bounds_of(plain.geometry.grid());
    const Box finest = std::ranges::max(plain.leaves, {}, &PlainLeaf::tier).bounds;
    for (const Vec3& eye :
         {random_point(volume, random, 3), random_point(volume, random), random_point(finest, random, 2)})
      in_line +=
          expect_front_to_back(tree, {eye, random_point(volume, random), {}, GetParam()}, some_boxes(tree, random));
  }
  EXPECT_GT(in_line, 10'000);
}

TEST_P(FrontToBack, HoldsFromCornersOfLeavesAndAlongAxes) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937_64 random(seed);
    const PlainTree plain = random_tree(seed);
    const BlockTree tree = BlockTree::parse({plain.geometry.shape, plain.geometry.block}, plain.split);
    const Vec3 corner = tree.bounds_of(tree.leaf(random() % tree.leaf_count())).min;
    Vec3 way{};
    way[random() % 3] = random() % 2 ? 1 : -1;
    expect_front_to_back(tree, {corner, corner + way, {}, GetParam()}, some_boxes(tree, random));
  }
}

TEST_P(FrontToBack, HoldsForTheMostLeaves) {
  const Geometry cube{{128, 128, 128}, 16};
  const BlockTree tree =
      BlockTree::parse(cube, PlainTree(cube, [](const PlainLeaf& block) { return block.tier < 3; }).split);
  std::mt19937_64 random(1);
  const Camera camera{{{30.3, 77.1, 101.7}}, {{41, 66, 89}}, {}, GetParam()};
  EXPECT_GT(expect_front_to_back(tree, camera, some_boxes(tree, random), 20'011), 100);
}

TEST_P(FrontToBack, KeepsTheBoxesOfEachCubeTogether) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    const PlainTree plain = random_tree(seed);
    const std::vector<TreeBox> boxes = some_boxes(BlockTree::parse(plain.geometry, plain.split), random);
    const Box volume = plain.geometry.bounds_of(plain.geometry.grid());
    const Camera camera{random_point(volume, random, 0.5), random_point(volume, random), {}, GetParam()};
    const std::vector<uint32_t> order = front_to_back(plain.geometry, camera, boxes);
    for (size_t first = 0; first < order.size(); ++first) {
      const size_t last = first + random() % (order.size() - first);
      const TreeBox cube = boxes[order[first]].joined_with(boxes[order[last]]);
      for (size_t n = first; n <= last; ++n) ASSERT_TRUE(cube.contains(boxes[order[n]])) << "seed " << seed;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Lenses, FrontToBack, testing::Values(Lens::perspective, Lens::orthographic));

}  // namespace
}  // namespace dlvr
