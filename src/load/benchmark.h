#pragma once

#include "base/share.h"
#include "client/access.h"
#include "load/judge.h"
#include "load/troubles.h"
#include "protocol/json.h"

namespace dlvr {

struct Benchmark {
  TrafficOptions traffic;
  TroubleOptions troubles;
  std::filesystem::path cluster_dir;  // Needed for troubles.
  int flood_streams = 0;
  JobShare share;                  // Of the users, who are dealt out in turn.
  std::filesystem::path log_file;  // If not empty, what became of each request is written there.
  JudgeOptions judging;            // Its holders are filled in from the cluster.
};

// Plays the traffic and the troubles, then checks every answer. Returns the figures (load/figures.h), with the
// flooding user's apart, under "flood".
Json run_benchmark(const Benchmark& benchmark, const Access& access, const DatasetState& dataset, Violations& found);

}  // namespace dlvr
