#include "gateway/schedule/pass.h"

#include <fmt/format.h>

#include <algorithm>
#include <bit>

#include "common/base/check.h"
#include "common/protocol/receipts.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

// The nth try at a slot is followed by n squared times this, so that work cannot circle among overloaded holders.
constexpr Duration kPause = 10ms, kDoubtStep = 15ms;
// One try serves all the frames that have joined meanwhile.
constexpr Duration kLatecomersPause = 300ms;
// So that one frame cannot hold up the gateway's loop.
constexpr int kReviewsPerTick = 32, kBlocksPerReview = 1024;
// Of a pass's own work, and of its error.
constexpr double kHedgeShare = 0.2, kSketchHedgeShare = 0.5;
// Of the whole fleet. A sketch may take so long in all, whatever share of that is for second tries.
constexpr double kCheapSketchSeconds = 0.08;
// Times its own work: what a sketch has left when it stops waiting.
constexpr double kSketchesInHand = 4;
// Of a pass's time: the longest that it waits to hear of spare copies, since a holder may have stalled.
constexpr double kSparesShare = 0.25;
// Times its forecast: what a piece must have left to be split for its size.
constexpr int kTimeToSplit = 4;
// A few holders that hand work back say nothing of the fleet.
constexpr int kManyDeclined = 8;

// From further away no result comes while a refusal is allowed.
constexpr Duration kFarRoundTrip = std::chrono::milliseconds(150);

// Whether any of these blocks is missing, or coarser than a later one.
bool needs_event(const std::vector<Level>& levels, const std::vector<Rank>& ranks) {
  if (ranks.empty()) return false;
  std::array<Rank, kLevels> last_finer{};
  for (Rank rank = 0; rank < levels.size(); ++rank) {
    if (levels[rank] != kMissing) std::fill(last_finer.begin() + levels[rank] + 1, last_finer.end(), rank);
  }
  return std::ranges::any_of(ranks,
                             [&](Rank rank) { return levels[rank] == kMissing || rank < last_finer[levels[rank]]; });
}

}  // namespace

Pass::Pass(PassContext& frame, PassPlan plan, Terms terms, Time now)
    : frame_(frame),
      times_(frame.times),
      plan_(std::move(plan)),
      terms_(terms),
      begun_(now),
      dispatcher_(frame, terms.effort_bias, terms.is_sketch) {
  for (const Assignment& assignment : plan_.assignments) {
    for (const Share& share : assignment.sharing.shares)
      round_trip_ = std::max(round_trip_, frame_.fleet.holders()[share.by.holder].round_trip);
  }
  // Holders take tasks in the order given, so the risky ones go last and displace nothing.
  std::ranges::stable_sort(plan_.assignments, {}, &Assignment::risky);
  for (const auto& [estimate, sharing, risky] : std::exchange(plan_.assignments, {})) {
    add_slot(dispatcher_.add(estimate, sharing.levels()));
    dispatcher_.order(slots_.back().planned, sharing, false, now);
    if (sharing.shares.empty()) troubled_.insert(slots_.size() - 1);
  }
  for (const Slot& slot : slots_) {
    if (terms.has_twins)
      order_twin(slot.planned, dispatcher_.drawing(slot.planned).estimate.stripes, plan_.priority, now);
  }
}

Pass::~Pass() {
  for (SlotId id = 0; id < slots_.size(); ++id) close(id);
}

void Pass::add_slot(DrawingId planned) {
  slot_of_.push_back(slots_.size());
  slots_.emplace_back(planned).by_level[dispatcher_.drawing(planned).estimate.finest] = planned;
  ++open_slots_;
}

void Pass::close(SlotId id) {
  if (!std::exchange(slots_[id].is_open, false)) return;
  --open_slots_;
  for (const std::optional<DrawingId>& drawing : slots_[id].by_level) {
    if (drawing) dispatcher_.cancel_tasks(*drawing);
  }
}

void Pass::note_change(DrawingId id) {
  const SlotId slot = slot_of_[id];
  if (dispatcher_.drawing(id).is_complete() && !can_improve(slots_[slot])) return close(slot);
  if (dispatcher_.unsure(id)) troubled_.insert(slot);
}

