// Covers a view's blocks with partial images, and gives each to holders.
#pragma once

#include <stop_token>

#include "gateway/plan/assign.h"

namespace dlvr {

struct Assignment {
  PieceEstimate estimate;
  Sharing sharing;     // It has no shares if all of a block's holders have failed.
  bool risky = false;  // It is not expected by the pass's target, or only by passing the queues.
};

struct PassTerms {
  Priority priority = Priority::normal;
  Time now;
  Time target;  // By which it should be back.
  Time finish;  // After which it is of no use.
  uint64_t seed = 0;
  std::stop_token stop;  // Ends the planning early, and leaves a plan that is void.
};

// One picture of the whole view.
struct PassPlan {
  Cuts cuts;
  Priority priority = Priority::normal;
  std::vector<Assignment> assignments;  // The finest and most important first.
  Time finish;
  Seconds demand{};
  double bytes = 0;
  Duration ordering{};              // Until its orders have left the gateway. Its other times allow for that.
  bool lacks_cached_parts = false;  // A piece takes long, and fewer bits would give it more holders.

  int trials = 0;  // For the log.
};

// Uses the largest pieces that some holders can draw promptly, since larger pieces make fewer bytes. Books them.
PassPlan cover(Assigner& assigner, const Cuts& cuts, const PassTerms& terms);

}  // namespace dlvr
