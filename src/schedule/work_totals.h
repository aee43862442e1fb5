#pragma once

#include <algorithm>

namespace dlvr {

// The effort that a gateway has ordered, and what that allows it to spend on hedges.
struct WorkTotals {
  static constexpr double kHedgeShare = 0.04;
  // The budget saves up for a burst, and may be overdrawn, but only by this many seconds of the whole fleet.
  static constexpr double kBudgetSeconds = 0.05;

  double ordered = 0;
  double hedged = 0;  // Of that: second tries, and coarser backups, of work that was still under way.
  double hedge_budget = 0;

  void order(double effort) {
    ordered += effort;
    hedge_budget += kHedgeShare * effort;
  }
  void limit_savings(double capacity) { hedge_budget = std::min(hedge_budget, kBudgetSeconds * capacity); }
  bool has_credit(double capacity) const { return hedge_budget > -kBudgetSeconds * capacity; }
};

}  // namespace dlvr