void Pass::take(HolderId holder, TaskResult result, Time now) {
  if (const std::optional<DrawingId> id = dispatcher_.take(holder, std::move(result), now)) note_change(*id);
  if (terms_.full_detail && is_over()) reopen_for_returned_holders();
}

void Pass::lose(HolderId holder, Time now) {
  for (const DrawingId id : dispatcher_.lose(holder, now)) note_change(id);
}

void Pass::tick(Time now) {
  if (const Time heard = frame_.fleet.heard_until(now); heard >= next_doubt_ && terms_.hedges) {
    next_doubt_ = heard + std::min(kDoubtStep, (times_.finish - times_.arrived) / 64);
    for (const DrawingId id : dispatcher_.doubt_overdue(is_cheap_sketch(), rescue(), heard)) note_change(id);
    if (now >= times_.rescue() - (times_.finish - times_.rescue()) && plan_.priority == Priority::normal) insure(now);
    if (times_.last_joined) try_for_latecomers(now);
  }
  int reviews = 0;
  for (auto id = troubled_.begin(); id != troubled_.end() && reviews < kReviewsPerTick;) {
    const bool is_due = now >= slots_[*id].next_try;
    if (is_due) reviews += 1 + dispatcher_.drawing(slots_[*id].planned).estimate.piece.size() / kBlocksPerReview;
    id = !slots_[*id].is_open || (is_due && review(*id, now)) ? troubled_.erase(id) : std::next(id);
  }
}

// A pass in full detail can take minutes, and outlast the absence of the holders that a piece was given up for.
void Pass::reopen_for_returned_holders() {
  for (SlotId id = 0; id < slots_.size(); ++id) {
    Slot& slot = slots_[id];
    const Drawing& planned = dispatcher_.drawing(slot.planned);
    if (slot.is_split || planned.is_complete()) continue;
    const Piece& piece = planned.estimate.piece;
    if (piece.size() > 1 ? dispatcher_.assigner().is_lost(piece) : dispatcher_.candidates(slot.planned).empty())
      continue;
    slot.is_open = true;
    ++open_slots_;
    troubled_.insert(id);
  }
}

// One piece with no picture costs the whole pass. While few are in trouble, level 3 for each is cheap, so it is ordered
// early, and of two groups.
void Pass::insure(Time now) {
  std::vector<SlotId> bare;
  for (SlotId id = 0; id < slots_.size(); ++id) {
    const Slot& slot = slots_[id];
    if (slot.is_open && slot.tries > 0 && !slot.by_level[kCoarsest] && !best_of(slot)) bare.push_back(id);
  }
  Assigner& assigner = dispatcher_.assigner();
  for (const SlotId id : bare.size() <= insurances_left_ ? bare : std::vector<SlotId>()) {
    const PieceEstimate& planned = dispatcher_.drawing(slots_[id].planned).estimate;
    const std::vector<Drawer> drawers = assigner.candidates(planned.piece, kCoarsest);
    if (drawers.empty()) continue;
    --insurances_left_;
    const PieceEstimate estimate = assigner.estimate(planned.piece, planned.cuts.no_finer_than(kCoarsest));
    const Sharing sharing = assigner.share(estimate, estimate.stripes, drawers, Priority::urgent, now);
    if (sharing.finish > times_.finish) continue;
    const DrawingId backup = add_backup(id, kCoarsest, estimate);
    dispatcher_.order(backup, sharing, true, now);
    order_twin(backup, estimate.stripes, Priority::urgent, now);
  }
}

// A try excuses a coarser level only for the frames that had joined when it was sent.
bool Pass::owes_a_try(const Slot& slot) const {
  const Drawing& planned = dispatcher_.drawing(slot.planned);
  return times_.last_joined && !slot.is_split && !planned.is_complete() && !planned.attempts.empty() &&
         dispatcher_.attempts()[planned.attempts.back()].sent < *times_.last_joined &&
         !dispatcher_.candidates(slot.planned).empty();
}

