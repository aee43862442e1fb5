// How a plan uses the cache of parts.
#include <gmock/gmock.h>

#include "gateway/plan/planner.h"
#include "gateway/plan/test_fleet.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// A close view of block 0, which would take holders 0 to 2 a second together. Its parts lie on 3 to 8, with 6 bits.
class CachedPartsTest : public testing::Test {
 protected:
  CachedPartsTest() {
    add_test_holders(fleet);
    for (int octant = 0; octant < 8; ++octant) {
      RegionKey bundle = timestep.facts->region(0, Bundles(timestep.facts->tree).bundle_of(0, octant));
      bundle.bits = 6;
      for (const int step : {0, 3}) fleet.add_region(bundle, 3 + (octant + step) % 6);
    }
  }

  static Ranking eight_parts() {
    Ranking ranking(8, {.error = {0, 100, 200, 300}, .effort = {4e6, 2e6, 1e6, 5e5}, .pixels = 1000, .end_stripe = 64});
    for (Part part = 0; part < 8; ++part) ranking[part].part = part;
    return ranking;
  }

  // The tasks of a pass with these bits, and their holders.
  std::vector<std::pair<HolderId, Task>> plan(int bits) {
    std::vector<HolderModel> holders = fleet.holders();
    Assigner assigner(view, timestep, fleet, holders, 1);
    Cuts cuts = Cuts::all_at(0);
    cuts.bits = bits;
    const PassPlan pass = cover(assigner, cuts, {Priority::normal, kTestStart, kTestStart + 1500ms, kTestStart + 2s});
    finish = pass.finish - kTestStart;
    std::vector<std::pair<HolderId, Task>> tasks;
    for (const Assignment& each : pass.assignments) {
      for (const Share& share : each.sharing.shares)
        tasks.emplace_back(share.by.holder, assigner.task_for(each.estimate, assigner.levels_of(each.estimate), share));
    }
    return tasks;
  }

  const ReadyTimestep timestep = test_timestep(256);
  const RankedView view{timestep.facts->geometry, kTestCamera, eight_parts()};
  FleetModel fleet;
  Duration finish{};
};

TEST_F(CachedPartsTest, FewerBitsBuyMoreHolders) {
  for (const int bits : {kEveryBit, 9}) {
    for (const auto& [holder, task] : plan(bits)) EXPECT_TRUE(holder < kCopies && task.is_from_blocks());
  }
  const Duration at_home = finish;
  for (const int bits : {6, 4}) {
    for (const auto& [holder, task] : plan(bits)) {
      EXPECT_EQ(task.from_parts, holder >= kCopies);
      EXPECT_EQ(task.fingerprints.empty(), task.from_parts);
    }
    EXPECT_LT(finish, 0.6 * at_home);
  }
}

TEST_F(CachedPartsTest, BitsThatHardlyShowAreGivenUpForThem) {
  const auto bits_chosen = [&](double error_with_six, double price) {
    const Planner planner(view, timestep, fleet, {}, BitOptions(BitErrors{50, error_with_six}));
    const Tariff tariff{.price = {price}, .room = {9, 9, 9, 9}};
    const PassTerms terms{Priority::normal, kTestStart, kTestStart + 3s, kTestStart + 4s};
    return planner.plan_better(2400, tariff, 0, 0, terms)->cuts.bits;
  };
  EXPECT_EQ(bits_chosen(1, 0.1), 6);
  EXPECT_EQ(bits_chosen(10, 0.1), 9);
  EXPECT_EQ(bits_chosen(1, 0), kEveryBit);
}

TEST_F(CachedPartsTest, ALightBlockStaysWholeUnlessItsHoldersHaveAQueue) {
  for (HolderModel& holder : fleet.holders()) holder.speed *= 10;
  for (const auto& [holder, task] : plan(6)) EXPECT_FALSE(task.from_parts);
  for (HolderId holder = 0; holder < kCopies; ++holder)
    fleet.holders()[holder].processor.book(Priority::normal, 0.8, kTestStart);
  for (const auto& [holder, task] : plan(6)) EXPECT_TRUE(task.from_parts);
  EXPECT_LT(finish, 400ms);
}

TEST_F(CachedPartsTest, TheBlocksOwnHoldersDrawThePartsIfTheCacheIsGone) {
  for (HolderId holder = kCopies; holder < kTestHolders; ++holder) set_standing(fleet, holder, Standing::failed);
  const auto tasks = plan(4);
  EXPECT_EQ(tasks.size(), kCopies);
  for (const auto& [holder, task] : tasks) EXPECT_TRUE(holder < kCopies && task.is_from_blocks());
}

}  // namespace
}  // namespace dlvr
