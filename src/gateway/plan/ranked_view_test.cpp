#include "gateway/plan/ranked_view.h"

#include <gtest/gtest.h>

#include <set>

#include "common/tiles/tile_index.h"
#include "common/volume/test_trees.h"
#include "gateway/plan/test_fleet.h"

namespace dlvr {
namespace {

// No side is a power of two, or a whole number of blocks.
const Geometry kAwkward{{75, 100, 40}, 16, {{-3, 2, 10}}, {{0.5, 1, 2}}};

// How far along the ray it enters the box, if it passes through.
std::optional<double> entry_distance(const Box& box, const Vec3& start, const Vec3& direction) {
  double enter = 0, leave = INFINITY;
  for (int axis = 0; axis < 3; ++axis) {
    const double to_min = (box.min[axis] - start[axis]) / direction[axis];
    const double to_max = (box.max[axis] - start[axis]) / direction[axis];
    enter = std::max(enter, std::min(to_min, to_max));
    leave = std::min(leave, std::max(to_min, to_max));
  }
  return leave - enter > 1e-9 ? std::optional(enter) : std::nullopt;
}

// The places in depth order of the blocks that a ray meets, as it meets them.
std::vector<size_t> places_met(const RankedView& ranked_view, const Vec3& start, const Vec3& direction) {
  const auto entries = ranked_view.entries(ranked_view.whole());
  std::map<double, size_t> met;
  for (size_t place = 0; place < entries.size(); ++place) {
    const Box box = kAwkward.bounds_of(IndexBox::of(entries[place].at));
    if (const auto distance = entry_distance(box, start, direction)) met[*distance] = place;
  }
  std::vector<size_t> places;
  places.reserve(met.size());
  for (const auto& [distance, place] : met) places.push_back(place);
  return places;
}

class RankedViewRays : public testing::TestWithParam<Lens> {
 protected:
  Vec3 point_in(const Box& box, double beyond = 0) {
    Vec3 point;
    for (int axis = 0; axis < 3; ++axis) {
      point[axis] = std::uniform_real_distribution(box.min[axis] - beyond, box.max[axis] + beyond)(random);
    }
    return point;
  }

  void expect_depth_order(const Camera& camera) {
    const RankedView ranked_view(kAwkward, camera, made_up_ranking(kAwkward, 80, random()));
    size_t longest = 0;
    for (int ray = 0; ray < 200; ++ray) {
      const Vec3 through = point_in(bounds), along = unit(camera.target - camera.position);
      const std::vector<size_t> places = camera.lens == Lens::perspective
                                             ? places_met(ranked_view, camera.position, through - camera.position)
                                             : places_met(ranked_view, through - 1000 * along, along);
      ASSERT_TRUE(std::ranges::is_sorted(places)) << testing::PrintToString(places);
      longest = std::max(longest, places.size());
    }
    EXPECT_GE(longest, 3);
  }

