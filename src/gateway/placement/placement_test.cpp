#include "gateway/placement/placement.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <numeric>
#include <set>

namespace dlvr {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;
using testing::Pointwise;

constexpr double kAmpleRoom = 1e9;
const IndexBox kGrid{{0, 0, 0}, {12, 12, 12}};

// Their speeds differ tenfold.
std::vector<Candidate> fleet(int holders, int groups) {
  std::vector<Candidate> candidates;
  candidates.reserve(holders);
  for (int id = 0; id < holders; ++id) {
    candidates.push_back({static_cast<HolderId>(id), id % groups, std::pow(10, scramble(id) % 100 / 99.0), kAmpleRoom});
  }
  return candidates;
}

size_t groups_of(const Replicas& replicas, const std::vector<Candidate>& by_id) {
  return std::set{by_id[replicas[0]].group, by_id[replicas[1]].group, by_id[replicas[2]].group}.size();
}

bool share_a_holder(const Replicas& a, const Replicas& b) { return std::ranges::find_first_of(a, b) != a.end(); }

TEST(Cubes, CoverEveryBlockOnceAndAreCutOffAtTheFaces) {
  const Geometry geometry{.shape = {80, 48, 16}, .block = 16};
  const Cubes cubes(geometry, 2);
  ASSERT_EQ(cubes.count(), 6);
  EXPECT_THAT(cubes.blocks_of(0), ElementsAre(0, 1, 5, 6));
  EXPECT_THAT(cubes.blocks_of(5), ElementsAre(14));
  for (BlockId block = 0; block < geometry.block_count(); ++block) {
    EXPECT_THAT(cubes.blocks_of(cubes.of(block)), testing::Contains(block));
  }
}

TEST(Cubes, AreSingleBlocksWhenHoldersWouldGetTooFew) {
  const Geometry geometry{.shape = {256, 256, 256}, .block = 32};
  EXPECT_EQ(automatic_cluster_edge(geometry, 16), 2);
  EXPECT_EQ(automatic_cluster_edge(geometry, 17), 1);
}

TEST(Cubes, AreSingleBlocksOf64Megabytes) {
  EXPECT_EQ(automatic_cluster_edge(Geometry{.shape = {8192, 8192, 8192}, .block = 256}, 600), 1);
}

TEST(FairShares, FollowSpeed) {
  const std::vector<Candidate> holders = {{0, 0, 1, 99}, {1, 1, 2, 99}, {2, 2, 3, 99}, {3, 3, 4, 99}, {4, 4, 5, 99}};
  EXPECT_THAT(fair_shares(holders, 50), Pointwise(DoubleNear(1e-6), {10, 20, 30, 40, 50}));
}

TEST(FairShares, GiveAGroupAtMostOneCopyOfEachCube) {
  const std::vector<Candidate> holders = {{0, 0, 30, 999}, {1, 0, 10, 999}, {2, 1, 1, 999}, {3, 2, 1, 999}};
  EXPECT_THAT(fair_shares(holders, 100), Pointwise(DoubleNear(1e-6), {75, 25, 100, 100}));
}

TEST(FairShares, FitTheRoom) {
  const std::vector<Candidate> holders = {{0, 0, 30, 10}, {1, 0, 10, 999}, {2, 1, 1, 999}, {3, 2, 1, 999}};
  EXPECT_THAT(fair_shares(holders, 100), Pointwise(DoubleNear(1e-6), {10, 90, 100, 100}));
}

TEST(FairShares, StretchEveryRoomWhenNothingFits) {
  const std::vector<Candidate> holders = {{0, 0, 1, 3}, {1, 0, 1, 1}, {2, 1, 1, 4}, {3, 2, 1, 4}};
  EXPECT_THAT(fair_shares(holders, 100), Pointwise(DoubleNear(1e-6), {75, 25, 100, 100}));
}

TEST(MakeLayout, SpansThreeGroupsAndKeepsSharesWithinOneCube) {
  for (const auto& [holders, groups] : {std::pair(3, 3), {4, 3}, {7, 7}, {60, 3}, {240, 6}}) {
    const std::vector<Candidate> candidates = fleet(holders, groups);
    std::vector<double> copies(holders);
    for (const Replicas& replicas : make_layout(kGrid, candidates, {}, holders)) {
      ASSERT_EQ(groups_of(replicas, candidates), 3) << holders << " holders";
      for (const HolderId home : replicas) ++copies[home];
    }
    EXPECT_THAT(copies, Pointwise(DoubleNear(1), fair_shares(candidates, kGrid.count())));
  }
}

TEST(MakeLayout, EvensOutTheTriplesSpeeds) {
  const std::vector<Candidate> candidates = fleet(240, 6);
  std::vector<double> speeds;
  for (const Replicas& replicas : make_layout(kGrid, candidates, {}, 1)) {
    speeds.push_back(candidates[replicas[0]].speed + candidates[replicas[1]].speed + candidates[replicas[2]].speed);
  }
  const double mean = std::reduce(speeds.begin(), speeds.end()) / static_cast<double>(speeds.size());
  EXPECT_GT(std::ranges::min(speeds), 0.75 * mean);
}

TEST(MakeLayout, PartsNeighboursAndTimesteps) {
  const std::vector<Replicas> before = make_layout(kGrid, fleet(240, 6), {}, 1);
  const std::vector<Replicas> layout = make_layout(kGrid, fleet(240, 6), before, 2);
  size_t clashes = 0;
  for (CubeId cube = 0; cube < layout.size(); ++cube) {
    clashes += share_a_holder(layout[cube], before[cube]);
    clashes += kGrid.at(cube)[0] > 0 && share_a_holder(layout[cube], layout[cube - 1]);
  }
  EXPECT_LT(clashes, layout.size() / 200);  // Chance would give a tenth.
}

size_t steady_homes(const Replicas& replicas, const std::vector<Candidate>& by_id) {
  return std::ranges::count_if(replicas, [&](HolderId id) { return !by_id[id].part_time; });
}

TEST(MakeLayout, GivesNearlyEveryCubeTheSteadyHomesThatItShouldHave) {
  for (const auto& [part_time, wanted] : {std::pair(60, 2U), {80, 2U}, {120, 1U}, {216, 1U}}) {
    std::vector<Candidate> candidates = fleet(240, 6);
    for (int id = 0; id < part_time; ++id) candidates[id].part_time = true;
    const auto lacks_some = [&](const Replicas& replicas) { return steady_homes(replicas, candidates) < wanted; };
    EXPECT_LT(std::ranges::count_if(make_layout(kGrid, candidates, {}, 1), lacks_some), kGrid.count() / 20)
        << part_time;
  }
}

TEST(UsableReplicas, IncludeASteadyHolderIfThereIsOne) {
  std::vector<Candidate> all = fleet(30, 5);
  for (Candidate& holder : all) holder.part_time = true;
  EXPECT_THAT(usable_replicas({0, 1, 2}, all, 1), testing::Optional(ElementsAre(0, 1, 2)));
  all[6].part_time = all[9].part_time = false;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    const Replicas replicas = *usable_replicas({0, 1, 2}, all, scramble(seed));
    EXPECT_EQ(steady_homes(replicas, all), 1);
    EXPECT_EQ(groups_of(replicas, all), 3);
  }
}

