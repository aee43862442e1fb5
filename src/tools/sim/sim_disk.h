#pragma once

#include "holder/queue/fetcher.h"
#include "tools/sim/scenario.h"

namespace dlvr {

// What a holder reads for its tasks, and what that takes. A small brick is read whole. Of a large one, the index comes
// first, and then the tiles that the task needs and the cache lacks.
class SimDisk {
 public:
  // Gives the share of a brick's voxels that a job needs.
  using Need = std::function<double(const Job&, const BrickKey&)>;

  SimDisk(const Scenario& scenario, BrickCache& cache, Need need)
      : scenario_(scenario), cache_(cache), need_(std::move(need)) {}

  FetchState look_up(const Job& job, Fetch& fetch) const;
  // Fills in the step's bytes, state and wait, and gives the seconds of one core that it takes.
  double read(ReadStep& step);

 private:
  struct Tiles;

  const Scenario& scenario_;
  BrickCache& cache_;
  const Need need_;
  BrickKey last_read_;
};

}  // namespace dlvr
