#include "gateway/placement/region_plan.h"

#include <gmock/gmock.h>

#include <cmath>
#include <map>
#include <random>
#include <set>

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::vector<RegionHost> tenfold_hosts(HolderId count, int groups) {
  std::mt19937 random(count);
  std::vector<RegionHost> hosts;
  hosts.reserve(count);
  for (HolderId id = 0; id < count; ++id) {
    hosts.push_back({id, id % groups, std::pow(10, std::uniform_real_distribution()(random)), true});
  }
  return hosts;
}

std::vector<RegionPlacement> placed(int regions, int copies, std::span<const RegionHost> hosts) {
  std::vector<RegionPlacement> placements(regions);
  place_regions(placements, copies, hosts, 1);
  for (RegionPlacement& placement : placements) placement.have = std::exchange(placement.add, {});
  return placements;
}

TEST(PlaceRegions, GivesEachHostItsShareAndEachRegionEqualSpeedInSeveralGroups) {
  const auto hosts = tenfold_hosts(600, 6);
  double fleet_speed = 0;
  for (const RegionHost& host : hosts) fleet_speed += host.speed;
  for (const auto& [regions, copies] : {std::pair{512, 4}, {64, 10}, {8, 40}}) {
    std::map<HolderId, int> counts;
    std::vector<double> speeds;
    for (const RegionPlacement& region : placed(regions, copies, hosts)) {
      EXPECT_EQ(std::set(region.have.begin(), region.have.end()).size(), copies);
      std::set<int> groups;
      double& speed = speeds.emplace_back();
      for (const HolderId id : region.have) {
        ++counts[id];
        groups.insert(hosts[id].group);
        speed += hosts[id].speed;
      }
      EXPECT_GE(groups.size(), 3);
    }
    for (const RegionHost& host : hosts)
      EXPECT_NEAR(counts[host.id], regions * copies * host.speed / fleet_speed, 0.75);
    EXPECT_LT(std::ranges::max(speeds) / std::ranges::min(speeds), 1.25);
  }
}

TEST(PlaceRegions, UsesEveryHostWhenThereAreFewAndNoneThatCannotTake) {
  auto hosts = tenfold_hosts(7, 3);
  hosts[2].can_take = false;
  for (const RegionPlacement& region : placed(8, 40, hosts)) {
    EXPECT_THAT(region.have, testing::UnorderedElementsAre(0, 1, 3, 4, 5, 6));
  }
}

TEST(PlaceRegions, GivesWhatFastHostsHaveNoRoomForToSlowerOnes) {
  auto hosts = tenfold_hosts(60, 6);
  for (RegionHost& host : hosts) host.room = host.speed > 3 ? 2.5 : 1000;
  std::map<HolderId, int> counts;
  for (const RegionPlacement& region : placed(200, 4, hosts)) {
    EXPECT_EQ(region.have.size(), 4);
    for (const HolderId id : region.have) ++counts[id];
  }
  for (const RegionHost& host : hosts) EXPECT_LE(counts[host.id], host.room);
}

TEST(PlaceRegions, MovesNothingWhenSpeedsChangeAndReplacesOnlyWhatIsLost) {
  auto hosts = tenfold_hosts(60, 6);
  auto regions = placed(64, 10, hosts);
  for (RegionHost& host : hosts) host.speed = 11 - host.speed;
  hosts.pop_back();
  for (RegionPlacement& region : regions) std::erase(region.have, 59);
  place_regions(regions, 10, hosts, 2);
  for (const RegionPlacement& region : regions) {
    EXPECT_EQ(region.have.size() + region.add.size(), 10);
    EXPECT_THAT(region.drop, IsEmpty());
  }
}

// Gives the number of moves until nothing changes any more.
int share_out_fully(std::vector<RegionPlacement>& regions, int copies, std::span<const RegionHost> hosts) {
  for (int moves = 0;;) {
    share_out_regions(regions, hosts, 4);
    int added = 0;
    for (RegionPlacement& region : regions) {
      added += std::ssize(region.add);
      std::ranges::copy(std::exchange(region.add, {}), std::back_inserter(region.have));
    }
    EXPECT_LE(added, 4);
    moves += added;
    if (added == 0 || moves > 1000) return moves;
    place_regions(regions, copies, hosts, 1);
    for (RegionPlacement& region : regions) {
      for (const HolderId id : std::exchange(region.drop, {})) std::erase(region.have, id);
      EXPECT_EQ(region.have.size(), copies);
    }
  }
}

TEST(ShareOutRegions, FillsANewHostOnceItHasSettledAndUndoesNoMove) {
  for (const auto& [count, copies] : {std::pair{512, 4}, {64, 10}, {8, 20}}) {
    auto hosts = tenfold_hosts(60, 6);
    auto regions = placed(count, copies, hosts);
    hosts.push_back({60, 0, 8, true});
    EXPECT_EQ(share_out_fully(regions, copies, hosts), 0);

    double fleet_speed = 0;
    for (const RegionHost& host : hosts) fleet_speed += host.speed;
    hosts.back().settled = true;
    const int moves = share_out_fully(regions, copies, hosts);
    EXPECT_NEAR(moves, 0.7 * count * copies * 8 / fleet_speed, 0.5);
    EXPECT_EQ(std::ranges::count_if(regions, [](auto& region) { return std::ranges::count(region.have, 60); }), moves);
  }
}

TEST(ShareOutRegions, MovesNothingWhenSpeedsWobbleByAQuarter) {
  auto hosts = tenfold_hosts(600, 6);
  auto regions = placed(512, 4, hosts);
  for (RegionHost& host : hosts) {
    host.speed *= host.id % 2 ? 1.25 : 0.75;
    host.settled = true;
  }
  EXPECT_EQ(share_out_fully(regions, 4, hosts), 0);
}

TEST(PlaceRegions, DropsSurplusFromTheMostLoadedHost) {
  const std::vector<RegionHost> hosts{{0, 0, 5, true}, {1, 1, 1, true}, {2, 2, 4, true}};
  std::vector<RegionPlacement> regions{{.have = {0, 1, 2}}};
  place_regions(regions, 2, hosts, 1);
  EXPECT_THAT(regions[0].drop, ElementsAre(1));
  EXPECT_THAT(regions[0].add, IsEmpty());
}

}  // namespace
}  // namespace dlvr