TEST(UsableReplicas, ReplacesOnlyThoseThatAreOutWithTheSameSubstitute) {
  const std::vector<Candidate> all = fleet(30, 5);
  const Replicas preferred = {0, 1, 2};
  EXPECT_EQ(usable_replicas(preferred, all, 1), preferred);
  std::set<HolderId> substitutes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    std::vector<Candidate> usable = all;
    usable.erase(usable.begin() + 1);
    const Replicas replicas = *usable_replicas(preferred, usable, scramble(seed));
    EXPECT_THAT(replicas, ElementsAre(0, testing::Ne(1), 2));
    EXPECT_EQ(groups_of(replicas, all), 3);
    substitutes.insert(replicas[1]);
    std::erase_if(usable, [&](const Candidate& holder) { return holder.id > 15 && holder.id != replicas[1]; });
    EXPECT_EQ(usable_replicas(preferred, usable, scramble(seed)), replicas);
  }
  EXPECT_GT(substitutes.size(), 8);
}

TEST(UsableReplicas, NeedsThreeGroups) {
  EXPECT_EQ(usable_replicas({0, 1, 2}, fleet(30, 2), 1), std::nullopt);
  EXPECT_EQ(usable_replicas({0, 1, 2}, {}, 1), std::nullopt);
}

}  // namespace
}  // namespace dlvr
