// Plans a frame's passes. It books and sends nothing.
#pragma once

#include <optional>

#include "gateway/plan/bits.h"
#include "gateway/plan/cover.h"

namespace dlvr {

class Planner {
 public:
  Planner(const RankedView& ranked_view, const ReadyTimestep& timestep, const FleetModel& fleet, ViewBias bias = {},
          BitOptions bits = BitOptions())
      : ranked_view_(ranked_view), timestep_(timestep), fleet_(fleet), bias_(bias), bits_(std::move(bits)) {}

  PassPlan plan(const Cuts& cuts, const PassTerms& terms) const;
  // Writes each share's task, which takes as long as it has blocks.
  void write_tasks(PassPlan& plan) const;
  // The best grid, bits and cuts that the tariff allows and the holders can meet, if they are worth replacing a picture
  // with this error.
  std::optional<PassPlan> plan_better(double error, const Tariff& tariff, RayGrid densest, RayGrid sparsest,
                                      const PassTerms& terms) const;
  // What the tariff allows, whether or not the holders can meet it.
  Cuts best_cuts(const Tariff& tariff) const;

  // The mean squared error that is expected of a pass.
  double error_of(const Cuts& cuts) const;
  // A picture with these cuts has shown what its rays lose. Tells whether that says anything about the view.
  bool note_ray_error(const Cuts& cuts, double measured);
  void set_effort_bias(double factor) { bias_.effort = factor; }
  const ViewBias& bias() const { return bias_; }
  const BitOptions& bits() const { return bits_; }
  Seconds demand_of_full_detail() const;

 private:
  double effort_bias_for(const Cuts& cuts) const { return cuts.is_coarsest() ? 1 : bias_.effort; }
  CutTerms cut_terms(const Tariff& tariff) const;
  CutChoice choose(const CutTerms& terms) const;
  double risk_of(const PassPlan& plan, const PassTerms& terms) const;
  std::optional<Rank> first_too_late(const PassPlan& plan, const PassTerms& terms) const;

  const RankedView& ranked_view_;
  const ReadyTimestep& timestep_;
  const FleetModel& fleet_;
  ViewBias bias_;
  BitOptions bits_;
};

}  // namespace dlvr