void Pass::try_for_latecomers(Time now) {
  for (Slot& slot : slots_) {
    if (!owes_a_try(slot)) continue;
    open_slots_ += !std::exchange(slot.is_open, true);
    const Drawing& planned = dispatcher_.drawing(slot.planned);
    const bool is_recent = dispatcher_.attempts()[planned.attempts.back()].sent + kLatecomersPause > now;
    if (is_recent || (now < times_.rescue() && !dispatcher_.unclaimed(slot.planned))) continue;
    const Sharing sharing = dispatcher_.assigner().share(planned.estimate, planned.estimate.stripes & ~planned.done,
                                                         dispatcher_.candidates(slot.planned), plan_.priority, now);
    dispatcher_.order(slot.planned, sharing, true, now);
  }
}

DrawingId Pass::add_backup(SlotId id, Level level, const PieceEstimate& estimate) {
  slot_of_.push_back(id);
  return slots_[id].by_level[level].emplace(dispatcher_.add(estimate));
}

// The finest complete drawing, if there is one.
const Drawing* Pass::best_of(const Slot& slot) const {
  for (const std::optional<DrawingId>& id : slot.by_level) {
    if (id && dispatcher_.drawing(*id).is_complete()) return &dispatcher_.drawing(*id);
  }
  return nullptr;
}

// Only a real try excuses a coarser level, so a slot stays open until its planned drawing has had one.
bool Pass::can_improve(const Slot& slot) const {
  if (owes_a_try(slot) || (slot.awaits_spares && !dispatcher_.drawing(slot.planned).is_complete())) return true;
  const Drawing* best = best_of(slot);
  const auto is_open = [&](size_t attempt) { return dispatcher_.attempts()[attempt].owed != 0; };
  for (const std::optional<DrawingId>& id : slot.by_level) {
    if (!id) continue;
    const Drawing& drawing = dispatcher_.drawing(*id);
    if (&drawing == best) return false;
    const bool is_wanted = !best || (id == slot.planned && (terms_.full_detail || drawing.excuse() == Excuse::none));
    if (std::ranges::any_of(drawing.attempts, is_open) || (is_wanted && !dispatcher_.candidates(*id).empty()))
      return true;
  }
  return false;
}

// All its holders have handed it back, with time for it many times over. So it is their memory that it does not fit.
bool Pass::is_too_large(const Slot& slot, Time now) const {
  if (!terms_.full_detail || !dispatcher_.unclaimed(slot.planned)) return false;
  const Drawing& planned = dispatcher_.drawing(slot.planned);
  const Attempt& first = dispatcher_.attempts()[planned.attempts.front()];
  const auto has_declined = [&](const Drawer& one) {
    return std::ranges::any_of(planned.failures, [&](const TaskFailure& failure) {
      return failure.holder == one.holder && failure.kind == EventKind::timeout && failure.sent >= first.sent;
    });
  };
  return now + kTimeToSplit * (first.expected - first.sent) < times_.rescue() &&
         std::ranges::all_of(dispatcher_.candidates(slot.planned), has_declined);
}