  std::mt19937_64 random{1};
  const Box bounds = kAwkward.bounds_of(kAwkward.grid());
};

TEST_P(RankedViewRays, MeetBlocksInDepthOrderFromOutsideAndInside) {
  for (int view = 0; view < 100; ++view) {
    expect_depth_order({point_in(bounds, view % 2 ? 150 : 0), point_in(bounds), {{0, 0, 1}}, GetParam()});
  }
}

TEST_P(RankedViewRays, MeetBlocksInDepthOrderFromABlocksCornerAlongAnAxis) {
  const Vec3 corner = kAwkward.bounds_of(IndexBox::of({2, 4, 1})).min;
  for (const double step : {-1, 1}) expect_depth_order({corner, corner + Vec3{{0, step, 0}}, {{0, 0, 1}}, GetParam()});
}

INSTANTIATE_TEST_SUITE_P(Lenses, RankedViewRays, testing::Values(Lens::perspective, Lens::orthographic));

void expect_splits_down_to_blocks(const BlockTree& tree, const RankedView& ranked_view, const Piece& piece) {
  const auto entries = ranked_view.entries(piece);
  const TreeBox cube = entries.front().joined_with(entries.back());
  const auto is_in_cube = [&](const RankedView::Entry& entry) { return cube.contains(entry); };
  EXPECT_TRUE(std::ranges::all_of(entries, is_in_cube));
  EXPECT_EQ(std::ranges::count_if(ranked_view.entries(ranked_view.whole()), is_in_cube), piece.size());
  if (tree.is_uniform()) {
    IndexBox tight = tree.blocks_of(entries.front());
    for (const RankedView::Entry& entry : entries) tight = enclosing(tight, tree.blocks_of(entry));
    EXPECT_EQ(piece.box, tight);
  }
  size_t next_entry = 0;
  ranked_view.for_each_scene(piece, [&](const TreeRange& scene, std::span<const RankedView::Entry> own) {
    EXPECT_EQ(own.data(), &entries[std::exchange(next_entry, next_entry + own.size())]);
    EXPECT_TRUE(tree.is_uniform() || scene.places.count() <= 8 * std::ssize(own));
    for (const RankedView::Entry& entry : own)
      EXPECT_TRUE(scene.places.contains(IndexBox::of(entry.at)) && scene.box_at(entry.at) == entry);
  });
  EXPECT_EQ(next_entry, entries.size());
  if (piece.size() == 1) return;

  const std::vector<Piece> parts = ranked_view.split(piece);
  ASSERT_TRUE(parts.size() >= 2 && parts.size() <= 8);
  uint32_t next = piece.begin;
  for (const Piece& part : parts) {
    ASSERT_EQ(std::exchange(next, part.end), part.begin);
    expect_splits_down_to_blocks(tree, ranked_view, part);
  }
  EXPECT_EQ(next, piece.end);
}

TEST(RankedView, SplitsIntoAlignedCubesThatHoldEachBlockOnce) {
  for (const size_t visible : {1, 2, 9, 60, 105}) {
    const RankedView ranked_view(kAwkward, kTestCamera, made_up_ranking(kAwkward, visible, visible));
    std::set<Rank> ranks;
    for (const RankedView::Entry& entry : ranked_view.entries(ranked_view.whole())) {
      EXPECT_EQ(kAwkward.block_id(entry.at), ranked_view.ranking()[entry.rank].id);
      ranks.insert(entry.rank);
    }
    EXPECT_EQ(ranks.size(), visible);
    expect_splits_down_to_blocks(kAwkward, ranked_view, ranked_view.whole());
  }
}

TEST(RankedView, SplitsLeavesAndPartsOfManyTiersLikewise) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const PlainTree plain = random_tree(seed);
    const BlockTree tree = BlockTree::parse(plain.geometry, plain.split);
    Ranking ranking;
    for (BlockId id = 0; id < tree.leaf_count(); id += 1 + id % 3 / 2) {
      for (const TreeBox& box : id % 4 == 0 ? tree.octants(tree.leaf(id)) : std::vector{tree.leaf(id)})
        ranking.push_back({.id = id, .part = part_of(box)});
    }
    const RankedView ranked_view(tree, kTestCamera, ranking);
    ASSERT_EQ(ranked_view.whole().size(), ranking.size());
    expect_splits_down_to_blocks(tree, ranked_view, ranked_view.whole());
  }
}

TEST(RankedView, MarksSumTheRankingFromNothingToAllOfIt) {
  const Geometry large{{256, 256, 64}, 16};
  for (const size_t visible : {0, 1, 1000}) {
    const RankedView ranked_view(large, kTestCamera, made_up_ranking(large, visible, 1));
    EXPECT_EQ(ranked_view.marks().front().rank, 0);
    EXPECT_EQ(ranked_view.marks().back().rank, visible);
    for (const RankedView::Mark& mark : ranked_view.marks()) {
      double effort = 0;
      for (Rank rank = 0; rank < mark.rank; ++rank) effort += ranked_view.ranking()[rank].effort[1];
      EXPECT_DOUBLE_EQ(mark.effort[0][1], effort);
    }
  }
}

TEST(RankedView, CountsAPartialImageForEachRegionAndMoreWhereAFinerLevelSplitsOne) {
  const Geometry geometry{{1024, 512, 512}, 32};
  const RankedView ranked_view(geometry, kTestCamera, made_up_ranking(geometry, geometry.block_count(), 1));
  const auto pieces = [](const RankedView::Mark& mark) {
    return std::array{mark.added[3].pieces, mark.added[2].pieces, mark.added[1].pieces, mark.added[0].pieces};
  };
  ASSERT_EQ(ranked_view.marks()[1].rank, 1);
  EXPECT_EQ(pieces(ranked_view.marks()[1]), (std::array<double, 4>{1, 7, 7, 7}));
  EXPECT_EQ(pieces(ranked_view.marks().back()), (std::array<double, 4>{2, 16 - 2, 128 - 16, 1024 - 128}));
}

}  // namespace
}  // namespace dlvr
