// Plans a frame's passes. It books and sends nothing.
#pragma once

#include <optional>

#include "gateway/plan/cover.h"

namespace dlvr {

class Planner {
 public:
  Planner(const RankedView& ranked_view, const ReadyTimestep& timestep, const FleetModel& fleet, RayGrid densest = 0,
          RayGrid sparsest = 0)
      : ranked_view_(ranked_view), timestep_(timestep), fleet_(fleet), densest_(densest), sparsest_(sparsest) {}

  // The whole view at one level, with the sparsest grid.
  PassPlan plan_level(Level level, const PassTerms& terms) const;

  // The best grid and cuts that the tariff allows and the holders can meet, if they are worth more than the pass
  // before. That one is given by its pieces, and may be none.
  std::optional<PassPlan> plan_finer(std::span<const PieceEstimate> before, const Tariff& tariff,
                                     const PassTerms& terms) const;

  Seconds demand_of_full_detail() const;

 private:
  CutTerms cut_terms(std::span<const PieceEstimate> before, const Tariff& tariff) const;
  CutChoice choose(const CutTerms& terms) const;
  PassPlan try_cuts(std::span<const PieceEstimate> before, const Cuts& cuts, const PassTerms& terms) const;
  std::optional<Rank> first_too_late(const PassPlan& plan, const Cuts& before, const PassTerms& terms) const;

  const RankedView& ranked_view_;
  const ReadyTimestep& timestep_;
  const FleetModel& fleet_;
  const RayGrid densest_, sparsest_;
};

}  // namespace dlvr
