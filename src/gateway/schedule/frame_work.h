// The drawing of one frame, in passes. The first is its floor: the whole view at level 3, with few rays. Each later one
// draws again the pieces whose blocks it takes to finer levels, for as long as that is worth its price.
#pragma once

#include <functional>

#include "gateway/plan/planner.h"
#include "gateway/schedule/silent_groups.h"
#include "gateway/schedule/slot_recovery.h"

namespace dlvr {

class FrameWork {
 public:
  struct Wishes {
    bool full_detail = false;
    RayGrid densest = 0, sparsest = 0;  // The second is its floor's.
    bool patient = false;               // It can wait for interactive frames.
    bool beyond_share = false;  // Its detail waits for others': its user has another frame, or see RefusedTrials.
    Priority floor = Priority::urgent;  // At most.
    std::optional<Time> refine_from;
    std::function<bool(double)> may_hold;  // So many bytes of partial images in all.
  };

  // `times` must outlive it, and may move.
  FrameWork(std::shared_ptr<const RankedView> ranked_view, ReadyTimestep timestep, const FrameTimes& times,
            FleetModel& fleet, const SchedulePolicy& policy, WorkTotals& totals, const Wishes& wishes, uint64_t seed);

  const Wishes& wishes() const { return wishes_; }

  // What a floor of thousands of tasks needs at least, found without planning it. Nothing for any other.
  std::optional<Duration> time_for_scattered_floor(Time now);
  // Books and sends nothing, so that the frame can still be refused.
  PassPlan plan_floor(Time now) const;
  // What that floor needs at this load, if the forecast of its own work is taken so many times over.
  Duration time_needed(const PassPlan& floor, double caution, Time now) const;
  // What the floor that was begun still needs, by what its holders have answered so far.
  Duration time_still_needed(Time now) const;
  // Whether that floor, by its holders' answers, takes enough of the fleet to get other frames refused.
  bool has_heavy_floor() const;

  // How far behind their forecasts the holders that still owe that floor were when last heard, if it is urgent.
  Duration floor_delay() const;

  void begin(PassPlan floor, Time now);
  // It can no longer be refused. So whatever its share, what would be a hole is now drawn before others' detail.
  void commit() { recovery_.allow_urgency(); }
  // Keeps only the first pass.
  void stop_refining();
  void drop_all() { passes_.drop_from(0); }

  void take(HolderId holder, TaskResult result, Time now);
  void lose(HolderId holder, Time now);
  void tick(Time now);

  bool is_first_pass_over() const { return passes_.is_over(0); }
  size_t passes_over() const;
  // Whether no better picture will come.
  bool is_over() const;

  // The one with the least expected error. Before the frame's time is up, that is of the passes that are over, and
  // there must be one. It leaves the manifest's request, seq and `final` to the caller.
  Picture best_picture(Time now) const;
  Picture floor_picture(Time now) const { return final_picture(0, now); }
  Picture preview(Time now) const { return passes_.picture(0, times_.arrived, now); }

  // Nothing for a task that it has not ordered.
  std::optional<RayGrid> grid_of(TaskId task) const;
  Outgoing take_outgoing() { return dispatcher_.take_outgoing(); }

 private:
  PassTerms terms_for(Priority priority, Time now) const {
    return {priority, now, times_.safe(now), times_.finish, seed_};
  }
  Priority behind_others(Time now) const { return priority_when_due_in(times_.finish - now, Priority::background); }
  Priority refinement_priority(Time now) const;
  bool takes_what_is_left(Time now) const;
  Tariff tariff(Time now) const;
  std::optional<PassPlan> plan_finer(Time now);
  void refine(Time now);
  void add_pass(PassPlan plan, Time now);
  Picture final_picture(size_t pass, Time now) const;
  LimitedBy limited_by(const Manifest& manifest) const;
  bool is_owed_to_floor(const Attempt& attempt) const {
    return attempt.owed && passes_.slot(passes_.slot_of(attempt.drawing)).pass == 0;
  }
  void follow_moves(Time now);
  void review_all(Time now);
  Duration with_margin(double own_s, const Seconds& more, Priority priority, Time now, double own_backlog_s = 0) const;

  const std::shared_ptr<const RankedView> ranked_view_;
  ReadyTimestep timestep_;
  const FrameTimes& times_;
  FleetModel& fleet_;
  const std::optional<Level> one_level_;
  Wishes wishes_;
  const uint64_t seed_;
  Planner planner_;
  Dispatcher dispatcher_;
  PassTable passes_;
  SlotRecovery recovery_;
  SilentGroups silent_groups_;
  std::optional<Time> refine_at_;  // When to plan another pass, if ever.
  Time reviewed_;
  Seconds last_prices_{};
  bool found_none_alone_ = false;  // No finer pass was worth its price, though the fleet was idle.
  double floor_link_s_ = 0;
  double bytes_ = 0;  // Of all its passes.
};

}  // namespace dlvr
