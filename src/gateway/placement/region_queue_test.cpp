#include "gateway/placement/region_queue.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

namespace dlvr {
namespace {

RegionKey region(Level finest, BlockId corner = 0) { return {{1, 0}, finest, corner}; }

TEST(RegionQueue, BuildsOnceAndSpreadsAsATree) {
  std::vector<HolderId> targets(40);
  std::iota(targets.begin(), targets.end(), 0);
  RegionQueue queue;
  queue.add(region(3), {}, targets);
  std::set<HolderId> have;
  std::vector<size_t> waves;
  for (auto orders = queue.start(); !orders.empty(); orders = queue.start()) {
    waves.push_back(orders.size());
    for (const RegionOrder& order : orders) EXPECT_TRUE(order.source ? have.contains(*order.source) : have.empty());
    for (const RegionOrder& order : orders) {
      have.insert(order.target);
      queue.finish(order, true);
    }
  }
  EXPECT_EQ(waves, (std::vector<size_t>{1, 2, 6, 18, 13}));
  EXPECT_EQ(have.size(), 40);
  EXPECT_FALSE(queue.has_set({1, 0}, 3));
}

TEST(RegionQueue, GivesAHolderTwoOrdersAtATimeCoarsestFirst) {
  RegionQueue queue;
  for (const Level finest : {1, 3, 2}) queue.add(region(finest), {}, {7});
  const auto orders = queue.start();
  ASSERT_EQ(orders.size(), 2);
  EXPECT_EQ(orders[0].region, region(3));
  EXPECT_EQ(orders[1].region, region(2));
  EXPECT_TRUE(queue.start().empty());
  queue.finish(orders[0], true);
  EXPECT_EQ(queue.start().at(0).region, region(1));
}

TEST(RegionQueue, BuildsAgainWhenItsOnlySourceFailsButGivesUpAfterAFailedBuild) {
  RegionQueue queue;
  queue.add(region(1), {9}, {1, 2, 3, 4});
  for (const RegionOrder& order : queue.start()) queue.finish(order, false);
  const auto orders = queue.start();
  ASSERT_EQ(orders.size(), 1);
  EXPECT_FALSE(orders[0].source);
  queue.finish(orders[0], false);
  EXPECT_EQ(queue.regions(), 0);
}

TEST(RegionQueue, KnowsItsSetsAndWhatGoesBeforeEach) {
  RegionQueue queue;
  for (const RegionKey& key : {region(1, 4), region(1, 8), region(3, 16)}) queue.add(key, {}, {7});
  EXPECT_TRUE(queue.has_set({1, 0}, 1));
  EXPECT_FALSE(queue.has_set({1, 0}, 2));
  EXPECT_FALSE(queue.has_set({0, 0}, 1));
  EXPECT_EQ(queue.regions(1), 3);
  EXPECT_EQ(queue.regions(2), 1);
}

TEST(RegionQueue, CancellingKeepsOnlyRunningOrders) {
  RegionQueue queue;
  queue.add(region(1), {}, {1, 2});
  const auto orders = queue.start();
  queue.add(region(2), {}, {3});
  queue.cancel_waiting();
  EXPECT_EQ(queue.regions(), 1);
  queue.finish(orders.at(0), true);
  EXPECT_TRUE(queue.start().empty());
  EXPECT_EQ(queue.regions(), 0);
}

}  // namespace
}  // namespace dlvr
