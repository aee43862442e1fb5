#include "tools/sim/simulation.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

Scenario small_cluster() {
  Scenario scenario{.grid = 8, .holders = 60, .gateways = 2, .least_slowdown = 2, .most_slowdown = 20};
  scenario.traffic = {.users = 16, .rate = 4, .seconds = 15, .image_side = 512};
  scenario.troubles = {.stragglers = 3, .churn = true};
  return scenario;
}

TEST(Simulation, KeepsEveryPromiseUnderRandomFaults) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    for (const Violation& violation : simulate(random_scenario(seed)).violations) {
      FAIL() << violation.kind << ": " << violation.detail << "\nreplay: dlvr simulate --random 1 --seed " << seed;
    }
  }
}

TEST(Simulation, ASeedReplaysExactly) {
  EXPECT_EQ(simulate(random_scenario(7)).figures, simulate(random_scenario(7)).figures);
}

// Refusing everything would keep every promise too.
TEST(Simulation, ServesWholeFramesDespiteStragglersAndChurn) {
  const SimReport report = simulate(small_cluster());
  EXPECT_TRUE(report.violations.empty());
  EXPECT_EQ(report.figures["served"], report.figures["settled"]);
  EXPECT_EQ(report.figures["with_missing_blocks"], 0);
  EXPECT_GT(report.figures["level_shares"][0], 0.5);
  EXPECT_LT(report.figures["excused_share"], 0.05);
  EXPECT_LT(report.figures["hedged_share"], 0.05);
}

TEST(Simulation, SeeksCostDetailWhereBlocksAreLargeAndCold) {
  Scenario scenario = small_cluster();
  scenario.block = 256;
  scenario.policy = parse_policy("bits:23");
  scenario.cache_mb = 25;
  scenario.disk_mb_per_s = 150;
  const Json without = simulate(scenario).figures;
  scenario.seek_ms = 30;
  const Json with = simulate(scenario).figures;
  EXPECT_GT(without["read_mb_per_frame"], 50);
  EXPECT_LT(with["read_mb_per_frame"], without["read_mb_per_frame"]);
  EXPECT_LT(with["median_db"], without["median_db"]);
}

TEST(Simulation, MessagesTakeHoldersTime) {
  Scenario scenario = small_cluster();
  scenario.traffic.seconds = 5;
  scenario.message_us = 0;
  const Json free = simulate(scenario).figures;
  scenario.message_us = 1000;
  const Json dear = simulate(scenario).figures;
  EXPECT_GT(dear["processor_ms_per_frame"]["holders"].get<double>(),
            free["processor_ms_per_frame"]["holders"].get<double>() + dear["messages_per_frame"].get<double>() / 2);
}

TEST(Simulation, AGatewaysLoopAndCoresTakeTime) {
  Scenario scenario = small_cluster();
  const Json usual = simulate(scenario).figures;
  scenario.gateway_cores = 1;
  EXPECT_GT(simulate(scenario).figures["first_picture_p50_ms"], usual["first_picture_p50_ms"].get<double>() + 5);
  scenario.holders *= 4;
  EXPECT_GT(simulate(scenario).figures["loops_busy_share"], 1.5 * usual["loops_busy_share"].get<double>());
}

Scenario overloaded_cluster() {
  Scenario scenario = small_cluster();
  scenario.least_slowdown = 20;
  scenario.most_slowdown = 200;
  scenario.traffic.users = 200;
  scenario.traffic.rate = 60;
  return scenario;
}

TEST(Simulation, FewerRaysServeAnOverloadWholeAndInTime) {
  const SimReport report = simulate(overloaded_cluster());
  EXPECT_TRUE(report.violations.empty());
  EXPECT_EQ(report.figures["served"], report.figures["settled"]);
  EXPECT_EQ(report.figures["with_missing_blocks"], 0);
}

void expect_refusals_but_no_late_frame(const Scenario& scenario) {
  const SimReport report = simulate(scenario);
  EXPECT_TRUE(report.violations.empty());
  EXPECT_LT(report.figures["served"], report.figures["settled"]);
  EXPECT_GT(report.figures["served"], 60);
  EXPECT_GT(report.figures["level_shares"][3], 0.5);
}

TEST(Simulation, OverloadWithEveryRayCostsDetailAndThenBringsRefusals) {
  Scenario scenario = overloaded_cluster();
  scenario.every_ray = true;
  expect_refusals_but_no_late_frame(scenario);
}

TEST(Simulation, OverloadBeyondTheFewestRaysBringsRefusals) {
  Scenario scenario = overloaded_cluster();
  scenario.core_effort_per_s = 1e7;
  expect_refusals_but_no_late_frame(scenario);
}

}  // namespace
}  // namespace dlvr