// Tells whether it needs no further review, unless something changes.
bool Pass::review(SlotId id, Time now) {
  Slot& slot = slots_[id];
  const Drawing& planned = dispatcher_.drawing(slot.planned);
  if (!dispatcher_.unsure(slot.planned)) return true;
  ++slot.tries;
  slot.next_try = now + std::min(slot.tries * slot.tries * kPause, (times_.finish - now) / 8);

  const Piece& piece = planned.estimate.piece;
  const bool has_nobody = dispatcher_.candidates(slot.planned).empty();
  const Assigner& assigner = dispatcher_.assigner();
  if (piece.size() > 1 && (has_nobody                 ? !assigner.is_lost(piece)
                           : planned.attempts.empty() ? assigner.is_fragile(piece)
                                                      : is_too_large(slot, now))) {
    close(id);
    slot.is_split = true;
    for (const Piece& part : frame_.ranked_view->split(piece)) {
      troubled_.insert(slots_.size());
      add_slot(dispatcher_.add_part(part, slot.planned));
    }
    return true;
  }
  const bool may_have_moved = has_nobody && dispatcher_.may_have_moved(slot.planned);
  const bool is_lost = has_nobody && !may_have_moved;
  lacks_places_ |= may_have_moved;
  if (is_lost) dispatcher_.blame_replicas(slot.planned, now);
  slot.awaits_spares =
      is_lost && dispatcher_.seek_spares(slot.planned) && now < begun_ + kSparesShare * (times_.finish - begun_);
  const bool is_covered = recover(id, now);
  // A holder that has lost its core for a moment reports next to no speed. A long frame can wait for its next probes.
  const auto may_recover = [&](const Drawer& one) {
    return frame_.fleet.holders()[one.holder].is_starved && times_.finish - now > kLongestInteractiveMs * 1ms;
  };
  is_stuck_ |= !has_nobody && dispatcher_.unclaimed(slot.planned) && planned.excuse() != Excuse::none &&
               std::ranges::none_of(dispatcher_.candidates(slot.planned), may_recover);
  if (!can_improve(slot)) close(id);
  return is_covered && !slot.awaits_spares && !(terms_.full_detail && dispatcher_.unclaimed(slot.planned));
}

// If a second try that ends late failed too, only level 3 would still fit. So it gets a finer backup as well.
// At the last chance, only level 3 can be counted on.
bool Pass::recover(SlotId id, Time now) {
  const Slot& slot = slots_[id];
  const Level planned = dispatcher_.drawing(slot.planned).estimate.finest;
  for (Level level = planned; level < kLevels; ++level) {
    const std::optional<DrawingId> begun = slot.by_level[level];
    if (begun && !dispatcher_.unsure(*begun)) return true;
    const bool is_in_vain =
        now >= times_.last_chance() && level < kCoarsest && !(level == planned && dispatcher_.unclaimed(slot.planned));
    const std::optional<Time> expected = is_in_vain ? std::nullopt : try_level(id, level, now);
    if (expected && (level > planned || level == kCoarsest || *expected <= times_.rescue())) return true;
  }
  return false;
}

// Its holders, but for those that have handed it back, unless it has become urgent since. The groups that have these
// stripes in hand come last, since a whole group may have stalled. A sketch that is late in many has met load, and
// needs them all.
std::vector<Drawer> Pass::willing(DrawingId id, StripeMask stripes, Priority priority) const {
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
  const std::vector<HolderModel>& holders = frame_.fleet.holders();
  std::vector<size_t> late_groups;
  for (const size_t n : drawing.attempts) {
    const Attempt& attempt = dispatcher_.attempts()[n];
    if (!(attempt.owed & stripes)) continue;
    leave_out(attempt.holder, attempt.priority);
    if (const size_t group = holders[attempt.holder].group; std::ranges::count(late_groups, group) == 0)
      late_groups.push_back(group);
  }
  if (terms_.is_sketch && late_groups.size() >= kCopies) return drawers;
  for (const size_t group : late_groups) {
    const auto is_beside = [&](const Drawer& one) { return holders[one.holder].group == group; };
    if (!std::ranges::all_of(drawers, is_beside)) std::erase_if(drawers, is_beside);
  }
  return drawers;
}

