#pragma once

#include <set>

#include "common/node/node.h"
#include "common/protocol/work.h"

namespace dlvr {

// When a holder is told to stop, it asks the gateways for no more work, and first finishes what interactive frames
// wait for. Otherwise each frame under way would lose that part of its detail, with little time left to draw it again.
class Departure {
 public:
  Departure(Node& node, std::function<HolderLoad()> load);

 private:
  Async<> leave();
  bool owes_results() const;

  std::function<HolderLoad()> load_;
  std::set<ConnectionPtr> gateways_;
};

}  // namespace dlvr
