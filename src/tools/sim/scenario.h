#pragma once

#include "gateway/schedule/policy.h"
#include "tools/bench/traffic.h"
#include "tools/bench/troubles.h"

namespace dlvr {

// A simulated cluster and what happens to it. The defaults are 600 slowed holders that share one large machine.
struct Scenario {
  int grid = 32;  // Blocks along each side.
  int block = 32;
  int sample_block = 16;  // Summaries come from a supernova with the same grid in blocks of this edge.
  uint32_t timesteps = 2;
  int cluster_edge = 0;  // 0: as a real cluster would choose.
  std::string region_copies = "3,10,110";

  int holders = 600, gateways = 6, groups = 6;
  int gateway_cores = 8;  // Beside its loop's.
  double core_effort_per_s = 4.5e8;
  double message_us = 200;  // Of a core, for each message that a holder takes or sends. Heartbeats are free.
  double least_slowdown = 12, most_slowdown = 120;
  double disk_mb_per_s = 5000, seek_ms = 0;
  double cache_mb = 100;
  double link_mbit = 100, gateway_mbit = 1000, round_trip_ms = 40;
  double flattery = 1;  // By which a probe overrates a gateway's link.

  TrafficOptions traffic;
  TroubleOptions troubles{.stragglers = 30, .churn = true};
  double stalls_per_s = 0;   // Holders that go silent for up to 4 s, and then carry on.
  double losses_per_s = 0;   // Holders that come back without some of their copies.
  int flooding_streams = 0;  // Of one more user, each with a request under way at all times.
  SchedulePolicy policy;
  bool every_ray = false;  // In every request.
  bool trace = false;      // Prints a line for each picture.
};

// A small cluster in which everything, faults included, follows from the seed.
Scenario random_scenario(uint64_t seed);

}  // namespace dlvr