// Orders what cannot be counted on of the slot's drawing at this level, if that is of use. Gives when it is expected.
std::optional<Time> Pass::try_level(SlotId id, Level level, Time now) {
  const Slot& slot = slots_[id];
  Assigner& assigner = dispatcher_.assigner();
  const Drawing& planned = dispatcher_.drawing(slot.planned);
  const std::optional<DrawingId>& begun = slot.by_level[level];
  const Piece& piece = planned.estimate.piece;
  const PieceEstimate estimate = begun ? dispatcher_.drawing(*begun).estimate
                                       : assigner.estimate(piece, planned.estimate.cuts.no_finer_than(level));
  const std::vector<Drawer> all =
      begun ? dispatcher_.candidates(*begun) : assigner.candidates(piece, level, estimate.cuts.bits);
  if (all.empty()) return std::nullopt;
  const StripeMask wanted = begun ? dispatcher_.unsure(*begun) : estimate.stripes;
  const StripeMask unclaimed = begun ? dispatcher_.unclaimed(*begun) : estimate.stripes;
  const bool is_planned = begun == slot.planned, is_hedge = !dispatcher_.unclaimed(slot.planned);

  const Drawing* best = best_of(slot);
  const bool is_last_resort = level == kCoarsest;
  const Cuts coarser = estimate.cuts.no_finer_than(std::min<Level>(level + 1, kCoarsest));
  const double otherwise = best ? best->estimate.error : assigner.estimate(piece, coarser).error;
  const bool matters = otherwise - estimate.error > std::max(kUnseenError, kHedgeShare * terms_.error);
  const bool has_budget =
      is_cheap_sketch() || spent_s_ <= (terms_.is_sketch ? kSketchHedgeShare : kHedgeShare) * plan_.demand[kHolders];
  const bool is_late = now >= rescue();
  const auto is_silent = [&](size_t n) { return !assigner.is_well(dispatcher_.attempts()[n].holder); };
  if (is_hedge && !has_budget && !matters && !terms_.full_detail && !(is_last_resort && is_late) &&
      !std::ranges::any_of(planned.attempts, is_silent))
    return std::nullopt;

  // A piece passes the queues only to save its pass or much of that pass's worth, and only if they would make it late.
  Priority priority = priority_when_due_in(times_.finish - now, plan_.priority);
  std::vector<Drawer> drawers;
  Sharing sharing;
  const auto share_out = [&] {
    drawers = begun ? willing(*begun, wanted, priority) : all;
    if (!drawers.empty()) sharing = assigner.share(estimate, wanted, drawers, priority, now);
    return !drawers.empty() && sharing.finish <= rescue();
  };
  const bool may_hurry = is_last_resort ? is_late : matters && plan_.priority == Priority::normal;
  if (!share_out() && may_hurry && std::exchange(priority, Priority::urgent) != Priority::urgent) share_out();
  if (drawers.empty() ||
      sharing.finish > (is_planned && (unclaimed || terms_.is_sketch) ? times_.finish : times_.safe(now))) {
    // What nobody is drawing is sent if it has any hope, where all else is a hole or a coarser level with no excuse.
    const bool is_owed = is_planned && (terms_.full_detail || planned.excuse() != Excuse::full);
    if (!unclaimed || !(is_last_resort || is_owed)) return std::nullopt;
    sharing = assigner.share(estimate, unclaimed, all, priority, now);
    const auto is_feasible = [&](const Share& share) {
      const Duration trip = frame_.fleet.holders()[share.by.holder].round_trip;
      const Duration least = is_last_resort ? from_seconds(share.seconds) : sharing.soonest - now - trip;
      const Time end = is_last_resort ? times_.finish : times_.last_cut();
      return least <= frame_.fleet.tuning.overshoot * (end - now - trip);
    };
    if (!std::ranges::all_of(sharing.shares, is_feasible) && !(is_planned && planned.excuse() == Excuse::none))
      return std::nullopt;
    sharing.finish = std::max(sharing.finish, times_.finish);
  }

  const DrawingId drawing = begun ? *begun : add_backup(id, level, estimate);
  if (is_hedge) spent_s_ += sharing.demand[kHolders];
  dispatcher_.order(drawing, sharing, is_hedge || !is_planned, now);
  // Near the end there is no time to notice a straggler.
  if (is_last_resort && is_late && has_budget && !best) order_twin(drawing, wanted, priority, now);
  return sharing.finish;
}

void Pass::order_twin(DrawingId id, StripeMask stripes, Priority priority, Time now) {
  const std::vector<Drawer> others = willing(id, stripes, priority);
  if (others.empty() || !terms_.hedges) return;
  const Sharing twin = dispatcher_.assigner().share(dispatcher_.drawing(id).estimate, stripes, others, priority, now);
  if (twin.finish > times_.finish) return;
  if (now > begun_) spent_s_ += twin.demand[kHolders];
  dispatcher_.order(id, twin, true, now);
}

