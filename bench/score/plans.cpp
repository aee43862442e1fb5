#include "plans.h"

#include <algorithm>

namespace dlvr {

Level level_at(const Cuts& cuts, size_t place) { return std::ranges::upper_bound(cuts, place) - cuts.begin(); }

Cuts best_cuts(const Ranking& ranking, double share) {
  // By level: what the first n blocks gain and cost there, against the next coarser level.
  std::array<std::vector<double>, kCoarsest> gain, cost;
  double budget = 0;
  for (const RankedBlock& block : ranking) budget += share * std::max(block.effort[0] - block.effort[kCoarsest], 0.0f);
  for (Level level = 0; level < kCoarsest; ++level) {
    gain[level] = cost[level] = {0};
    for (const RankedBlock& block : ranking) {
      gain[level].push_back(gain[level].back() + block.error[level + 1] - block.error[level]);
      cost[level].push_back(cost[level].back() + std::max(block.effort[level] - block.effort[level + 1], 0.0f));
    }
  }

  Cuts best{};
  double best_gain = -1;
  const ptrdiff_t count = std::ssize(ranking), stride = count / 100 + 1;
  for (ptrdiff_t third = count; third >= 0; third -= stride) {
    for (ptrdiff_t second = third; second >= 0; second -= stride) {
      const double left = budget - cost[2][third] - cost[1][second];
      if (left < 0) continue;
      const size_t first = std::upper_bound(cost[0].begin(), cost[0].begin() + second + 1, left) - cost[0].begin() - 1;
      if (const double sum = gain[0][first] + gain[1][second] + gain[2][third]; sum > best_gain) {
        best_gain = sum;
        best = {first, static_cast<size_t>(second), static_cast<size_t>(third)};
      }
    }
  }
  return best;
}

Cuts cuts_to_reach(const Ranking& ranking, double error) {
  double low = 0, high = 1.001;
  while (high - low > 1e-4) {
    const double middle = (low + high) / 2;
    (summed_error(ranking, best_cuts(ranking, middle)) > error ? low : high) = middle;
  }
  return best_cuts(ranking, high);
}

double share_of_effort(const Ranking& ranking, const Cuts& cuts) {
  double spent = 0, most = 1;
  for (size_t place = 0; place < ranking.size(); ++place) {
    const auto& effort = ranking[place].effort;
    spent += std::max(effort[level_at(cuts, place)] - effort[kCoarsest], 0.0f);
    most += std::max(effort[0] - effort[kCoarsest], 0.0f);
  }
  return spent / most;
}

double summed_error(const Ranking& ranking, const Cuts& cuts) {
  double sum = 0;
  for (size_t place = 0; place < ranking.size(); ++place) sum += ranking[place].error[level_at(cuts, place)];
  return sum;
}

double summed_effort(const Ranking& ranking, Level level) {
  double sum = 0;
  for (const RankedBlock& block : ranking) sum += block.effort[level];
  return sum;
}

Ranking order_by_error(const Ranking& ranking, double share) {
  std::vector<Ranking> orders;
  for (Level level = 1; level < kLevels; ++level) {
    std::ranges::stable_sort(orders.emplace_back(ranking), std::greater(), [&](const RankedBlock& block) {
      return block.error[level] / std::max(block.effort[0] - block.effort[level], 0.02f * block.effort[0] + 1);
    });
  }
  return *std::ranges::min_element(orders, {},
                                   [&](const Ranking& order) { return summed_error(order, best_cuts(order, share)); });
}

}  // namespace dlvr
