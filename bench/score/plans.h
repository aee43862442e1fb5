#pragma once

#include "image/score/ranking.h"

namespace dlvr {

// Where levels 0, 1 and 2 end in a ranking.
using Cuts = std::array<size_t, kCoarsest>;

constexpr Cuts kAllFinest{SIZE_MAX, SIZE_MAX, SIZE_MAX};

Level level_at(const Cuts& cuts, size_t place);

// The cuts with the least summed error that go at most this share of the way from the effort of level 3 to
// that of level 0.
Cuts best_cuts(const Ranking& ranking, double share);

// The cheapest cuts whose summed error is at most this.
Cuts cuts_to_reach(const Ranking& ranking, double error);

// How far the cuts go from the effort of level 3 (0) to that of level 0 (1).
double share_of_effort(const Ranking& ranking, const Cuts& cuts);

double summed_error(const Ranking& ranking, const Cuts& cuts);
double summed_effort(const Ranking& ranking, Level level);

// Sorted by the error that level 0 removes for each unit of effort, against whichever level gives the best plan.
Ranking order_by_error(const Ranking& ranking, double share);

template <class Part>
double ratio_of_sums(const Ranking& predicted, const Ranking& measured, Part part) {
  double above = 0, below = 0;
  for (const RankedBlock& block : predicted) above += part(block);
  for (const RankedBlock& block : measured) below += part(block);
  return above / below;
}

}  // namespace dlvr
