#include "gateway/schedule/slot_recovery.h"

#include <algorithm>

namespace dlvr {
namespace {

// The nth try at a slot is followed by n squared times this, so that work cannot circle among overloaded holders.
constexpr Duration kPause = std::chrono::milliseconds(10);

constexpr double kHedgeShare = 0.2;

}  // namespace

// A holder hands work back by itself once it has measured that it is too slow. That leaves the holders that have gone
// silent, work that will come too near the end to be counted on, and work that holds up its pass.
bool SlotRecovery::is_at_risk(const Attempt& attempt, Time now) const {
  if (!dispatcher_.assigner().is_well(attempt.holder) || attempt.expected > times_.safe(attempt.sent)) return true;
  const bool is_urgent = attempt.priority == Priority::urgent;
  if (now >= times_.last_chance() && (!is_urgent || attempt.sent < times_.last_chance())) return true;
  if (now >= times_.rescue() && attempt.expected <= times_.rescue()) return true;
  // Hedging ends a pass sooner only when little else of it is out.
  const bool is_tail = terms_.hedging == HedgeRule::all || dispatcher_.share_out(is_urgent) <= kHedgeShare;
  const auto allowed = (1 + fleet_.tuning.patience) * (attempt.expected - attempt.sent);
  if (is_urgent) return now - attempt.sent > allowed * (is_tail ? 1 : 3);
  return now - attempt.sent > allowed + fleet_.tuning.overdue * (times_.finish - times_.arrived) &&
         (is_tail || !fleet_.prices.is_overrun());
}

SlotRecovery::Outlook SlotRecovery::outlook_of(const Drawing& drawing, Time now) const {
  Outlook outlook{.safe = drawing.done};
  for (const TaskId task : drawing.tasks) {
    const Attempt& attempt = dispatcher_.attempts()[task];
    if (!attempt.owed) continue;
    outlook.running |= attempt.owed;
    // Behind a full link every answer is overdue and holders seem silent, and more work would only lengthen the wait.
    // Only a piece that is about to cost its whole pass is worth that, or a floor's whose holder the queue cannot
    // excuse.
    const HolderModel& holder = fleet_.holders()[attempt.holder];
    const bool is_critical =
        drawing.estimate.finest < kCoarsest
            ? now >= times_.last_chance()
            : holder.standing != Standing::well && to_seconds(now - holder.last_heard) > 2 * fleet_.link.queue_s(now);
    if (!is_at_risk(attempt, now) || (!is_critical && fleet_.link.is_full(now))) {
      outlook.safe |= attempt.owed;
    } else if (!dispatcher_.assigner().is_well(attempt.holder)) {
      outlook.is_silent = true;
    } else if (attempt.priority == Priority::urgent) {
      outlook.waited = std::min(outlook.waited, now - attempt.sent);
    }
  }
  return outlook;
}

bool SlotRecovery::is_safe(DrawingId id, Time now) const {
  const Drawing& drawing = dispatcher_.drawing(id);
  return outlook_of(drawing, now).safe == drawing.estimate.stripes;
}

// Its holders, but for those that have these stripes in hand or have handed it back, unless it has become urgent since.
std::vector<Drawer> SlotRecovery::willing(DrawingId id, StripeMask stripes, Priority priority) const {
  const Drawing& drawing = dispatcher_.drawing(id);
  std::vector<Drawer> drawers = dispatcher_.candidates(id);
  const auto leave_out = [&](HolderId holder, Priority at) {
    if (at == Priority::urgent || priority != Priority::urgent)
      std::erase_if(drawers, [&](const Drawer& drawer) { return drawer.holder == holder; });
  };
  for (const TaskFailure& failure : drawing.failures) {
    if (failure.kind == EventKind::timeout && failure.excuse == Excuse::full)
      leave_out(failure.holder, failure.priority);
  }
  for (const TaskId task : drawing.tasks) {
    const Attempt& attempt = dispatcher_.attempts()[task];
    if (attempt.owed & stripes) leave_out(attempt.holder, attempt.priority);
  }
  return drawers;
}

void SlotRecovery::review(SlotId id, Time now) {
  PieceSlot& slot = passes_.slot(id);
  if (!slot.open) return;
  const DrawingId planned = slot.drawings.front();
  const Drawing& drawing = dispatcher_.drawing(planned);
  if (drawing.is_complete()) return passes_.close(id);
  if (is_safe(planned, now)) return;
  // Only a real try excuses a coarser level, so one that has left no record is made again at once.
  const bool has_no_record = drawing.excuse() == Excuse::none && dispatcher_.unclaimed(planned);
  const bool waits_for_floor = slot.pass > 0 && is_floor_coming_ && !outlook_of(drawing, now).running;
  if (!has_no_record && (now < slot.next_try || allowance_ == 0 || waits_for_floor)) return;
  allowance_ = std::max(allowance_ - 1, 0);
  ++slot.tries;
  slot.next_try = now + std::min(slot.tries * slot.tries * kPause, (times_.finish - now) / 8);

  const Piece& piece = drawing.estimate.piece;
  const bool has_nobody = dispatcher_.candidates(planned).empty();
  if (has_nobody ? piece.size() > 1 && !dispatcher_.assigner().is_lost(piece)
                 : drawing.tasks.empty() && dispatcher_.assigner().is_fragile(piece)) {
    for (const SlotId part : passes_.split(id)) review(part, now);
    return;
  }
  if (has_nobody) dispatcher_.blame_replicas(planned, now);
  recover(id, now);
  if (!can_improve(id)) passes_.close(id);
}

void SlotRecovery::recover(SlotId id, Time now) {
  const PieceSlot& slot = passes_.slot(id);
  std::optional<PieceEstimate> fallback;  // The best that it has, or is sure to get.
  for (const auto* drawings : {&slot.drawings, &slot.inherited}) {
    for (const DrawingId other : *drawings) {
      const PieceEstimate& estimate = dispatcher_.drawing(other).estimate;
      if (is_safe(other, now) && (!fallback || estimate.is_finer_than(*fallback))) fallback = estimate;
    }
  }
  for (Level level = dispatcher_.drawing(slot.drawings.front()).estimate.finest; level < kLevels; ++level) {
    if (try_option(option_for(id, level, fallback ? &*fallback : nullptr, now), now)) return;
  }
}

SlotRecovery::Option SlotRecovery::option_for(SlotId id, Level level, const PieceEstimate* fallback, Time now) const {
  const PieceSlot& slot = passes_.slot(id);
  const PieceEstimate& planned = dispatcher_.drawing(slot.drawings.front()).estimate;
  Option option{.slot = id, .is_planned = level == planned.finest, .fallback = fallback};
  option.estimate =
      option.is_planned ? planned : dispatcher_.assigner().estimate(planned.piece, planned.cuts.no_finer_than(level));
  option.unclaimed = option.estimate.stripes;
  const auto begun =
      std::ranges::find(slot.drawings, level, [&](DrawingId d) { return dispatcher_.drawing(d).estimate.finest; });
  if (begun != slot.drawings.end()) {
    option.begun = *begun;
    option.outlook = outlook_of(dispatcher_.drawing(*begun), now);
    option.unclaimed = dispatcher_.unclaimed(*begun);
  }
  option.wanted = terms_.hedging == HedgeRule::none ? option.unclaimed : option.estimate.stripes & ~option.outlook.safe;
  // Only the coarsest level may delay floors, and not for a pass that has a finer one before it.
  const bool may_be_urgent = level == kCoarsest && !passes_.has_detail_before(slot.pass);
  option.own = priority_when_due_in(times_.finish - now, passes_.plan(slot.pass).priority);
  option.highest = may_be_urgent ? terms_.most_urgent : option.own;
  option.is_last_resort = may_be_urgent && !fallback;
  return option;
}

// Tells whether there is no need to try a coarser level.
bool SlotRecovery::try_option(const Option& option, Time now) {
  if (option.fallback && !option.estimate.is_finer_than(*option.fallback)) return true;
  if (!option.wanted) return false;
  Assigner& assigner = dispatcher_.assigner();
  const std::vector<Drawer> all = option.begun ? dispatcher_.candidates(*option.begun)
                                               : assigner.candidates(option.estimate.piece, option.estimate.finest);
  if (all.empty()) return false;

  bool is_any_willing = false;
  for (const Priority priority : {option.own, option.highest}) {
    if (priority != option.highest && now >= times_.rescue()) continue;
    const std::vector<Drawer> drawers = option.begun ? willing(*option.begun, option.wanted, priority) : all;
    if (drawers.empty()) continue;
    is_any_willing = true;
    const Sharing sharing = assigner.share(option.estimate, option.wanted, drawers, priority, now);
    if (is_in_time(option, sharing, now) && is_worth(option, sharing, now)) return order(option, sharing, now);
    if (option.own == option.highest) break;
  }

  // What nobody is drawing is sent whatever its price, if all else is a hole or a coarser level without an excuse.
  const Drawing& planned = dispatcher_.drawing(passes_.slot(option.slot).drawings.front());
  const bool is_owed = option.is_planned && (terms_.full_detail || planned.excuse() != Excuse::full);
  if (!option.unclaimed || !(option.is_last_resort || is_owed)) return false;
  Sharing sharing =
      assigner.share(option.estimate, option.unclaimed, all, option.is_last_resort ? option.highest : option.own, now);
  if (!has_hope(option, sharing, now) && !(option.is_planned && planned.excuse() == Excuse::none)) return false;
  if (!is_any_willing) {  // All have measured that they cannot, which outweighs the forecast.
    for (Share& share : sharing.shares)
      share.finish = std::max(share.finish, times_.finish + (times_.finish - now) / 2);
  }
  return order(option, sharing, now);
}

// A second try of urgent work is of use only if it will take less than the first has so far.
bool SlotRecovery::is_in_time(const Option& option, const Sharing& sharing, Time now) const {
  return sharing.finish <= (option.is_planned && option.unclaimed ? times_.finish : times_.safe(now)) &&
         (option.unclaimed || sharing.finish - now < option.outlook.waited);
}

// For a piece's only picture, it is enough that its holders could do it if their queues cleared.
bool SlotRecovery::has_hope(const Option& option, const Sharing& sharing, Time now) const {
  return std::ranges::all_of(sharing.shares, [&](const Share& share) {
    const Duration trip = fleet_.holders()[share.by.holder].round_trip;
    const Duration least = option.is_last_resort ? from_seconds(share.seconds) : sharing.soonest - now - trip;
    return least <= fleet_.tuning.hope * (times_.finish - now - trip);
  });
}

// Tells the same as try_option.
bool SlotRecovery::order(const Option& option, const Sharing& sharing, Time now) {
  const PieceSlot& slot = passes_.slot(option.slot);
  const bool is_hedge =
      (option.wanted & option.outlook.running) || (!option.is_planned && !dispatcher_.unclaimed(slot.drawings.front()));
  const DrawingId ordered = option.begun ? *option.begun : passes_.add_backup(option.slot, option.estimate);
  if (is_hedge || sharing.priority < option.own) spent_s_ += sharing.demand[kHolders];
  dispatcher_.order(ordered, sharing, is_hedge, now);
  if (option.is_last_resort && !passes_.plan(slot.pass).cuts.is_floor() && now >= times_.rescue())
    order_twin(ordered, option.wanted, sharing.priority, now);
  // If a second try that ends this late failed too, only level 3 would still fit. So it gets a finer backup now.
  const bool ends_late = option.is_planned && option.estimate.finest < kCoarsest && sharing.finish > times_.rescue();
  return is_safe(ordered, now) && !ends_late;
}

// Near the end there is no time to notice a straggler, so the only picture of a piece is asked of two holders.
void SlotRecovery::order_twin(DrawingId id, StripeMask stripes, Priority priority, Time now) {
  if (!has_budget() || terms_.hedging == HedgeRule::none) return;
  const std::vector<Drawer> others = willing(id, stripes, priority);
  if (others.empty()) return;
  const Sharing twin = dispatcher_.assigner().share(dispatcher_.drawing(id).estimate, stripes, others, priority, now);
  if (twin.finish > times_.finish) return;
  spent_s_ += twin.demand[kHolders];
  dispatcher_.order(id, twin, true, now);
}

bool SlotRecovery::is_worth(const Option& option, const Sharing& sharing, Time now) const {
  const PieceSlot& slot = passes_.slot(option.slot);
  const bool is_extra = sharing.priority < option.own || !dispatcher_.unclaimed(slot.drawings.front());
  const bool may_pay = !is_extra || has_budget();
  if (option.is_last_resort) return may_pay || now >= times_.rescue() || option.outlook.is_silent;
  if (terms_.full_detail || terms_.hedging == HedgeRule::all) return true;
  const double error = option.estimate.error;
  const double otherwise =
      option.fallback
          ? option.fallback->error
          : dispatcher_.assigner().estimate(option.estimate.piece, {.grid = option.estimate.cuts.grid}).error;
  const double rest = passes_.plan(slot.pass).error - dispatcher_.drawing(slot.drawings.front()).estimate.error;
  if (!may_pay && otherwise - error < std::max(kUnseenError, kHedgeShare * rest)) return false;
  const Tariff tariff = fleet_.prices.tariff(fleet_.backlog(Priority::normal, now),
                                             to_seconds(times_.finish - times_.arrived), fleet_.tuning);
  return tariff.harm(rest + otherwise) - tariff.harm(rest + error) >= tariff.cost(sharing.demand);
}

bool SlotRecovery::has_budget() const {
  double planned_s = 0;
  for (size_t pass = 0; pass < passes_.pass_count(); ++pass) planned_s += passes_.plan(pass).demand[kHolders];
  return spent_s_ <= kHedgeShare * planned_s || terms_.hedging == HedgeRule::all;
}

bool SlotRecovery::can_improve(SlotId id) const {
  const PieceSlot& slot = passes_.slot(id);
  const Drawing* best = passes_.best(id);
  const auto may_come = [&](DrawingId other) {
    const Drawing& drawing = dispatcher_.drawing(other);
    const auto is_open = [&](TaskId task) { return dispatcher_.attempts()[task].owed != 0; };
    return (!best || drawing.estimate.is_finer_than(best->estimate)) && std::ranges::any_of(drawing.tasks, is_open);
  };
  if (std::ranges::any_of(slot.drawings, may_come) || std::ranges::any_of(slot.inherited, may_come)) return true;
  const auto has_holders = [&](DrawingId other) { return !dispatcher_.candidates(other).empty(); };
  return best ? terms_.full_detail && has_holders(slot.drawings.front())
              : std::ranges::any_of(slot.drawings, has_holders);
}

}  // namespace dlvr