// A sketch that waits behind others' detail may have had no turn at all, so it needs time to be drawn anew.
Time Pass::rescue() const {
  if (!terms_.is_sketch || plan_.priority < Priority::background) return times_.rescue();
  const Duration anew = from_seconds(kSketchesInHand * std::max(plan_.demand[kHolders], plan_.demand[kDisks]));
  const Duration most = std::min<Duration>((times_.finish - begun_) * 2 / 3, kLongestInteractiveMs * 1ms);
  return std::min(times_.rescue(), std::max(times_.rescue() - anew, times_.finish - most));
}

bool Pass::is_cheap_sketch() const {
  return terms_.is_sketch && plan_.priority == Priority::urgent &&
         plan_.demand[kHolders] + spent_s_ <= kCheapSketchSeconds;
}

// The effort that its tasks have taken, over what was expected. The first few say little.
double Pass::surprise() const {
  const Dispatcher::Tally& tally = dispatcher_.tally();
  const double prior = tally.effort / 20 + kEffortPerTask;
  return (tally.effort_seen + prior) / (tally.effort_foreseen + prior);
}

// More effort does not lengthen the round trip.
Duration Pass::duration() const {
  const Duration planned = plan_.finish - begun_, work = std::max(planned - round_trip_, Duration());
  return planned + from_seconds(std::max(surprise() - 1, 0.0) * to_seconds(work));
}

bool Pass::is_failing() const {
  const Dispatcher::Tally& tally = dispatcher_.tally();
  if (is_over()) return false;
  const bool is_declined = tally.effort_declined > frame_.fleet.tuning.give_up * tally.effort;
  // A coarser level takes an eighth of the reading, so backups shrink such a pass, and it keeps its place at the disks.
  const bool is_disk_bound = plan_.demand[kDisks] > plan_.demand[kHolders];
  // One piece can be handed back many times.
  const double many_slots = frame_.fleet.tuning.give_up * std::ssize(slots_);
  const bool is_past_mending =
      tally.last_resorts_declined >= std::max<double>(kManyDeclined, many_slots) && open_slots_ >= many_slots;
  // To finish it then takes less than a pass of half the size would.
  const bool is_half_done = 2 * open_slots_ < slots_.size();
  if (!terms_.is_sketch)
    return !terms_.full_detail &&
           (is_past_mending || (is_declined && !is_disk_bound && !is_half_done && tally.declined >= kManyDeclined));
  if (is_declined && begun_ + 4 * duration() > times_.finish) return true;
  // The few near holders that answer long before the rest are no sample, so the pace of their results must agree.
  const Duration taken = tally.last_result - begun_;
  const bool is_on_pace = round_trip_ > kFarRoundTrip && taken < round_trip_ &&
                          to_seconds(taken) * tally.effort < to_seconds(times_.finish - begun_) * tally.effort_foreseen;
  return is_stuck_ || (surprise() > 2 && begun_ + duration() > times_.finish && !is_on_pace);
}

bool Pass::is_being_drawn() const {
  return std::ranges::any_of(dispatcher_.attempts(), [&](const Attempt& attempt) {
    const HolderModel& holder = frame_.fleet.holders()[attempt.holder];
    return attempt.owed && !holder.is_silent && holder.last_heard > times_.finish - kTellingSilence;
  });
}

void Pass::add_debtors(Time due, std::set<HolderId>& debtors) const {
  for (const Attempt& attempt : dispatcher_.attempts()) {
    if (attempt.owed && attempt.expected < due && !frame_.fleet.holders()[attempt.holder].is_silent)
      debtors.insert(attempt.holder);
  }
}

bool Pass::is_behind(Time now) const {
  double all = 0, done = 0;
  for (const Slot& slot : slots_) {
    const Drawing& drawing = dispatcher_.drawing(slot.planned);
    if (!slot.is_open && !drawing.is_complete()) continue;
    all += drawing.estimate.raw_effort;
    done += drawing.estimate.raw_effort * std::popcount(drawing.done) / std::popcount(drawing.estimate.stripes);
  }
  const Time from = begun_ + round_trip_;
  return done * to_seconds(times_.finish - from) < all * to_seconds(now - from);
}

