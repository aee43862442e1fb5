#include "schedule/hedger.h"

#include <algorithm>

namespace dlvr {
namespace {

// How much longer than expected a task has taken, as a share of the expected time.
constexpr double kOverdue = 0.15, kStuck = 3;
constexpr Duration kNoise = std::chrono::milliseconds(40);

// Hedging a floor shows it sooner only when little else of it is out.
constexpr double kTailShare = 0.2;

bool is_past(const Attempt& attempt, double share, Time now) {
  return now > attempt.expected + from_seconds(share * to_seconds(attempt.expected - attempt.sent)) + kNoise;
}

}  // namespace

bool Hedger::is_in_floor(const Attempt& attempt) const {
  return canvas_.places()[canvas_.place_of(attempt.drawing)].in_pass[kFloorPass];
}

bool Hedger::is_floor_nearly_whole() const {
  double all = 0, out = 0;
  for (const Attempt& attempt : dispatcher_.attempts()) {
    if (!is_in_floor(attempt)) continue;
    const double effort = attempt.part * dispatcher_.drawing(attempt.drawing).sketch.raw_effort;
    all += effort;
    out += attempt.owed && !attempt.hedged ? effort : 0;
  }
  return out <= kTailShare * all;
}

void Hedger::hedge_stragglers(const FrameTimes& times, Time now) {
  // Behind a full link every answer is overdue and holders seem silent, and twins would only lengthen the wait.
  const bool is_holders_delay = !fleet_.link.is_full(now);
  const bool may_hedge_floor = !canvas_.is_over(kFloorPass) && totals_.has_credit(fleet_.capacity());
  const double floor_patience = may_hedge_floor && is_floor_nearly_whole() ? kOverdue : kStuck;
  const auto is_straggling = [&](const Attempt& attempt) {
    if (fleet_.holders()[attempt.holder].standing != Standing::well) return is_holders_delay;
    if (rule_ == HedgeRule::all) return is_past(attempt, kOverdue, now);
    if (attempt.priority != Priority::urgent || !is_holders_delay) return false;
    if (now >= times.rescue) return is_past(attempt, kOverdue, now);
    return may_hedge_floor && is_in_floor(attempt) && is_past(attempt, floor_patience, now);
  };
  for (TaskId task = 0; task < dispatcher_.attempts().size(); ++task) {
    const Attempt& attempt = dispatcher_.attempts()[task];
    if (!attempt.owed || attempt.hedged || !is_straggling(attempt)) continue;
    hedge(task, attempt.priority, attempt.due, times.at(attempt.due), now);
  }
}

void Hedger::hedge(TaskId task, Priority priority, Due due, Time useful_by, Time now) {
  if (rule_ == HedgeRule::none) return;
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
  if (sharing.finish > useful_by) return;
  const double effort = dispatcher_.order(attempt.drawing, sharing, priority, due, now);
  totals_.hedged += effort;
  totals_.hedge_budget -= effort;
}

}  // namespace dlvr
