// Random frames of random trees, with some leaves in parts, against the reference.
#include "image/render/scene_stack.h"

#include <gtest/gtest.h>

#include "common/volume/test_trees.h"
#include "image/render/test_picture.h"
#include "tools/source/refined_volume.h"

namespace dlvr {
namespace {

constexpr double kMostError = 0.3;  // In 8-bit levels.

// Every tier has waves a few voxels long, between -1 and 1.
std::unique_ptr<LazyVolume> waves_on(const PlainTree& tree, double rate) {
  const auto read_leaf = [&tree, rate](BlockId id, const LeafTree& /*tree*/, std::span<float> values) {
    const IndexBox& box = tree.leaves[id].voxels;
    for (int64_t n = 0; n < box.count(); ++n) {
      const auto wave = [at = box.at(n), rate](int axis) {
        return std::sin(rate * (axis + 2) * (at[axis] % 1024) + 1);
      };
      values[n] = static_cast<float>((wave(0) * wave(1) + wave(2)) / 2);
    }
  };
  return std::make_unique<LazyVolume>(
      tree.geometry, std::make_unique<RefinedVolume>(LeafTree(tree.geometry, tree.split), read_leaf, 1e8));
}

struct Kind {
  bool cut = false, surfaces = false, colour_by = false;
};

// Of a place a few leaves wide. Half of them look along an axis, from a corner of a leaf.
View random_view(const Box& leaf, const Kind& kind, std::mt19937_64& random) {
  const double size = std::ranges::min(leaf.max - leaf.min);
  Camera camera{random_point(leaf, random, 2), random_point(leaf, random), {{0.1, 0.2, 1}}, Lens::perspective, 40};
  if (random() % 2) {
    const size_t axis = random() % 3;
    camera.position = camera.target = leaf.min;
    camera.position[axis] += (random() % 2 ? 1.5 : -2) * (leaf.max[axis] - leaf.min[axis]);
    camera.up = {};
    camera.up[(axis + 1) % 3] = 1;
  }
  if (random() % 2) camera.lens = Lens::orthographic, camera.opening = 2.3 * size;
  View view{7, 9, camera, {Scale::linear, 2 * size, {{-0.2, {0, 0, 1}, 0}, {0.3, {0, 1, 0}, 2}, {1, {1, 0, 0}, 1}}}};
  if (kind.cut && random() % 2) {
    view.cut.planes.push_back({random_point(leaf, random), camera.position - camera.target});
  } else if (kind.cut) {
    view.cut.box = Box{random_point(leaf, random), leaf.max + (leaf.max - leaf.min)};
  }
  const Transfer colours{Scale::linear, 1, {{-1, {0, 0, 1}, 0}, {1, {1, 1, 0}, 0}}};
  if (kind.surfaces)
    view.show(
        {{{0.31, {1, 0.5, 0}, 0.4}, {0.6, {0, 1, 1}, 1, Solid::above}}, {{{0, 0.6, 0.8}}, 0.2, 0.6, 0.2}, colours});
  if (kind.colour_by) view.colour_by = {"second", colours};
  return view;
}

std::shared_ptr<const Brick> brick_of(const VoxelSource& field, const BlockTree& tree, const TreeBox& box,
                                      Level level) {
  Voxels voxels{level, tree.voxels_of(box, level, kBorder), {}};
  for (int64_t n = 0; n < voxels.box.count(); ++n)
    voxels.values.push_back(field.voxel_of_tier(box.tier, level, voxels.box.at(n)));
  return make_brick(tree.geometry(box.tier), voxels);
}

// Gives each leaf or part a level in `detail`. Only a few get the finest ones, which take long to read.
std::vector<Light> draw(const BlockTree& tree, const VoxelSource& field, const VoxelSource& second, const View& view,
                        std::mt19937_64& random, Detail& detail) {
  std::vector<TreeBox> boxes;
  tree.for_each_leaf([&](BlockId /*id*/, const TreeBox& leaf) {
    const bool is_in_parts = tree.geometry().block >= kLeastBlockWithParts && random() % 4 == 0;
    std::ranges::copy(is_in_parts ? tree.octants(leaf) : std::vector{leaf}, std::back_inserter(boxes));
  });
  const uint32_t layers = most_layers(boxes);
  std::vector<TreeRange> ranges;
  std::vector<Scene> scenes;
  for (const uint32_t n : front_to_back(tree.geometry(), view.camera, boxes)) {
    const Level level = std::array<Level, 12>{kMissing, 0, 1, 1, 2, 2, 2, 2, 3, 3, 3, 3}[random() % 12];
    detail.set(tree.id_of(boxes[n]), part_of(boxes[n]), level);
    ranges.push_back(TreeRange::of(boxes[n]));
    Scene& scene = scenes.emplace_back(ranges.back().places);
    scene.layers = layers;
    scene.tier_faces = {TierFaces::of(tree, boxes[n])};
    scene.bricks = {level == kMissing ? nullptr : brick_of(field, tree, boxes[n], level)};
    if (view.colour_by) scene.colours = {level == kMissing ? nullptr : brick_of(second, tree, boxes[n], level)};
  }
  const NearZero near(tree.geometry(tree.finest_tier()), view);
  const SceneStack stack(tree.moved_to(near.geometry().origin).geometry(), near.view(), make_optics(view.transfer),
                         ranges, std::move(scenes));
  std::vector<Light> picture(view.width * view.height);
  Stripe stripe;
  for (int index = 0; index < stripe_count(view.height); ++index) {
    stack.draw(index, false, stripe);
    blend_behind(stripe, view, picture);
  }
  return picture;
}

// Set GTEST_RANDOM_SEED, with --gtest_shuffle and --gtest_repeat, to try others.
void check_random_trees(const Kind& kind) {
  const uint64_t first = GTEST_FLAG_GET(shuffle) ? 8 * testing::UnitTest::GetInstance()->random_seed() : 0;
  int tinted = 0;
  for (uint64_t seed = first; seed < first + 8; seed += 2) {
    const PlainTree plain = random_tree(seed);
    const BlockTree tree = BlockTree::parse(plain.geometry, plain.split);
    // An axis that is never refined takes 2^tier steps a voxel.
    if (std::ranges::min(plain.geometry.shape) == 1 && tree.finest_tier() > 5) continue;
    const auto field = waves_on(plain, 0.11), second = waves_on(plain, 0.07);
    std::mt19937_64 random(seed);
    for (int frame = 0; frame < 4; ++frame) {
      const PlainLeaf& leaf = frame % 2 ? *std::ranges::max_element(plain.leaves, {}, &PlainLeaf::tier)
                                        : plain.leaves[random() % plain.leaves.size()];
      const View view = random_view(leaf.bounds, kind, random);
      Detail detail = std::vector<Level>(tree.leaf_count(), kMissing);
      const std::vector<Light> picture = draw(tree, *field, *second, view, random, detail);
      const Reference reference(*field, view, second.get());
      double worst = 0;
      for (int n = 0; n < std::ssize(picture); ++n) {
        const auto [x, y] = place_of_ray(n, view);
        double error = pixel_error(reference, detail, x, y, picture[n]);
        if (error > kMostError) error = std::min(error, error_from_nearest_side(reference, detail, x, y, picture[n]));
        worst = std::max(worst, error);
        tinted += picture[n].transmittance < 0.99;
      }
      EXPECT_LE(worst, kMostError) << "seed " << seed << ", frame " << frame << ", tier " << leaf.tier;
    }
  }
  EXPECT_TRUE(tinted > 100 || GTEST_FLAG_GET(shuffle));
}

TEST(SceneStack, DrawsADeepLeafAsQuicklyAsTheSameBlockOfASmallVolume) {
  const auto effort_at = [](int tier) {
    const double spacing = std::ldexp(1, tier);
    const BlockTree tree(Geometry{{16, 16, 16}, 16, {}, {{spacing, spacing, spacing}}});
    const TreeRange leaf = TreeRange::of(TreeBox::block({}, tier));
    Voxels voxels{0, tree.voxels_of(leaf.first(), 0, kBorder), {}};
    for (int64_t n = 0; n < voxels.box.count(); ++n) voxels.values.push_back(1 + 0.1F * voxels.box.at(n)[0]);
    const View view{
        64, 64, {{{50, 31, 23}}, {{8, 8, 8}}, {{0, 0, 1}}}, {Scale::linear, 16, {{1.2, {}, 0}, {2, {1, 1, 1}, 2}}}};
    const Scene scene{leaf.places, {make_brick(tree.geometry(tier), voxels)}, {}, 300};
    Stripe stripe;
    return SceneStack(tree.geometry(), view, make_optics(view.transfer), {&leaf, 1}, {scene}).draw(4, false, stripe);
  };
  EXPECT_LT(effort_at(24), 1.2 * effort_at(0));
}

TEST(SceneStack, EqualsTheReferenceAtAnyZoom) { check_random_trees({}); }

TEST(SceneStack, EqualsTheReferenceWithCutsAndColours) { check_random_trees({.cut = true, .colour_by = true}); }

TEST(SceneStack, EqualsTheReferenceWithCutSurfaces) { check_random_trees({.cut = true, .surfaces = true}); }

}  // namespace
}  // namespace dlvr
