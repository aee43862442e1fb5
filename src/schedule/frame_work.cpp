#include "schedule/frame_work.h"

#include <algorithm>

namespace dlvr {
namespace {

// After this many timeouts for each of its holders, a drawing is given up.
constexpr size_t kMostTimeouts = 6;
constexpr Duration kShortestTask = std::chrono::milliseconds(20);

// A fallback must be expected within this share of the time that is left, since little stands behind it.
constexpr double kSafeShare = 0.6;

// A finer pass that takes at most this many times the floor's effort stands in for it, and is as urgent.
constexpr double kFloorLike = 1.35;
// A floor that takes less than this share of the finer pass is cheap insurance at any price.
constexpr double kCheapFloor = 0.22;
constexpr Duration kShortestRescue = std::chrono::milliseconds(300);

// Holders' usual wait for urgent work. Past the second, floors leave refinement no time, and it would all be handed
// back.
constexpr double kCrowdedSeconds = 0.3, kSwampedSeconds = 0.4;

constexpr double kHedgeShare = 0.04;

// The budget saves up for a burst, but only so much: this many seconds of the whole fleet.
constexpr double kMostSavedSeconds = 0.05;

double part_of(const Sharing& sharing) {
  double part = 0;
  for (const Share& share : sharing.shares) part += share.part;
  return part;
}

}  // namespace

FrameWork::FrameWork(std::shared_ptr<const Lineup> lineup, ReadyTimestep timestep, const FrameTimes& times,
                     FleetModel& fleet, const SchedulePolicy& policy, WorkTotals& totals, uint64_t seed,
                     Priority floor_priority)
    : lineup_(std::move(lineup)),
      timestep_(std::move(timestep)),
      times_(times),
      fleet_(fleet),
      policy_(policy),
      totals_(totals),
      seed_(seed),
      floor_priority_(floor_priority),
      dispatcher_(*lineup_, timestep_, fleet, seed) {}

PassPlan FrameWork::plan_floor(Time now) const {
  std::vector<HolderModel> holders = fleet_.holders();
  Assigner assigner(*lineup_, timestep_, fleet_, holders, seed_);
  const Cuts cuts = Cuts::all_at(policy_.one_level.value_or(kCoarsest));
  return cover(assigner, lineup_->whole(), cuts, {floor_priority_, now, times_.finish});
}

void FrameWork::start_floor(const PassPlan& plan, Time now) {
  has_floor_ = true;
  start(plan, {true, false}, floor_priority_, times_.finish, now);
}

bool FrameWork::start_one_pass(const PassPlan& floor, bool wants_preview, RefinementTerms terms) {
  const Time now = terms.pass.now;
  if (policy_.one_level || terms.pass.priority != Priority::normal || now >= times_.rescue) return false;
  // Without a floor, what is late has to be drawn coarsely at the last moment. That takes short queues.
  if (may_be_large(timestep_.facts->geometry, 0, 0)) return false;  // A cold read would take all of that moment.
  const Quote quote = get_quote(*lineup_, fleet_, terms);
  const double left_s = to_seconds(times_.finish - now);
  if (times_.finish - times_.rescue < kShortestRescue || to_seconds(floor.finish - now) > 0.7 * left_s ||
      fleet_.usual_urgent_backlog_s() > kCrowdedSeconds ||
      (terms.pending_bytes + quote.bytes) / fleet_.link_bytes_per_s > left_s / 2) {
    return false;
  }
  if (quote.effort < kFloorLike * floor.effort) {
    terms.pass.priority = Priority::urgent;
  } else {
    const double floor_cost = quote.error_per_effort * floor.effort + quote.error_per_byte * floor.bytes;
    if (floor.effort < kCheapFloor * quote.effort || (wants_preview && floor_cost <= policy_.preview_worth))
      return false;
  }
  start_refinement(terms);
  return refining_;
}

void FrameWork::start_refinement(const RefinementTerms& terms) {
  const bool is_swamped = terms.pass.priority == Priority::normal && fleet_.usual_urgent_backlog_s() > kSwampedSeconds;
  if (policy_.one_level || is_swamped) return;
  PassPlan plan = plan_refinement(*lineup_, timestep_, fleet_, terms);
  if (plan.cuts.is_floor()) return;
  refining_ = true;

  // What stays at the coarsest level is not drawn again, where the floor has that very piece.
  std::map<std::pair<uint32_t, uint32_t>, Place*> floor_places;
  for (Place& place : places_) {
    const Piece& piece = dispatcher_.drawing(place.drawings[0]).sketch.piece;
    if (place.in_pass[kFloor]) floor_places[{piece.begin, piece.end}] = &place;
  }
  std::erase_if(plan.allotments, [&](const Allotment& allotment) {
    const auto found = floor_places.find({allotment.sketch.piece.begin, allotment.sketch.piece.end});
    if (allotment.sketch.finest != kCoarsest || found == floor_places.end()) return false;
    found->second->in_pass[kFine] = true;
    open_[kFine] += found->second->open;
    return true;
  });
  start(plan, {false, true}, terms.pass.priority, times_.rescue, terms.pass.now);
  plan.allotments = {};
  refinement_ = std::move(plan);
}

void FrameWork::start(const PassPlan& plan, std::array<bool, 2> in_pass, Priority priority, Time deadline, Time now) {
  std::vector<DrawingId> unassigned;
  // Holders take tasks in the order given, so the hopeful ones go last and displace nothing.
  for (const bool late : {false, true}) {
    for (const Allotment& allotment : plan.allotments) {
      if (allotment.late != late) continue;
      places_.push_back({in_pass});
      for (const Pass pass : {kFloor, kFine}) open_[pass] += in_pass[pass];
      const DrawingId id = add_drawing(places_.size() - 1, allotment.sketch, priority, deadline);
      if (late && priority != Priority::urgent) {
        dispatcher_.send(id, allotment.sharing, priority, deadline, now);
      } else {
        send(id, allotment.sharing, priority, deadline, now);
      }
      if (allotment.sharing.shares.empty()) unassigned.push_back(id);
    }
  }
  totals_.hedge_budget = std::min(totals_.hedge_budget, kMostSavedSeconds * fleet_.capacity());
  for (const DrawingId id : unassigned) attend(id, now);
}

DrawingId FrameWork::add_drawing(size_t place, const Sketch& sketch, Priority priority, Time deadline) {
  place_of_.push_back(place);
  return places_[place].drawings.emplace_back(dispatcher_.add(sketch, priority, deadline));
}

void FrameWork::send(DrawingId id, const Sharing& sharing, Priority priority, Time deadline, Time now) {
  priority = std::max(priority, floor_priority_);
  dispatcher_.assigner().book(sharing, priority, now);
  dispatcher_.send(id, sharing, priority, deadline, now);
  const double effort = part_of(sharing) * dispatcher_.assigner().effort(dispatcher_.drawing(id).sketch);
  totals_.ordered += effort;
  totals_.hedge_budget += kHedgeShare * effort;
}

void FrameWork::drop_refinement() {
  for (size_t place = 0; place < places_.size(); ++place) {
    if (!places_[place].in_pass[kFloor]) close(place);
  }
  refining_ = false;
}

void FrameWork::drop_all() {
  for (size_t place = 0; place < places_.size(); ++place) close(place);
}

void FrameWork::close(size_t place) {
  if (!std::exchange(places_[place].open, false)) return;
  for (const Pass pass : {kFloor, kFine}) open_[pass] -= places_[place].in_pass[pass];
  for (const DrawingId id : places_[place].drawings) dispatcher_.abandon(id);
}

void FrameWork::take(HolderId holder, TaskResult result, Time now) {
  if (const std::optional<DrawingId> id = dispatcher_.take(holder, std::move(result), now)) attend(*id, now);
}

void FrameWork::lose(HolderId holder, Time now) {
  for (const DrawingId id : dispatcher_.lose(holder, now)) attend(id, now);
}

void FrameWork::attend(DrawingId id, Time now) {
  const size_t place = place_of_[id];
  if (!places_[place].open || dispatcher_.drawing(id).abandoned) return;
  if (dispatcher_.unclaimed(id)) retry(id, now);
  if (!places_[place].open) return;
  if (dispatcher_.drawing(places_[place].drawings.back()).abandoned) fall_back(place, 0, now);
  for (const DrawingId other : places_[place].drawings) {
    const Drawing& drawing = dispatcher_.drawing(other);
    if (drawing.is_complete()) break;
    if (!drawing.abandoned) return;
  }
  close(place);
}

// Sends the stripes that nobody is drawing to the holders that can still do them, or gives the drawing up.
void FrameWork::retry(DrawingId id, Time now) {
  const Drawing& drawing = dispatcher_.drawing(id);
  const Sketch& sketch = drawing.sketch;
  const std::vector<Drawer> candidates = dispatcher_.candidates(id);
  if (candidates.empty()) {
    if (sketch.piece.size() > 1 && places_[place_of_[id]].drawings[0] == id) return regroup(place_of_[id], now);
    if (sketch.piece.size() == 1) dispatcher_.blame_homes(id, now);
    return dispatcher_.abandon(id);
  }
  const auto share = [&](Priority priority) {
    return dispatcher_.assigner().share(sketch, dispatcher_.unclaimed(id), candidates, priority, now);
  };
  const size_t timeouts = std::ranges::count(drawing.setbacks, EventKind::timeout, &Setback::kind);
  if (timeouts > kMostTimeouts * candidates.size()) return dispatcher_.abandon(id);
  const auto round_trip = [&](const Drawer& drawer) { return fleet_.holders()[drawer.holder].round_trip; };
  const Duration soonest = round_trip(std::ranges::max(candidates, {}, round_trip)) + kShortestTask;
  if (!drawing.setbacks.empty() && now + soonest >= times_.finish) return;  // There is no hope of a result.
  const Sharing sharing = share(drawing.priority);
  // A prediction alone is no excuse.
  if (sharing.finish <= drawing.deadline || drawing.setbacks.empty())
    return send(id, sharing, drawing.priority, drawing.deadline, now);

  // It may still be done by passing the queues, and taking some of the time that is kept for backups.
  const Sharing hurried = share(Priority::urgent);
  const bool may_hurry =
      drawing.priority != Priority::background && hurried.finish <= times_.finish && totals_.hedge_budget > 0;
  if (!may_hurry && sketch.finest < kCoarsest) return dispatcher_.abandon(id);
  if (may_hurry) totals_.hedge_budget -= dispatcher_.assigner().effort(sketch) * part_of(hurried);
  send(id, hurried, Priority::urgent, times_.finish, now);
}

// No one holder has all of the place's piece any more, so its parts become places of their own.
void FrameWork::regroup(size_t place, Time now) {
  const Drawing planned = dispatcher_.drawing(places_[place].drawings[0]);
  close(place);
  const std::array<bool, 2> in_pass = std::exchange(places_[place].in_pass, {});
  std::vector<HolderModel> holders = fleet_.holders();
  Assigner assigner(*lineup_, timestep_, fleet_, holders, seed_);
  for (const Piece& part : lineup_->split(planned.sketch.piece)) {
    const PassPlan plan = cover(assigner, part, planned.sketch.cuts, {planned.priority, now, planned.deadline});
    start(plan, in_pass, planned.priority, planned.deadline, now);
  }
}

// Adds the finest coarser drawing that is safe to count on.
void FrameWork::fall_back(size_t place, Level least, Time now) {
  Assigner& assigner = dispatcher_.assigner();
  const Drawing& last = dispatcher_.drawing(places_[place].drawings.back());
  const Priority planned = last.priority;
  const Time safe = now + from_seconds(kSafeShare * to_seconds(times_.finish - now));
  for (Level level = std::max<Level>(last.sketch.finest + 1, least); level < kLevels; ++level) {
    const Sketch sketch = assigner.sketch(last.sketch.piece, last.sketch.cuts.no_finer_than(level));
    const std::vector<Drawer> candidates = assigner.candidates(sketch.piece, level);
    if (candidates.empty()) continue;
    for (const Priority priority : {planned, Priority::urgent}) {
      const bool is_urgent = priority == Priority::urgent;
      const Sharing sharing = assigner.share(sketch, sketch.stripes, candidates, priority, now);
      if (sharing.finish > (is_urgent ? safe : times_.rescue) && !(is_urgent && level == kCoarsest)) continue;
      if (!last.abandoned) totals_.hedged += assigner.effort(sketch);
      const Time deadline = is_urgent ? times_.finish : times_.rescue;
      return send(add_drawing(place, sketch, priority, deadline), sharing, priority, deadline, now);
    }
  }
}

void FrameWork::tick(Time now, Time finish) {
  if (policy_.hedging != HedgeRule::none) hedge_stragglers(now);
  if (refining_ && now >= times_.rescue && !std::exchange(rescued_, true)) rescue(now);
  if (refining_ && now >= times_.rescue + (finish - times_.rescue) / 2 && !std::exchange(insured_, true)) insure(now);
}

// A holder hands back refinement by itself once it has measured that it is too slow. That leaves the holders that have
// gone silent, and urgent work, which is wanted well before its deadline.
void FrameWork::hedge_stragglers(Time now) {
  const std::vector<Attempt>& attempts = dispatcher_.attempts();
  for (TaskId task = 0; task < attempts.size(); ++task) {
    const Attempt& attempt = attempts[task];
    if (!attempt.owed || attempt.hedged) continue;
    const bool is_silent = fleet_.holders()[attempt.holder].standing != Standing::well;
    const bool is_overdue =
        now > attempt.expected + (attempt.expected - attempt.sent) / 3 + std::chrono::milliseconds(40);
    const bool is_pressing = attempt.priority == Priority::urgent && (totals_.hedge_budget > 0 || rescued_);
    if (!is_silent && !(is_overdue && (is_pressing || policy_.hedging == HedgeRule::all))) continue;
    hedge(task, attempt.priority, attempt.priority == Priority::urgent ? times_.finish : times_.rescue, now);
  }
}

void FrameWork::hedge(TaskId task, Priority priority, Time deadline, Time now) {
  dispatcher_.mark_hedged(task);
  const Attempt attempt = dispatcher_.attempts()[task];
  const Drawing& drawing = dispatcher_.drawing(attempt.drawing);
  const StripeMask stripes = attempt.owed & ~drawing.done;
  std::vector<Drawer> others = dispatcher_.candidates(attempt.drawing);
  std::erase_if(others, [&](const Drawer& other) {
    const auto is_at_it = [&](TaskId id) {
      return dispatcher_.attempts()[id].holder == other.holder && (dispatcher_.attempts()[id].owed & stripes);
    };
    return fleet_.holders()[other.holder].standing != Standing::well || std::ranges::any_of(drawing.tasks, is_at_it);
  });
  if (others.empty()) return;
  const Sharing sharing = dispatcher_.assigner().share(drawing.sketch, stripes, others, priority, now);
  if (sharing.finish > deadline) return;
  deadline = std::min(deadline, times_.finish);
  const double ordered_before = totals_.ordered;
  send(attempt.drawing, sharing, priority, deadline, now);
  totals_.hedged += totals_.ordered - ordered_before;
  totals_.hedge_budget -= totals_.ordered - ordered_before;
}

// Whatever refinement is still out gets a coarser backup, and a second holder if there is time for that too.
void FrameWork::rescue(Time now) {
  const size_t attempts_before = dispatcher_.attempts().size();
  for (size_t place = 0; place < places_.size(); ++place) {
    const Drawing& last = dispatcher_.drawing(places_[place].drawings.back());
    if (places_[place].open && last.deadline < times_.finish && !last.is_complete()) fall_back(place, 0, now);
  }
  for (TaskId task = 0; task < attempts_before && policy_.hedging != HedgeRule::none; ++task) {
    const Attempt& attempt = dispatcher_.attempts()[task];
    if (!attempt.owed || dispatcher_.drawing(attempt.drawing).deadline == times_.finish) continue;
    if (totals_.hedge_budget > 0 || dispatcher_.drawing(attempt.drawing).sketch.finest == kCoarsest) {
      hedge(task, Priority::urgent, times_.finish, now);
    }
  }
}

// The last chance: whatever has no picture at all yet is drawn at the coarsest level, by two holders if need be.
void FrameWork::insure(Time now) {
  for (size_t place = 0; place < places_.size(); ++place) {
    if (!places_[place].open || !places_[place].in_pass[kFine] || best_drawing(places_[place])) continue;
    if (dispatcher_.drawing(places_[place].drawings.back()).sketch.finest < kCoarsest) fall_back(place, kCoarsest, now);
    for (const TaskId task : std::vector(dispatcher_.drawing(places_[place].drawings.back()).tasks)) {
      if (dispatcher_.attempts()[task].owed && policy_.hedging != HedgeRule::none)
        hedge(task, Priority::urgent, Time::max(), now);
    }
  }
}

const Drawing* FrameWork::best_drawing(const Place& place) const {
  for (const DrawingId id : place.drawings) {
    if (dispatcher_.drawing(id).is_complete()) return &dispatcher_.drawing(id);
  }
  return nullptr;
}

size_t FrameWork::missing_blocks(Pass pass) const {
  size_t count = 0;
  for (const Place& place : places_) {
    if (place.in_pass[pass] && !best_drawing(place))
      count += dispatcher_.drawing(place.drawings[0]).sketch.piece.size();
  }
  return count;
}

// A hole looks like physics, so a coarse picture without one is better.
Picture FrameWork::best_picture(Time now) const {
  return picture(!has_floor_ || (refining_ && missing_blocks(kFine) <= missing_blocks(kFloor)) ? kFine : kFloor, now);
}

Picture FrameWork::picture(Pass pass, Time now) const {
  Picture picture{.drawn_ms = static_cast<int>((now - times_.arrived) / std::chrono::milliseconds(1))};
  picture.refinement = refinement_;
  for (const Attempt& attempt : dispatcher_.attempts()) {
    TaskFigures& figures = attempt.priority == Priority::urgent ? picture.urgent : picture.other;
    ++figures.sent;
    figures.open += attempt.owed != 0;
    figures.effort_expected += attempt.part * dispatcher_.drawing(attempt.drawing).sketch.raw_effort;
    figures.effort_seen += attempt.effort_seen;
    figures.bytes += attempt.bytes_seen;
  }
  Manifest& manifest = picture.manifest;
  for (const RankedBlock& block : lineup_->ranking()) {
    manifest.ids.push_back(block.id);
    manifest.scores.push_back(block.score);
  }
  manifest.levels.assign(manifest.ids.size(), kMissing);
  std::vector<const Drawing*> drawn;
  for (const Place& place : places_) {
    if (!place.in_pass[pass]) continue;
    const Drawing* best = best_drawing(place);
    if (best) drawn.push_back(best);
    if (best == &dispatcher_.drawing(place.drawings[0])) continue;
    std::ranges::move(dispatcher_.events(place.drawings[0], times_.arrived, now), std::back_inserter(manifest.events));
  }
  std::ranges::sort(drawn, {}, [](const Drawing* drawing) { return drawing->sketch.piece.begin; });
  for (const Drawing* drawing : drawn) {
    picture.parts.insert(picture.parts.end(), drawing->parts.begin(), drawing->parts.end());
    for (const Lineup::Entry& entry : lineup_->entries(drawing->sketch.piece)) {
      manifest.levels[entry.rank] = drawing->sketch.cuts.level(entry.rank);
    }
  }
  return picture;
}

}  // namespace dlvr
