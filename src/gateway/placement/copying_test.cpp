#include <gmock/gmock.h>

#include "gateway/placement/fills.h"
#include "gateway/placement/test_links.h"

namespace dlvr {
namespace {

using Chosen = std::function<bool(int)>;

// How much of these holders' links a run used. It is printed, for the manual.
double share_of_links(const LinkSimulation& simulation, double seconds, const Chosen& is_chosen,
                      double at_most = HUGE_VAL) {
  double bytes_per_s = 0;
  for (size_t id = 0; id < simulation.links.size(); ++id) bytes_per_s += is_chosen(id) ? simulation.links[id] : 0;
  const double bytes = static_cast<double>(simulation.copies_made) * simulation.coded_block_bytes();
  const double share = bytes / seconds / std::min(bytes_per_s, at_most);
  std::printf("%lu copies in %.0f s: %.0f%% of the links\n", simulation.copies_made, seconds, 100 * share);
  return share;
}

uint64_t copies_on(const LinkSimulation& simulation, const Chosen& is_chosen) {
  uint64_t copies = 0;
  for (const auto& [id, holding] : count_holdings(simulation.view.block_tables))
    copies += is_chosen(id) ? holding.copies : 0;
  return copies;
}

void lose(LinkSimulation& simulation, const Chosen& is_lost) {
  for (size_t id = 0; id < simulation.links.size(); ++id) {
    if (is_lost(id)) simulation.view.holders[id].presence = HolderView::gone;
  }
}

bool is_in_first_site(int id) { return id % 6 == 0; }

// Gives the share of the links that are left.
double repair_first_site(const LinkScenario& scenario) {
  LinkSimulation simulation(scenario);
  const uint64_t lost = copies_on(simulation, is_in_first_site);
  lose(simulation, is_in_first_site);
  const double seconds = simulation.run();
  EXPECT_EQ(copies_on(simulation, is_in_first_site), 0);
  EXPECT_GE(simulation.copies_made, lost);
  EXPECT_EQ(simulation.copies_wasted, 0);
  return share_of_links(simulation, seconds, std::not_fn(is_in_first_site), 5 * scenario.site_uplink);
}

TEST(Copying, RepairsASiteInTwiceTheLinksTime) { EXPECT_GT(repair_first_site({.timesteps = 32}), 0.5); }

TEST(Copying, RepairsASiteWhoseNeighboursShareUplinks) {
  EXPECT_GT(repair_first_site({.site_uplink = 1.25e9, .seed = 2}), 0.5);
}

TEST(Copying, RepairsASiteOverUnequalLinks) {
  EXPECT_GT(repair_first_site({.holders = 600, .timesteps = 32, .narrowest_link = 4e6, .widest_link = 25e6, .seed = 3}),
            0.5);
}

TEST(Copying, RepairsASiteThoughJobsFail) {
  EXPECT_GT(repair_first_site({.timesteps = 32, .failing_share = 0.05, .seed = 4}), 0.5);
}

TEST(Copying, RepairsASiteOf3000HoldersOverUnequalLinks) {
  EXPECT_GT(repair_first_site({.timesteps = 32, .narrowest_link = 4e6, .widest_link = 25e6, .seed = 3}), 0.5);
}

// In seconds, after two sites are lost.
struct Risk {
  double lasted = 0;    // Some block had only one copy.
  double at_least = 0;  // The holder with the most last copies takes so long to send each once.
  double repair = 0;
};

Risk lose_two_sites(const LinkScenario& scenario) {
  LinkSimulation simulation(scenario);
  const auto is_lost = [](int id) { return id % 6 < 2; };
  lose(simulation, is_lost);
  const auto seconds_to_send_last_copies = [&] {
    std::vector<double> by_holder(scenario.holders);
    for (const BlockTable& block_table : simulation.view.block_tables) {
      for (const Replicas& homes : block_table.replicas().whole()) {
        if (std::ranges::count_if(homes, is_lost) != 2) continue;
        const HolderId last = *std::ranges::find_if_not(homes, is_lost);
        by_holder[last] += simulation.coded_block_bytes() / simulation.links[last];
      }
    }
    return std::ranges::max(by_holder);
  };
  Risk risk{.at_least = seconds_to_send_last_copies()};
  risk.repair = simulation.run([&](const CopyPlan&) {
    if (seconds_to_send_last_copies() > 0) risk.lasted = simulation.now();
  });
  std::printf("at risk for %.0f s of %.0f s, where the links need %.0f s\n", risk.lasted, risk.repair, risk.at_least);
  return risk;
}

// They are a fifth of the work.
TEST(Copying, BlocksWithOneCopyLeftAreSafeLongBeforeTheRest) {
  const Risk risk = lose_two_sites({.holders = 300, .timesteps = 8, .seed = 5});
  EXPECT_LT(risk.lasted, 0.4 * risk.repair);
}

// With so few blocks each, one holder has three times its share of the last copies, and its link sets the pace.
TEST(Copying, BlocksWithOneCopyLeftAreSafeAsSoonAsTheLinksAllowAt3000Holders) {
  const Risk risk = lose_two_sites({.seed = 5});
  EXPECT_LT(risk.lasted, 1.2 * risk.at_least);
}

TEST(Copying, FillsNewcomersAtTheirLinksPaceAndForetellsTheEnd) {
  LinkSimulation simulation({.holders_with_data = 1500, .seed = 6});
  std::vector<double> ends_foretold;
  const double seconds = simulation.run([&](const CopyPlan& plan) {
    if (simulation.progress.copies_made() > plan.copies_to_move / 3 && plan.copies_to_move > 0)
      ends_foretold.push_back(simulation.now() + simulation.progress.seconds_left());
  });
  EXPECT_GT(share_of_links(simulation, seconds, [](int id) { return id >= 1500; }), 0.6);
  EXPECT_EQ(simulation.copies_wasted, 0);
  for (const auto& [id, fill] : measure_fills(simulation.view)) {
    if (id >= 1500) EXPECT_THAT(fill.bytes / fill.share, testing::AllOf(testing::Ge(0.9), testing::Le(1.05))) << id;
  }
  ASSERT_FALSE(ends_foretold.empty());
  EXPECT_THAT(ends_foretold, testing::Each(testing::DoubleNear(seconds, 0.3 * seconds)));
}

TEST(Copying, FillsOneNewcomerAtItsLinksPace) {
  LinkSimulation simulation({.holders_with_data = 2999, .seed = 7});
  EXPECT_GT(share_of_links(simulation, simulation.run(), [](int id) { return id == 2999; }), 0.6);
}

TEST(Copying, DrainsHalfOfTheFleetAtItsLinksPace) {
  LinkSimulation simulation({.seed = 8});
  const auto leaves = [](int id) { return id < 1500; };
  for (int id = 0; leaves(id); ++id) simulation.view.holders[id].draining = true;
  EXPECT_GT(share_of_links(simulation, simulation.run(), leaves), 0.6);
  EXPECT_EQ(copies_on(simulation, leaves), 0);
  EXPECT_EQ(simulation.copies_wasted, 0);
}

TEST(Copying, EachHolderTakesThreeSlowCubesAtATimeOrEightQuickOnes) {
  for (const auto& [job_time_scale, cubes] : {std::pair(1.0, 3), std::pair(0.01, 8)}) {
    LinkSimulation simulation(
        {.holders = 60, .holders_with_data = 54, .timesteps = 1, .job_time_scale = job_time_scale});
    simulation.run();
    EXPECT_THAT(std::span(simulation.most_taken).subspan(54), testing::Each(cubes));
  }
}

TEST(Copying, ASeedReproducesARun) {
  const auto run = [] {
    LinkSimulation simulation({.holders = 60, .timesteps = 1, .failing_share = 0.1});
    lose(simulation, is_in_first_site);
    return std::pair(simulation.run(), count_holdings(simulation.view.block_tables)[1].copies);
  };
  EXPECT_EQ(run(), run());
}

}  // namespace
}  // namespace dlvr
