// Chooses a frame's next pass. It changes nothing, so it works on a snapshot as well as on the gateway's own model.
#pragma once

#include <stop_token>

#include "gateway/plan/planner.h"
#include "gateway/schedule/pass_context.h"
#include "gateway/schedule/policy.h"

namespace dlvr {

struct FrameTerms {
  bool full_detail = false, every_ray = false;
  bool is_patient = false;  // It can wait for interactive frames.
  int others = 0;           // The frames of the same user that it comes behind.
  ViewBias bias;            // As a view much like it has shown.
  BitOptions bits = BitOptions();
};

// What is remembered of a picture.
struct Shown {
  Cuts cuts;
  double added_error = 0, error_of_holes = 0;
  bool has_holes = false, is_sketch = false, is_cut = false, is_adopted = false;
};

// What a finer pass starts from.
struct Refinement {
  Shown shown;
  RayGrid densest = 0;
  std::optional<Cuts> given_up;     // A pass that has just proved too much.
  std::optional<Seconds> too_much;  // The demand of the last such one.
};

struct PassChoice {
  std::optional<PassPlan> plan;  // Nothing if no better picture is worth its price just now.
  bool asks_again = false;
  std::optional<Seconds> too_much;  // Of the pass that was given up.
};

class PassChooser {
 public:
  // It keeps all these references.
  PassChooser(const RankedView& ranked_view, const ReadyTimestep& timestep, const FleetModel& fleet,
              const FrameTimes& times, const SchedulePolicy& policy, const FrameTerms& terms, uint64_t seed,
              std::stop_token stop = {});

  Planner& planner() { return planner_; }
  const Planner& planner() const { return planner_; }

  PassPlan sketch(Time now) const;
  PassPlan sparsest_sketch(int bits, Priority priority, Time now) const;
  PassChoice finer(const Refinement& from, Time now) const;

  // What to allow for that sketch at this load.
  Duration time_needed(const PassPlan& sketch, Time now) const;
  double margin_for(RayGrid grid) const;
  RayGrid sparsest() const;
  double error_of(const Shown& shown) const { return planner_.error_of(shown.cuts) + shown.added_error; }
  bool is_worth_drawing(const Cuts& cuts, const Shown& shown) const;

 private:
  PassTerms terms_for(Priority priority, Time now) const {
    return {priority, now, times_.safe(now), times_.finish, seed_, stop_};
  }
  Priority background(Time now) const { return priority_when_due_in(times_.finish - now, Priority::background); }

  const RankedView& ranked_view_;
  const FleetModel& fleet_;
  const FrameTimes& times_;
  const SchedulePolicy& policy_;
  const FrameTerms& terms_;
  const uint64_t seed_;
  const std::stop_token stop_;
  Planner planner_;
};

}  // namespace dlvr
