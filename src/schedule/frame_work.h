// The drawing of one frame: a floor at the coarsest level, and a finer pass. It moves work away from holders that
// decline it or fail, and falls back to coarser levels where it must.
#pragma once

#include "schedule/hedger.h"

namespace dlvr {

class FrameWork {
 public:
  // `times` must outlive it, and may come forward. No work of this frame is more urgent than `floor_priority`.
  FrameWork(std::shared_ptr<const Lineup> lineup, ReadyTimestep timestep, const FrameTimes& times, FleetModel& fleet,
            HedgeRule hedging, WorkTotals& totals, uint64_t seed, Priority floor_priority);

  const Lineup& lineup() const { return *lineup_; }
  Priority floor_priority() const { return floor_priority_; }

  void start_floor(const PassPlan& plan, Time now);
  // Does nothing if the plan is no finer than a floor.
  void start_refinement(PassPlan plan, Time now);
  void drop_refinement();
  void drop_all();

  void take(HolderId holder, TaskResult result, Time now);
  void lose(HolderId holder, Time now);
  void tick(Time now);

  bool has_floor() const { return has_floor_; }
  bool is_floor_over() const { return canvas_.is_over(kFloorPass); }
  bool is_refining() const { return refining_ && !canvas_.is_over(kFinePass); }
  bool is_refinement_whole() const { return refining_ && !is_refining() && canvas_.missing_blocks(kFinePass) == 0; }

  // These leave the manifest's request, seq and `final` to the caller.
  Picture floor_picture(Time now) const { return picture(kFloorPass, now); }
  Picture best_picture(Time now) const;

  Post take_post() { return dispatcher_.take_post(); }

 private:
  enum class Haste { none, if_needed };

  void start(const PassPlan& plan, std::array<bool, 2> in_pass, Due due, Time now);
  void attend(DrawingId id, Time now);
  bool is_spent() const;
  bool is_tried_enough(const Drawing& drawing) const;
  void retry(DrawingId id, Time now);
  void regroup(PlaceId place, Time now);
  bool has_backups_left() const;
  bool may_back_up() const;
  bool may_draw_twice(Time now) const;
  bool fall_back(PlaceId place, Level least, Time now, Haste haste = Haste::if_needed);
  void rescue(Time now);
  void insure(Time now);
  Picture picture(Pass pass, Time now) const;

  const std::shared_ptr<const Lineup> lineup_;
  const ReadyTimestep timestep_;
  const FrameTimes& times_;
  FleetModel& fleet_;
  WorkTotals& totals_;
  const uint64_t seed_;
  const Priority floor_priority_;
  Dispatcher dispatcher_;
  Canvas canvas_;
  Hedger hedger_;
  PassPlan refinement_;  // Without its allotments.
  std::map<DrawingId, Time> resting_;
  size_t planned_tasks_ = 0;
  double planned_effort_ = 0, backup_effort_ = 0;
  bool has_floor_ = false, refining_ = false, rescued_ = false, insured_ = false;
};

}  // namespace dlvr
