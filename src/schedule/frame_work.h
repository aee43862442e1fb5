// The drawing of one frame: a floor at the coarsest level, and a finer pass. It moves work away from holders that
// decline it, fail or straggle, and falls back to coarser levels where it must.
#pragma once

#include "schedule/picture.h"
#include "schedule/policy.h"

namespace dlvr {

// Effort that a gateway has ordered.
struct WorkTotals {
  double ordered = 0;
  double hedged = 0;  // Of that: second tries, and coarser backups, of work that was still under way.
  double hedge_budget = 0;
};

struct FrameTimes {
  Time arrived;
  Time rescue;  // Refinement is planned to end by this, which leaves time to draw what is late more coarsely.
  Time finish;  // Whatever has come by this is the picture.
};

class FrameWork {
 public:
  FrameWork(std::shared_ptr<const Lineup> lineup, ReadyTimestep timestep, const FrameTimes& times, FleetModel& fleet,
            const SchedulePolicy& policy, WorkTotals& totals, uint64_t seed, Priority floor_priority);

  // No work of this frame is more urgent.
  Priority floor_priority() const { return floor_priority_; }

  // Planning books and sends nothing, so that the frame can still be refused.
  PassPlan plan_floor(Time now) const;
  void start_floor(const PassPlan& plan, Time now);
  void start_refinement(const RefinementTerms& terms);
  // Starts the finer pass with no floor under it, if a floor would not be worth its cost.
  bool start_one_pass(const PassPlan& floor, bool wants_preview, RefinementTerms terms);
  void drop_refinement();
  void drop_all();

  void take(HolderId holder, TaskResult result, Time now);
  void lose(HolderId holder, Time now);
  // `finish` may have come forward since the start.
  void tick(Time now, Time finish);

  // A pass is over when nothing more can come of it.
  bool has_floor() const { return has_floor_; }
  bool is_floor_over() const { return open_[kFloor] == 0; }
  bool is_refining() const { return refining_; }
  bool is_refinement_over() const { return refining_ && open_[kFine] == 0; }
  bool is_refinement_whole() const { return is_refinement_over() && missing_blocks(kFine) == 0; }

  // These leave the manifest's request, seq and `final` to the caller.
  Picture floor_picture(Time now) const { return picture(kFloor, now); }
  Picture best_picture(Time now) const;

  double pending_bytes() const { return dispatcher_.pending_bytes(); }
  Post take_post() { return dispatcher_.take_post(); }

 private:
  enum Pass { kFloor, kFine };

  // A piece of the picture.
  struct Place {
    std::array<bool, 2> in_pass{};
    std::vector<DrawingId> drawings;  // As planned, then ever coarser.
    bool open = true;
  };

  void start(const PassPlan& plan, std::array<bool, 2> in_pass, Priority priority, Time deadline, Time now);
  DrawingId add_drawing(size_t place, const Sketch& sketch, Priority priority, Time deadline);
  void send(DrawingId id, const Sharing& sharing, Priority priority, Time deadline, Time now);
  void attend(DrawingId id, Time now);
  void retry(DrawingId id, Time now);
  void regroup(size_t place, Time now);
  void fall_back(size_t place, Level least, Time now);
  void close(size_t place);
  void hedge_stragglers(Time now);
  void hedge(TaskId task, Priority priority, Time deadline, Time now);
  void rescue(Time now);
  void insure(Time now);

  const Drawing* best_drawing(const Place& place) const;
  size_t missing_blocks(Pass pass) const;
  Picture picture(Pass pass, Time now) const;

  const std::shared_ptr<const Lineup> lineup_;
  const ReadyTimestep timestep_;
  const FrameTimes times_;
  FleetModel& fleet_;
  const SchedulePolicy& policy_;
  WorkTotals& totals_;
  const uint64_t seed_;
  const Priority floor_priority_;
  Dispatcher dispatcher_;
  PassPlan refinement_;
  std::vector<Place> places_;
  std::vector<size_t> place_of_;  // By DrawingId.
  std::array<size_t, 2> open_{};
  bool has_floor_ = false, refining_ = false, rescued_ = false, insured_ = false;
};

}  // namespace dlvr
