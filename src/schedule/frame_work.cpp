#include "schedule/frame_work.h"

#include <algorithm>

#include "schedule/crowd.h"

namespace dlvr {
namespace {

// Without a bound, declined work would circle among overloaded holders and keep them so. A drawing is given up after
// this many timeouts. Once its frame has sent this many times the tasks that it planned, one timeout is enough, unless
// nothing coarser stands behind it.
constexpr size_t kMostTimeouts = 18, kMostLastTries = 5, kMostTasksPerPlanned = 2, kSpareTasks = 100;
constexpr Duration kShortestTask = std::chrono::milliseconds(20);

// Giving up the coarsest level would leave a hole, so it only rests before each further try.
constexpr Duration kShortestRest = std::chrono::milliseconds(150);
constexpr int kRestsInTimeLeft = 3;

// A fallback must be expected within this share of the time that is left, since little stands behind it.
constexpr double kSafeShare = 0.8;

// A piece that would lose more mean squared error than this by falling back may pass the queues whatever the budget.
constexpr double kPreciousStake = 0.3;
// One that would lose less than this is backed up at the coarsest level, which is the cheapest and the surest.
constexpr double kNotableStake = 0.01;

// Backups are urgent, so in a crowd they push out other frames' refinement, which calls for more backups. There a
// frame's backups stop at this share of its own effort.
constexpr double kBackupShareInCrowd = 0.08;

}  // namespace

FrameWork::FrameWork(std::shared_ptr<const Lineup> lineup, ReadyTimestep timestep, const FrameTimes& times,
                     FleetModel& fleet, HedgeRule hedging, WorkTotals& totals, uint64_t seed, Priority floor_priority)
    : lineup_(std::move(lineup)),
      timestep_(std::move(timestep)),
      times_(times),
      fleet_(fleet),
      totals_(totals),
      seed_(seed),
      floor_priority_(floor_priority),
      dispatcher_(*lineup_, timestep_, times, fleet, totals, seed, floor_priority),
      canvas_(*lineup_, dispatcher_),
      hedger_(dispatcher_, canvas_, fleet, totals, hedging) {}

void FrameWork::start_floor(const PassPlan& plan, Time now) {
  has_floor_ = true;
  // One that is less urgent than it may be leaves time to be hurried.
  start(plan, {true, false}, plan.priority > floor_priority_ ? Due::rescue : Due::finish, now);
}

void FrameWork::start_refinement(PassPlan plan, Time now) {
  if (plan.cuts.is_floor()) return;
  refining_ = true;
  canvas_.share_with_floor(plan);
  start(plan, {false, true}, Due::rescue, now);
  plan.allotments = {};
  refinement_ = std::move(plan);
}

void FrameWork::start(const PassPlan& plan, std::array<bool, 2> in_pass, Due due, Time now) {
  std::vector<DrawingId> unassigned;
  // Holders take tasks in the order given, so the hopeful ones go last and displace nothing.
  for (const bool late : {false, true}) {
    for (const Allotment& allotment : plan.allotments) {
      if (allotment.late != late) continue;
      const DrawingId id = canvas_.add_drawing(canvas_.add_place(in_pass), allotment.sketch, plan.priority, due);
      if (late && plan.priority != Priority::urgent) {
        dispatcher_.send(id, allotment.sharing, plan.priority, due, now);
      } else {
        dispatcher_.order(id, allotment.sharing, plan.priority, due, now);
      }
      planned_tasks_ += allotment.sharing.shares.size();
      if (allotment.sharing.shares.empty()) unassigned.push_back(id);
    }
  }
  planned_effort_ += plan.effort;
  totals_.limit_savings(fleet_.capacity());
  for (const DrawingId id : unassigned) attend(id, now);
}

void FrameWork::drop_refinement() {
  for (PlaceId place = 0; place < canvas_.places().size(); ++place) {
    if (!canvas_.places()[place].in_pass[kFloorPass]) canvas_.close(place);
  }
  refining_ = false;
}

void FrameWork::drop_all() {
  for (PlaceId place = 0; place < canvas_.places().size(); ++place) canvas_.close(place);
}

void FrameWork::take(HolderId holder, TaskResult result, Time now) {
  if (const std::optional<DrawingId> id = dispatcher_.take(holder, std::move(result), now)) attend(*id, now);
}

void FrameWork::lose(HolderId holder, Time now) {
  for (const DrawingId id : dispatcher_.lose(holder, now)) attend(id, now);
}

void FrameWork::attend(DrawingId id, Time now) {
  const PlaceId place = canvas_.place_of(id);
  if (!canvas_.places()[place].open || dispatcher_.drawing(id).abandoned) return;
  if (dispatcher_.unclaimed(id)) retry(id, now);
  if (!canvas_.places()[place].open) return;
  if (canvas_.coarsest(place).abandoned) {
    if (may_back_up() || canvas_.places()[place].in_pass[kFloorPass] || canvas_.best(place)) {
      fall_back(place, 0, now);
    } else if (!fall_back(place, 0, now, Haste::none)) {
      if (has_floor_) return drop_refinement();
      fall_back(place, kCoarsest, now);
    }
  }
  for (const DrawingId other : canvas_.places()[place].drawings) {
    const Drawing& drawing = dispatcher_.drawing(other);
    if (drawing.is_complete()) break;
    if (!drawing.abandoned) return;
  }
  canvas_.close(place);
}

bool FrameWork::is_spent() const {
  return dispatcher_.attempts().size() > kMostTasksPerPlanned * planned_tasks_ + kSpareTasks;
}

bool FrameWork::is_tried_enough(const Drawing& drawing) const {
  const bool is_last = drawing.sketch.finest == kCoarsest;
  const size_t timeouts = std::ranges::count_if(drawing.setbacks, [&](const Setback& setback) {
    return setback.kind == EventKind::timeout && (!is_last || setback.priority == floor_priority_);
  });
  return timeouts > (!is_spent() ? kMostTimeouts : is_last ? kMostLastTries : 0);
}

// Sends the stripes that nobody is drawing to the holders that can still do them, or gives the drawing up.
void FrameWork::retry(DrawingId id, Time now) {
  const Drawing& drawing = dispatcher_.drawing(id);
  const Sketch& sketch = drawing.sketch;
  const std::vector<Drawer> candidates = dispatcher_.candidates(id);
  if (candidates.empty()) {
    const PlaceId place = canvas_.place_of(id);
    if (sketch.piece.size() > 1 && &canvas_.planned(place) == &drawing) return regroup(place, now);
    if (sketch.piece.size() == 1) dispatcher_.blame_homes(id, now);
    return dispatcher_.abandon(id);
  }
  const auto share = [&](Priority priority) {
    return dispatcher_.assigner().share(sketch, dispatcher_.unclaimed(id), candidates, priority, now);
  };
  if (is_tried_enough(drawing)) {
    if (sketch.finest < kCoarsest) return dispatcher_.abandon(id);
    const auto rest = resting_.try_emplace(id, now + std::max((times_.finish - now) / kRestsInTimeLeft, kShortestRest));
    if (now < rest.first->second) return;
    resting_.erase(id);
  }
  const auto round_trip = [&](const Drawer& drawer) { return fleet_.holders()[drawer.holder].round_trip; };
  const Duration soonest = round_trip(std::ranges::max(candidates, {}, round_trip)) + kShortestTask;
  if (!drawing.setbacks.empty() && now + soonest >= times_.finish) return;  // There is no hope of a result.
  // A prediction alone is no excuse.
  if (const Sharing sharing = share(drawing.priority);
      (sharing.finish <= times_.at(drawing.due) && !is_spent()) || drawing.setbacks.empty()) {
    dispatcher_.order(id, sharing, drawing.priority, drawing.due, now);
    return;
  }

  // It may still be done by passing the queues, and taking some of the time that is kept for backups.
  const Sharing hurried = share(Priority::urgent);
  const bool may_hurry = drawing.priority != Priority::background && hurried.finish <= times_.finish &&
                         (totals_.hedge_budget > 0 || sketch.stake > kPreciousStake) && may_back_up();
  if (!may_hurry && sketch.finest < kCoarsest) return dispatcher_.abandon(id);
  const double effort = dispatcher_.order(id, hurried, Priority::urgent, Due::finish, now);
  backup_effort_ += effort;
  if (may_hurry) totals_.hedge_budget -= effort;
}

// No one holder has all of the place's piece any more, so its parts become places of their own.
void FrameWork::regroup(PlaceId place, Time now) {
  const Drawing planned = canvas_.planned(place);
  const std::array<bool, 2> in_pass = canvas_.remove(place);
  std::vector<HolderModel> holders = fleet_.holders();
  Assigner assigner(*lineup_, timestep_, fleet_, holders, seed_);
  const PassTerms terms{planned.priority, now, times_.at(planned.due)};
  start(cover(assigner, lineup_->split(planned.sketch.piece), planned.sketch.cuts, terms), in_pass, planned.due, now);
}

bool FrameWork::has_backups_left() const { return backup_effort_ < kBackupShareInCrowd * planned_effort_; }

bool FrameWork::may_back_up() const { return has_backups_left() || !kFewBackups.is_in(fleet_); }

// Behind a full link, what is still out has mostly been drawn, and is on its way.
bool FrameWork::may_draw_twice(Time now) const {
  return has_backups_left() || (may_back_up() && !fleet_.link.is_full(now));
}

// Adds the finest coarser drawing that is safe to count on, and tells whether there is one.
bool FrameWork::fall_back(PlaceId place, Level least, Time now, Haste haste) {
  Assigner& assigner = dispatcher_.assigner();
  const Drawing& last = canvas_.coarsest(place);
  const Time safe = now + from_seconds(kSafeShare * to_seconds(times_.finish - now));
  for (Level level = std::max<Level>(last.sketch.finest + 1, least); level < kLevels; ++level) {
    const Sketch sketch = assigner.sketch(last.sketch.piece, last.sketch.cuts.no_finer_than(level));
    const std::vector<Drawer> candidates = assigner.candidates(sketch.piece, level);
    if (candidates.empty()) continue;
    for (const Priority priority : {last.priority, Priority::urgent}) {
      const bool is_urgent = priority == Priority::urgent;
      if (is_urgent && haste == Haste::none) continue;
      const Sharing sharing = assigner.share(sketch, sketch.stripes, candidates, priority, now);
      if (sharing.finish > (is_urgent ? safe : times_.rescue) && !(is_urgent && level == kCoarsest)) continue;
      if (!last.abandoned) totals_.hedged += assigner.effort(sketch);
      const Due due = is_urgent ? Due::finish : Due::rescue;
      dispatcher_.order(canvas_.add_drawing(place, sketch, priority, due), sharing, priority, due, now);
      if (is_urgent) backup_effort_ += assigner.effort(sketch);
      return true;
    }
  }
  return false;
}

void FrameWork::tick(Time now) {
  for (const auto& [id, until] : std::map(resting_)) {
    if (now >= until) attend(id, now);
  }
  hedger_.hedge_stragglers(times_, now);
  if (now >= times_.rescue && !std::exchange(rescued_, true)) rescue(now);
  if (refining_ && now >= times_.last_chance() && !std::exchange(insured_, true)) insure(now);
}

// Whatever refinement is still out gets a coarser backup, and a second holder if there is time for that too.
void FrameWork::rescue(Time now) {
  const size_t attempts_before = dispatcher_.attempts().size();
  for (PlaceId place = 0; place < canvas_.places().size() && may_draw_twice(now); ++place) {
    const Drawing& last = canvas_.coarsest(place);
    if (canvas_.places()[place].open && last.due == Due::rescue && !last.is_complete())
      fall_back(place, last.sketch.stake > kNotableStake ? 0 : kCoarsest, now);
  }
  for (TaskId task = 0; task < attempts_before && may_draw_twice(now); ++task) {
    const Attempt& attempt = dispatcher_.attempts()[task];
    const Drawing& drawing = dispatcher_.drawing(attempt.drawing);
    if (!attempt.owed || drawing.due == Due::finish) continue;
    if (totals_.hedge_budget > 0 || drawing.sketch.finest == kCoarsest || drawing.sketch.stake > kPreciousStake) {
      hedger_.hedge(task, Priority::urgent, Due::finish, times_.finish, now);
    }
  }
}

// The last chance: whatever has no picture at all yet is drawn at the coarsest level.
void FrameWork::insure(Time now) {
  backup_effort_ = 0;
  for (PlaceId place = 0; place < canvas_.places().size(); ++place) {
    if (!canvas_.places()[place].open || !canvas_.places()[place].in_pass[kFinePass] || canvas_.best(place)) continue;
    if (!may_draw_twice(now) && (has_floor_ || fleet_.link.is_full(now))) return;
    if (canvas_.coarsest(place).sketch.finest < kCoarsest) fall_back(place, kCoarsest, now);
  }
}

// A hole looks like physics, so a coarse picture without one is better.
Picture FrameWork::best_picture(Time now) const {
  const bool is_fine =
      !has_floor_ || (refining_ && canvas_.missing_blocks(kFinePass) <= canvas_.missing_blocks(kFloorPass));
  return picture(is_fine ? kFinePass : kFloorPass, now);
}

Picture FrameWork::picture(Pass pass, Time now) const {
  Picture picture = canvas_.picture(pass, times_.arrived, now);
  picture.refinement = refinement_;
  return picture;
}

}  // namespace dlvr
