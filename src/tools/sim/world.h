// What the simulated nodes share: the clock, the data and its layout, and the truth that manifests are checked against.
#pragma once

#include <deque>
#include <set>

#include "image/score/timestep.h"
#include "tools/bench/dice.h"
#include "tools/sim/scenario.h"
#include "tools/sim/timeline.h"
#include "tools/verify/violation.h"

namespace dlvr {

struct SimMachine {
  std::string name;
  int group = 0;
  double slowdown = 1;
  std::vector<RegionKey> regions;
  bool ever_failed = false;
};

struct SimWorld {
  explicit SimWorld(const Scenario& scenario);

  // Placed by the real placement code, the first time that it is asked for.
  const ReadyTimestep& timestep(uint32_t index);
  double one_way_s(int group, int other_group) const {
    return group == other_group ? 0 : scenario.round_trip_ms / 2000;
  }
  bool holds(HolderId holder, uint32_t timestep, BlockId block, Part part, Level level) const;

  const Scenario scenario;
  const Geometry geometry;
  Timeline timeline;
  Dice dice;
  std::vector<SimMachine> machines;  // By HolderId.
  Violations violations;

 private:
  void add_regions(const TimestepFacts& facts);

  std::map<uint32_t, ReadyTimestep> timesteps_;
  std::set<std::pair<HolderId, RegionKey>> region_copies_;
  std::vector<Replicas> last_layout_;
};

}  // namespace dlvr
