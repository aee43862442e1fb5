#include "common/volume/block_tree.h"

#include <gmock/gmock.h>

#include <set>

#include "common/base/fault.h"
#include "common/volume/test_trees.h"

namespace dlvr {
namespace {

using testing::ElementsAre;

// The axes along which two boxes share a length, or -1 if they do not even touch. 2 means that they share a face.
int shared_axes(const Box& a, const Box& b) {
  const Box both = overlap(a, b);
  int shared = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (both.min[axis] > both.max[axis]) return -1;
    shared += both.min[axis] < both.max[axis];
  }
  return shared;
}

template <class Holds>
std::vector<BlockId> leaves_where(const PlainTree& plain, Holds holds) {
  std::vector<BlockId> ids;
  for (BlockId id = 0; id < plain.leaves.size(); ++id) {
    if (holds(plain.leaves[id].bounds)) ids.push_back(id);
  }
  return ids;
}

std::vector<BlockId> leaves_meeting(const PlainTree& plain, const Box& box) {
  return leaves_where(plain, [&](const Box& leaf) { return shared_axes(leaf, box) == 3; });
}

void expect_same_leaves(const PlainTree& plain, const BlockTree& tree) {
  ASSERT_EQ(tree.split(), plain.split);
  ASSERT_EQ(tree.leaf_count(), plain.leaves.size());
  ASSERT_EQ(tree.finest_tier(), std::ranges::max(plain.leaves, {}, &PlainLeaf::tier).tier);
  BlockId next = 0;
  tree.for_each_leaf([&](BlockId id, const TreeBox& leaf) {
    ASSERT_EQ(id, next++);
    const PlainLeaf& wanted = plain.leaves[id];
    ASSERT_EQ(leaf, TreeBox::block(wanted.at, wanted.tier));
    ASSERT_EQ(tree.leaf(id), leaf);
    ASSERT_EQ(tree.id_of(leaf), id);
    ASSERT_EQ(tree.voxels_of(leaf), wanted.voxels);
    ASSERT_EQ(tree.bounds_of(leaf), wanted.bounds);
    ASSERT_EQ(tree.geometry(leaf.tier).bounds_of(tree.blocks_of(leaf)), wanted.bounds);
  });
  ASSERT_EQ(next, plain.leaves.size());
}

void expect_same_neighbours(const PlainTree& plain, const BlockTree& tree, BlockId id) {
  const Box own = plain.leaves[id].bounds;
  const auto touches = [&](const Box& other) { return other != own && shared_axes(own, other) >= 0; };
  ASSERT_EQ(tree.neighbours(id), leaves_where(plain, touches));
}

void expect_same_leaf_at(const PlainTree& plain, const BlockTree& tree, const Vec3& point) {
  const std::vector<BlockId> wanted = leaves_where(plain, [&](const Box& leaf) { return holds_point(leaf, point); });
  ASSERT_LE(wanted.size(), 1);
  ASSERT_EQ(tree.leaf_at(point), wanted.empty() ? std::nullopt : std::optional(wanted.front()));
}

template <class Check>
void for_random_trees(Check check) {
  for (uint64_t seed = 0; seed < 200 && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const PlainTree plain = random_tree(seed);
    check(plain, BlockTree::parse(plain.geometry, plain.split));
  }
}

auto is_refused_as(const char* cause) { return testing::ThrowsMessage<Fault>(testing::HasSubstr(cause)); }

TEST(BlockTree, NumbersLeavesDepthFirstWithoutChildrenOutsideTheVolume) {
  // The second block has 4 voxels along x, so its children fill only its low half. Nothing is refined along z.
  const BlockTree tree = BlockTree::parse({{20, 16, 1}, 16, {{0, 0, 5}}, {{1, 1, 3}}}, "010100");
  ASSERT_EQ(tree.leaf_count(), 4);
  EXPECT_THAT((std::array{tree.leaf(0), tree.leaf(1), tree.leaf(2), tree.leaf(3)}),
              ElementsAre(TreeBox::block({0, 0, 0}), TreeBox::block({2, 0, 0}, 1), TreeBox::block({4, 2, 0}, 2),
                          TreeBox::block({4, 3, 0}, 2)));
  EXPECT_EQ(tree.geometry(2), (Geometry{{80, 64, 1}, 16, {{0, 0, 5}}, {{0.25, 0.25, 3}}}));
  EXPECT_EQ(tree.bounds_of(tree.leaf(3)), (Box{{{16, 12, 5}}, {{20, 16, 8}}}));
  EXPECT_EQ(tree.voxels_of(tree.leaf(1), 0, kUploadMargin), (IndexBox{{24, 0, 0}, {40, 24, 1}}));
}

TEST(BlockTree, WithNoSplitsIsTheDenseGrid) {
  const Geometry geometry{{75, 100, 40}, 16, {{-3, 2, 10}}, {{0.5, 1, 2}}};
  const BlockTree tree(geometry);
  EXPECT_TRUE(tree.is_uniform());
  EXPECT_EQ(tree, BlockTree::parse(geometry, std::string(geometry.block_count(), '0')));
  for (BlockId id = 0; id < geometry.block_count(); ++id) {
    ASSERT_EQ(tree.leaf(id).at, geometry.block_at(id));
    for (Level level = 0; level < kLevels; ++level) {
      const IndexBox cube = geometry.cell_around(geometry.block_at(id), level ? region_edge(16, level) : 1);
      const TreeBox region = tree.region_around(tree.leaf(id), level);
      ASSERT_EQ(tree.blocks_of(region), cube);
      ASSERT_EQ(tree.id_of(region), geometry.block_id(cube.low));
      ASSERT_EQ(tree.voxels_of(region, level, 1), geometry.voxels_of(cube, level, 1));
    }
  }
}

TEST(BlockTree, RandomTreesHaveEveryAwkwardKind) {
  std::set<int> finest_tiers, flat_axes;
  for_random_trees([&](const PlainTree& plain, const BlockTree& tree) {
    finest_tiers.insert(tree.finest_tier());
    if (!tree.is_uniform()) flat_axes.insert(std::ranges::count(plain.geometry.shape, 1));
  });
  EXPECT_THAT(finest_tiers, testing::IsSupersetOf({0, 1, 2, 3, 23, 24, 25, 26}));
  EXPECT_THAT(flat_axes, testing::IsSupersetOf({0, 1, 2}));
}

TEST(BlockTree, HasThePlainTreesLeaves) { for_random_trees(expect_same_leaves); }

TEST(BlockTree, FindsNeighboursOfAnyTier) {
  for_random_trees([](const PlainTree& plain, const BlockTree& tree) {
    for (BlockId id = 0; id < tree.leaf_count(); ++id) expect_same_neighbours(plain, tree, id);
  });
}

TEST(BlockTree, GivesAPointOnAFaceToTheLeafAboveIt) {
  for_random_trees([](const PlainTree& plain, const BlockTree& tree) {
    std::mt19937_64 random(1);
    for (const PlainLeaf& leaf : plain.leaves) {
      Vec3 just_below = leaf.bounds.min;
      double& moved = just_below[random() % 3];
      moved = std::nextafter(moved, -INFINITY);
      for (const Vec3& point : {leaf.bounds.min, leaf.bounds.max, just_below, random_point(leaf.bounds, random, 1)})
        expect_same_leaf_at(plain, tree, point);
    }
    EXPECT_EQ(tree.leaf_at({{NAN, NAN, NAN}}), std::nullopt);
  });
}

TEST(BlockTree, FindsTheLeavesInABox) {
  for_random_trees([](const PlainTree& plain, const BlockTree& tree) {
    std::mt19937_64 random(1);
    for (const PlainLeaf& leaf : plain.leaves) {
      const Box& other = plain.leaves[random() % plain.leaves.size()].bounds;
      const Vec3 point = random_point(leaf.bounds, random, 2), size = leaf.bounds.max - leaf.bounds.min;
      for (const Box& box : {leaf.bounds, Box{leaf.bounds.min, other.max}, Box{point, point + 1.5 * size}})
        ASSERT_EQ(tree.leaves_in(box), leaves_meeting(plain, box));
    }
  });
}

TEST(BlockTree, FindsTheLeavesInAGroupOrAFinerBlock) {
  for_random_trees([](const PlainTree& plain, const BlockTree& tree) {
    tree.for_each_leaf([&](BlockId id, const TreeBox& leaf) {
      const TreeBox root = TreeBox::block(leaf.ancestor(0).at);
      for (const TreeBox& group : {leaf.group(1), leaf.group(2), leaf.group(16), root.group(16)}) {
        const std::vector<BlockId> wanted = leaves_meeting(plain, tree.bounds_of(group));
        ASSERT_TRUE(group.contains(leaf));
        ASSERT_EQ(tree.leaves_in(group), wanted);
        ASSERT_EQ(tree.id_of(group), wanted.front());
      }
      if (leaf.tier == tree.finest_tier()) return;
      ASSERT_THAT(tree.leaves_in(leaf.child(0)), ElementsAre(id));
    });
  });
}

TEST(BlockTree, CutsALeafIntoThePartsThatHoldVoxels) {
  for_random_trees([](const PlainTree& plain, const BlockTree& tree) {
    tree.for_each_leaf([&](BlockId id, const TreeBox& leaf) {
      const std::vector<PlainLeaf> wanted = plain.eighths(leaf.at, leaf.tier, plain.geometry.block / 2);
      const std::vector<TreeBox> parts = tree.octants(leaf);
      ASSERT_EQ(parts.size(), wanted.size());
      int64_t coarsest_voxels = 0;
      for (size_t n = 0; n < parts.size(); ++n) {
        const TreeBox& part = parts[n];
        ASSERT_TRUE(part.is_part() && tree.octants(part).empty());
        ASSERT_EQ(tree.voxels_of(part), wanted[n].voxels);
        ASSERT_EQ(tree.bounds_of(part), wanted[n].bounds);
        ASSERT_EQ(tree.id_of(part), id);
        ASSERT_EQ(part.group(1), leaf);
        ASSERT_EQ(leaf.octant(part.octant_number()), part);
        coarsest_voxels += tree.voxels_of(part, kCoarsest).count();
      }
      ASSERT_EQ(coarsest_voxels, tree.voxels_of(leaf, kCoarsest).count());
    });
  });
}

TEST(BlockTree, JoinsTwoLeavesInTheSmallestCube) {
  for_random_trees([](const PlainTree& /*plain*/, const BlockTree& tree) {
    std::mt19937_64 random(1);
    tree.for_each_leaf([&](BlockId /*id*/, const TreeBox& leaf) {
      const TreeBox other = tree.leaf(random() % tree.leaf_count()), cube = leaf.joined_with(other);
      ASSERT_TRUE(cube.contains(leaf) && cube.contains(other));
      for (int n = 0; n < 8; ++n) ASSERT_FALSE(cube.octant(n).contains(leaf) && cube.octant(n).contains(other));
    });
  });
}

TEST(BlockTree, IsEqualOnlyWithTheSameSplitsInTheSamePlace) {
  const Geometry row{{32, 1, 1}, 16};
  const BlockTree tree = BlockTree::parse(row, "1000");
  EXPECT_EQ(tree, BlockTree::parse(row, "1000"));
  EXPECT_NE(tree, BlockTree::parse(row, "0100"));
  EXPECT_NE(tree, BlockTree(row));
  const BlockTree moved = tree.moved_to({{5, 0, 0}});
  EXPECT_NE(tree, moved);
  EXPECT_EQ(moved.bounds_of(moved.leaf(1)), (Box{{{13, 0, 0}}, {{21, 1, 1}}}));
}

TEST(BlockTree, TakesTheMostLeavesAndRefusesOneMore) {
  const Geometry cube{{128, 128, 128}, 16};
  const PlainTree plain(cube, [](const PlainLeaf& block) { return block.tier < 3; });
  ASSERT_EQ(plain.leaves.size(), 262'144);
  const BlockTree tree = BlockTree::parse(cube, plain.split);
  expect_same_leaves(plain, tree);
  for (BlockId id = 0; id < tree.leaf_count(); id += 26'211) {
    expect_same_neighbours(plain, tree, id);
    expect_same_leaf_at(plain, tree, plain.leaves[id].bounds.max);
  }

  const Geometry row{{16 << 16, 1, 1}, 16};
  const std::string full = PlainTree(row, [](const PlainLeaf& block) { return block.tier < 2; }).split;
  EXPECT_EQ(BlockTree::parse(row, full).leaf_count(), 262'144);
  EXPECT_THAT([&] { BlockTree::parse(row, full.substr(0, full.size() - 1) + "100"); }, is_refused_as("262144 leaves"));
}

TEST(BlockTree, RefusesATreeThatIsCutShortOrTooLong) {
  for_random_trees([](const PlainTree& plain, const BlockTree& /*tree*/) {
    for (const size_t size : {size_t{0}, plain.split.size() / 2, plain.split.size() - 1})
      EXPECT_THAT([&] { BlockTree::parse(plain.geometry, plain.split.substr(0, size)); }, is_refused_as("cut short"));
    EXPECT_THAT([&] { BlockTree::parse(plain.geometry, plain.split + "0"); }, is_refused_as("too long"));
  });
}

TEST(BlockTree, RefusesOtherCharacters) {
  EXPECT_THAT([] { BlockTree::parse({{32, 1, 1}, 16}, "0 0"); }, is_refused_as("character 2"));
}

TEST(BlockTree, RefusesATreeThatIsTooDeep) {
  const auto parse = [](const Geometry& geometry, int tiers) {
    const auto is_split = [&](const PlainLeaf& block) { return block.at == Index3{} && block.tier < tiers; };
    return BlockTree::parse(geometry, PlainTree(geometry, is_split).split);
  };
  const std::pair<Geometry, int> deepest[] = {{{{1024, 16, 1}, 16}, 20},
                                              {{{16, 1025, 1}, 16}, 19},
                                              {{{2, 2, 2}, 256}, 29},
                                              {{{1, 1, 1}, 16}, 29},
                                              {{.shape = {16, 16, 16}, .spacing = {{1, 0x1p-1020, 1}}}, 2}};
  for (const auto& one : deepest) {
    const BlockTree tree = parse(one.first, one.second);
    EXPECT_EQ(tree.finest_tier(), one.second);
    EXPECT_EQ(tree.id_of(TreeBox::block({}).group(16)), 0);
    EXPECT_THAT([&] { BlockTree::parse(one.first, std::string(one.second + 1, '1')); }, is_refused_as("too deep"));
  }
}

}  // namespace
}  // namespace dlvr
