#pragma once

#include "common/base/share.h"
#include "common/protocol/json.h"
#include "tools/bench/judge.h"
#include "tools/bench/troubles.h"
#include "tools/client/access.h"

namespace dlvr {

struct Benchmark {
  TrafficOptions traffic;
  TroubleOptions troubles;
  std::filesystem::path cluster_dir;  // Needed for troubles.
  // On a local cluster, holders are taken to fail only by the troubles, unless this says otherwise.
  bool holders_may_fail = false;
  int flood_streams = 0;
  JobShare share;                  // Of the users, who are dealt out in turn.
  std::filesystem::path log_file;  // If not empty, what became of each request is written there.
  JudgeOptions judging;            // Its holders are filled in from the cluster.
};

// Plays the traffic and the troubles, then checks every answer. Returns the figures (tools/bench/figures.h), with the
// flooding user's apart, under "flood".
Json run_benchmark(const Benchmark& benchmark, const Access& access, const DatasetState& dataset, Violations& found);

}  // namespace dlvr