bool Pass::lacks_receipts(Time now) const {
  return std::ranges::any_of(
      slots_, [&](const Slot& slot) { return slot.is_open && dispatcher_.lacks_receipts(slot.planned, now); });
}

Picture Pass::picture(Time now) const {
  const RankedView& ranked_view = *frame_.ranked_view;
  Picture picture{.cuts = plan_.cuts, .pass = dispatcher_.pass(), .summary = summary(now)};
  Manifest& manifest = picture.manifest;
  manifest.fewer_rays = ranked_view.fewer_rays(plan_.cuts.grid);
  manifest.bits = plan_.cuts.bits;
  manifest.ids = ranked_view.rows().ids;
  manifest.parts = ranked_view.rows().parts;
  manifest.scores = ranked_view.rows().scores;
  manifest.levels.assign(manifest.ids.size(), kMissing);

  std::vector<const Drawing*> drawn;
  std::vector<DrawingId> undone;
  std::vector<Rank> without_event;
  for (const Slot& slot : slots_) {
    if (slot.is_split) continue;
    const Drawing &planned = dispatcher_.drawing(slot.planned), *drawing = best_of(slot);
    if (drawing) drawn.push_back(drawing);
    if (drawing == &planned) continue;
    picture.added_error +=
        (drawing ? drawing->estimate.error : planned.estimate.missing_error) - planned.estimate.error;
    picture.error_of_holes += drawing ? 0 : planned.estimate.missing_error;
    picture.has_holes |= !drawing;
    undone.push_back(slot.planned);
    const std::vector<TaskFailure> excuses = dispatcher_.excuses(slot.planned, now);
    std::vector<Event> events = dispatcher_.events(slot.planned, excuses, now);
    if (events.empty() && !planned.replicas_failed) {
      for (const RankedView::Entry& entry : ranked_view.entries(planned.estimate.piece))
        without_event.push_back(entry.rank);
    }
    picture.has_timeouts |= slot.is_open && !events.empty();
    picture.says_time_is_up |= std::ranges::count(excuses, Time::max(), &TaskFailure::ended) > 0;
    std::ranges::move(events, std::back_inserter(manifest.events));
  }
  std::ranges::move(dispatcher_.unsent_events(undone), std::back_inserter(manifest.events));

  std::ranges::sort(drawn, {}, [](const Drawing* drawing) { return drawing->estimate.piece.begin; });
  for (const Drawing* drawing : drawn) {
    DLVR_CHECK(drawing->estimate.cuts.bits == manifest.bits);
    picture.parts.insert(picture.parts.end(), drawing->parts.begin(), drawing->parts.end());
    for (const RankedView::Entry& entry : ranked_view.entries(drawing->estimate.piece))
      manifest.levels[entry.rank] = drawing->estimate.cuts.level(entry.rank);
  }
  picture.is_excused = !needs_event(manifest.levels, without_event);
  return picture;
}

std::string Pass::summary(Time now) const {
  const Dispatcher::Tally& tally = dispatcher_.tally();
  const auto at = [&](Time time) { return (time - times_.arrived) / 1ms; };
  return fmt::format(
      "grid {}, cuts {} of {} for an error of {:.1f}, taking {:.3f} s at priority {}, in {} trials; from {} to {} ms, "
      "expected by {}; {} pieces ({} open), {} tasks ({} declined), {:.2f} times {:.0f}M of effort, {:.1f} of {:.1f} "
      "MB; "
      "log price {:.1f}, hidden wait {:.2f}",
      plan_.cuts.grid, fmt::join(plan_.cuts.ends, " "), frame_.ranked_view->ranking().size(), terms_.error,
      fmt::join(plan_.demand, " "), static_cast<int>(plan_.priority), plan_.trials, at(begun_), at(now),
      at(plan_.finish), slots_.size(), open_slots_, dispatcher_.attempts().size(), tally.declined, surprise(),
      tally.effort / 1e6, tally.bytes_seen / 1e6, plan_.bytes / 1e6, frame_.fleet.prices.log_price(kHolders),
      frame_.fleet.hidden_wait_s());
}

}  // namespace dlvr
