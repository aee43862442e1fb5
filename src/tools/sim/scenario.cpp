#include "tools/sim/scenario.h"

#include "tools/bench/dice.h"

namespace dlvr {

Scenario random_scenario(uint64_t seed) {
  Dice dice(seed);
  const auto pick = [&](auto... options) { return std::array{options...}[dice.below(sizeof...(options))]; };
  Scenario scenario{.grid = pick(1, 3, 5, 8),
                    .block = pick(16, 32, 256),
                    .cluster_edge = pick(0, 1, 2),
                    .region_copies = pick("0,0,0", "1,2,3", "4,10,40"),
                    .holders = pick(8, 12, 24, 60),
                    .gateways = pick(1, 2, 3),
                    .groups = pick(3, 6),
                    .least_slowdown = pick(1.0, 2.0, 12.0),
                    .disk_mb_per_s = pick(150.0, 5000.0),
                    .gateway_mbit = pick(100.0, 1000.0),
                    .round_trip_ms = pick(0.0, 40.0, 80.0)};
  scenario.most_slowdown = 10 * scenario.least_slowdown;
  scenario.traffic = {.rate = pick(1.0, 4.0, 12.0),
                      .seconds = 12,
                      .drag_share = pick(0.05, 0.4),
                      .image_side = pick(33, 256, 1024),
                      .limit_ms = pick(100, 400, 2000, 2000, 6000),
                      .seed = seed};
  scenario.traffic.users = 2 + 2 * scenario.traffic.rate * seconds_per_request(scenario.traffic);
  scenario.troubles = {.stragglers = dice.below(3), .churn = dice.chance(0.7)};
  scenario.stalls_per_s = pick(0.0, 0.5, 2.0);
  scenario.losses_per_s = pick(0.0, 0.5);
  scenario.flooding_streams = pick(0, 0, 4);
  scenario.message_us = pick(0.0, 40.0, 200.0);
  return scenario;
}

}  // namespace dlvr
