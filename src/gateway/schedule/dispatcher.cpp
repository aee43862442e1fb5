#include "gateway/schedule/dispatcher.h"

#include <algorithm>
#include <bit>
#include <functional>

#include "common/protocol/receipts.h"

namespace dlvr {
namespace {

constexpr double kMostBias = 8;
// Of a lost piece's blocks, so that a great loss does not hold up the gateway's loop.
constexpr size_t kMostSought = 512;
// A second try ends a pass sooner only when little else of it is out.
constexpr double kTailShare = 0.2;
// On a busy fleet most work is overdue, and second tries would make the rest later still. So the dearer holders are,
// the longer detail is waited for, unless its holder has fallen silent or slowed down by this factor.
constexpr double kPatiencePerLogPrice = 0.2, kSlowedBy = 3;
// Of a frame's time. Work that is not urgent may be overdue for so much longer.
constexpr double kSlackShare = 0.15;
// A distant holder's receipt is due only just before the last moment for a refusal.
constexpr Duration kReceiptSlack = std::chrono::milliseconds(10);

int milliseconds_between(Time from, Time to) { return (to - from) / std::chrono::milliseconds(1); }

// Of a manifest.
using Row = std::pair<BlockId, Part>;

Row row_of(const RankedBlock& block) { return {block.id, block.part}; }

void add_row(const Row& row, Event& event) {
  event.blocks.push_back(row.first);
  event.parts.push_back(row.second);
}

Excuse excuse_of_running(const Attempt& attempt) { return attempt.is_hopeless ? Excuse::hopeless : Excuse::full; }

// Whether its own reports have it through all such work before another holder could draw the task anew. A report that
// is itself that far overdue says nothing.
bool is_about_to_answer(const HolderModel& holder, Priority priority, Duration anew, Time now) {
  const auto done_by = [&](const Backlog& backlog) { return backlog.free_at[static_cast<int>(priority)]; };
  const Time back_by = std::max(done_by(holder.processor), done_by(holder.disk)) + holder.round_trip;
  return std::chrono::abs(back_by - now) < anew;
}

// A later pass's backups pass all other detail, but never an urgent sketch.
Priority as_ordered(Priority priority, bool is_sketch) {
  if (is_sketch) return std::min(priority, Priority::background);
  return priority == Priority::urgent ? Priority::pressing
                                      : std::clamp(priority, Priority::normal, Priority::background);
}

}  // namespace

Dispatcher::Dispatcher(PassContext& frame, double effort_bias, bool is_sketch)
    : frame_(frame),
      ranked_view_(*frame.ranked_view),
      times_(frame.times),
      fleet_(frame.fleet),
      first_task_(frame.passes++ * kTasksPerPass),
      is_sketch_(is_sketch),
      assigner_(ranked_view_, frame.timestep, fleet_, fleet_.holders(), frame.seed, effort_bias) {}

DrawingId Dispatcher::add(const PieceEstimate& estimate, std::shared_ptr<const std::vector<Level>> levels) {
  drawings_.push_back({estimate, levels ? std::move(levels) : assigner_.levels_of(estimate)});
  return drawings_.size() - 1;
}

DrawingId Dispatcher::add_part(const Piece& part, DrawingId whole) {
  const DrawingId id = add(assigner_.estimate(part, drawings_[whole].estimate.cuts));
  drawings_[id].failures = drawings_[whole].failures;
  drawings_[id].replicas_failed = drawings_[whole].replicas_failed;
  drawings_[id].homes_then = drawings_[whole].homes_then;
  return id;
}

void Dispatcher::order(DrawingId id, const Sharing& sharing, bool is_hedge, Time now) {
  assigner_.book(sharing, now);
  Drawing& drawing = drawings_[id];
  const bool is_first = drawing.attempts.empty() && !is_hedge;
  for (const Share& share : sharing.shares) {
    Task task = share.task ? std::move(*share.task) : assigner_.task_for(drawing.estimate, drawing.levels, share);
    if (frame_.timestep.colours && !task.region) {
      const bool doubts_own = std::ranges::count(drawing.doubt_colours, share.by.holder) > 0;
      frame_.colour_sources.add_lenders(fleet_, *frame_.timestep.colours, share.by.holder, doubts_own, task);
    }
    task.id = first_task_ + attempts_.size();
    drawing.attempts.push_back(attempts_.size());
    task.priority = sharing.priority;
    // A first try is due early, so that its holder hands it back while there is time to do something about it.
    const bool is_early = is_first && task.priority != Priority::urgent && share.finish <= times_.safe(now);
    const Time end =
        std::max(times_.finish + (is_sketch_ ? FrameTimes::kOvertime : Duration()), times_.earliest_timeout);
    const Time due = is_early ? std::min(std::max(times_.rescue(), share.finish + Share::kLeastTime), end) : end;
    task.time_left = due - now - fleet_.holders()[share.by.holder].round_trip;
    attempts_.push_back({id, share.by.holder, task.priority, task.stripes, task.stripes, now, share.finish, share.part,
                         task.effort, task.bytes, is_first, is_early});
    fleet_.link.expect(task.priority, task.bytes);
    attempts_.back().borrows = !task.lenders.empty();
    attempts_.back().borrows_voxels = !share.lenders.empty();
    attempts_.back().is_hopeless = share.is_hopeless(task.time_left, fleet_.tuning);
    attempts_.back().region = task.region;
    attempts_.back().from_parts = task.from_parts;
    attempts_.back().has_lost_colours = !task.region && has_lost_colours(drawing.estimate.piece);
    attempts_.back().booked_s = share.seconds;
    attempts_.back().speed = fleet_.holders()[share.by.holder].speed;
    for (const Lender& lender : task.lenders) {
      if (lender.of_colours) attempts_.back().colour_lenders.push_back(lender.id);
    }
    fleet_.loop.open(task.priority);
    if (is_first) tally_.effort += task.effort, tally_.effort_out += task.effort;
    if (is_early && task.priority < Priority::background)
      fleet_.prices.note_ordered(task.effort / assigner_.capacity());
    frame_.totals.ordered += task.effort;
    if (is_hedge) frame_.totals.hedged += task.effort;
    task.priority = as_ordered(task.priority, is_sketch_);
    // In a frame's last second, any try may be the one that saves it.
    if (task.priority == Priority::urgent && !is_hurried_sketch(task))
      task.repeat = urgent_tries(drawing, task.stripes) - 1;
    frame_.outgoing.tasks[{share.by.holder, drawing.estimate.cuts.grid}].push_back(std::move(task));
  }
}

uint32_t Dispatcher::urgent_tries(const Drawing& drawing, StripeMask stripes) const {
  uint32_t fewest = UINT32_MAX;
  for (StripeMask left = stripes; left; left &= left - 1) {
    const auto draws_it = [&](size_t n) {
      return attempts_[n].priority == Priority::urgent && (attempts_[n].owed & left & -left);
    };
    fewest = std::min<uint32_t>(fewest, std::ranges::count_if(drawing.attempts, draws_it));
  }
  return fewest;
}

double Dispatcher::effort_bias() const {
  double expected = 0;
  for (const Attempt& attempt : attempts_)
    expected += attempt.part * attempt.part_seen * assigner_.effort(drawings_[attempt.drawing].estimate);
  return std::clamp((tally_.effort_seen + 1) / (expected / assigner_.effort_bias() + 1), 1 / kMostBias, kMostBias);
}

// A task's first stripes are no fair sample. But a sketch that is refused for them must teach something.
void Dispatcher::end(Attempt& attempt) {
  attempt.owed = 0;
  if (attempt.is_first) tally_.effort_out -= attempt.effort;
  fleet_.link.expect(attempt.priority, -std::max(attempt.bytes - attempt.bytes_seen, 0.0));
  fleet_.loop.end(attempt.priority);
  const PieceEstimate& estimate = drawings_[attempt.drawing].estimate;
  if (const double part = attempt.part * attempt.part_seen;
      attempt.part_seen > (estimate.cuts.is_coarsest() ? 0 : 0.99)) {
    fleet_.rates.observe(ranked_view_.style(), estimate.cuts.grid, estimate.finest,
                         {attempt.effort_seen, part * estimate.raw_effort, attempt.bytes_seen, part * estimate.pixels});
  }
}

void Dispatcher::cancel(size_t attempt) {
  if (!attempts_[attempt].owed) return;
  end(attempts_[attempt]);
  frame_.outgoing.cancels[attempts_[attempt].holder].push_back(first_task_ + attempt);
}

void Dispatcher::cancel_tasks(DrawingId id) {
  for (const size_t attempt : drawings_[id].attempts) cancel(attempt);
}

void Dispatcher::unbook(const Attempt& attempt, Time now) {
  const double left_s = std::min(attempt.booked_s * (1 - attempt.part_seen), to_seconds(attempt.expected - now));
  if (attempt.owed && left_s > 0) fleet_.holders()[attempt.holder].processor.book(attempt.priority, -left_s, now);
}

void Dispatcher::unbook_all(Time now) {
  for (const Attempt& attempt : attempts_) unbook(attempt, now);
}

StripeMask Dispatcher::left_by(DrawingId id, bool counts_doubted) const {
  const Drawing& drawing = drawings_[id];
  StripeMask left = drawing.estimate.stripes & ~drawing.done;
  for (const size_t n : drawing.attempts)
    left &= counts_doubted || !attempts_[n].is_doubted ? ~attempts_[n].owed : left;
  return left;
}

// A holder hands work back by itself once it has measured that it is too slow. That leaves the holders that have gone
// silent, work that will come too near the end to be counted on, and work that holds up its pass. Behind a full link
// every answer is overdue and holders seem silent, and more work would only lengthen the wait.
std::vector<DrawingId> Dispatcher::doubt_overdue(bool is_cheap, Time rescue, Time now) {
  const Tuning& tuning = fleet_.tuning;
  const Time last_chance = times_.last_chance();
  const bool is_link_full = fleet_.link.is_full(now);
  const Duration queue = from_seconds(fleet_.link.queue_s(now));
  const double patience =
      (1 + tuning.patience) *
      (is_cheap || (is_sketch_ && times_.is_hurried()) || tally_.effort_out <= kTailShare * tally_.effort ? 1 : 2);
  const double dearth =
      is_sketch_ || times_.is_hurried() ? 1 : 1 + kPatiencePerLogPrice * fleet_.prices.log_price(kHolders);
  const auto slack =
      kSlackShare * (times_.finish - times_.arrived) + from_seconds(fleet_.link.backlog_s(Priority::normal, now));
  const auto is_overdue = [&](const Attempt& attempt) {
    const HolderModel& holder = fleet_.holders()[attempt.holder];
    const bool is_urgent = attempt.priority == Priority::urgent;
    if (holder.standing != Standing::well && now - holder.last_heard >= 2 * queue) return true;
    const bool is_last_resort = is_urgent && drawings_[attempt.drawing].estimate.finest == kCoarsest;
    if (now >= last_chance && (!is_last_resort || (attempt.sent < last_chance && !is_link_full))) return true;
    if (is_link_full) return false;
    if (is_sketch_ && !is_urgent && now >= rescue) return true;
    if (attempt.expected > times_.safe(attempt.sent) || (now >= rescue && attempt.expected <= rescue)) return true;
    const Duration anew = attempt.expected - attempt.sent;
    if (is_sketch_ && is_about_to_answer(holder, attempt.priority, anew, now)) return false;
    const bool is_at_work = now < holder.last_heard + kMissedHeartbeat && kSlowedBy * holder.speed > attempt.speed;
    return now - attempt.sent > (is_at_work ? dearth : 1) * patience * anew + (is_urgent ? 0 : 1) * slack;
  };
  std::vector<DrawingId> changed;
  tally_.overdue = {};
  for (Attempt& attempt : attempts_) {
    if (attempt.is_first && attempt.priority < Priority::background) {
      const Time heard = attempt.owed ? fleet_.holders()[attempt.holder].last_heard : attempt.expected;
      tally_.overdue += {1, std::max(to_seconds(heard - attempt.expected), 0.0)};
    }
    if (!attempt.owed || attempt.is_doubted || !is_overdue(attempt)) continue;
    attempt.is_doubted = true;
    // Whatever holds up a sketch there would hold up the next, until the holder reports again.
    if (is_sketch_ && attempt.priority == Priority::urgent) {
      Time& free_at = fleet_.holders()[attempt.holder].processor.free_at[static_cast<int>(Priority::urgent)];
      free_at = std::max(free_at, now + std::min(2 * (now - attempt.expected), FrameTimes::kHiccup));
    }
    changed.push_back(attempt.drawing);
  }
  return changed;
}

std::vector<Drawer> Dispatcher::candidates(DrawingId id) const {
  const Drawing& drawing = drawings_[id];
  std::vector<Drawer> drawers = assigner_.candidates(drawing.estimate.piece, drawing.estimate.finest,
                                                     drawing.estimate.cuts.bits, drawing.lacking);
  if (has_lost_colours(drawing.estimate.piece)) std::erase_if(drawers, [](const Drawer& one) { return !one.region; });
  return drawers;
}

bool Dispatcher::has_lost_colours(const Piece& piece) const {
  if (!frame_.timestep.colours) return false;
  const ReadyTimestep::Homes homes = homes_of(*frame_.timestep.colours);
  return std::ranges::any_of(ranked_view_.entries(piece), [&](const RankedView::Entry& entry) {
    const BlockId block = ranked_view_.ranking()[entry.rank].id;
    return frame_.colour_sources.of(fleet_, *frame_.timestep.colours, (*homes)[block], block).empty();
  });
}

bool Dispatcher::has_voxels(const Attempt& attempt) const {
  if (!attempt.borrows_voxels || attempt.part_seen > 0) return true;
  const TimestepFacts& facts = *frame_.timestep.facts;
  const PieceEstimate& estimate = drawings_[attempt.drawing].estimate;
  return std::ranges::all_of(ranked_view_.entries(estimate.piece), [&](const RankedView::Entry& entry) {
    const BrickKey key = brick_around(facts.key, facts.tree, entry, 0, estimate.cuts.level(entry.rank));
    return std::ranges::count(fleet_.loans.copies_of(tag_of(key)), attempt.holder, &LoanDirectory::Copy::holder) > 0;
  });
}

std::optional<DrawingId> Dispatcher::take(HolderId holder, TaskResult result, Time now) {
  if (!has_ordered(result.task)) return std::nullopt;
  Attempt& attempt = attempts_[result.task - first_task_];
  if (attempt.holder != holder || !attempt.owed) return std::nullopt;
  Drawing& drawing = drawings_[attempt.drawing];

  const size_t bytes = result.packed.size();
  const double part = 1.0 * std::popcount(result.stripes & attempt.owed) / std::popcount(attempt.stripes);
  tally_.last_result = now;
  tally_.effort_seen += result.effort;
  tally_.effort_foreseen += part * attempt.effort;
  attempt.part_seen += part;
  fleet_.link.expect(attempt.priority, -std::clamp<double>(attempt.bytes - attempt.bytes_seen, 0, bytes));
  attempt.effort_seen += result.effort;
  attempt.bytes_seen += bytes;
  tally_.bytes_seen += bytes;
  if (const StripeMask fresh = result.stripes & attempt.owed & ~drawing.done) {
    drawing.done |= fresh;
    if (!result.packed.empty())
      drawing.parts.push_back({std::make_shared<const std::string>(std::move(result.packed)), fresh});
  }
  attempt.owed &= ~result.stripes;

  const bool is_declined = result.kind == ResultKind::declined;
  if (!attempt.owed) {
    end(attempt);
  } else if (is_declined && attempt.borrows && frame_.timestep.colours &&
             (!result.lacking.empty() || has_lost_colours(drawing.estimate.piece))) {
    // That was not for lack of time, and is no fault of this holder's.
    note_absent_colours(attempt, result.lacking);
    attempt.has_lost_colours = true;
    if (has_voxels(attempt)) note_absent(attempt, {}, now);
    end(attempt);
  } else if (is_declined) {
    if (is_sketch_ && !fleet_.holders()[holder].has_reported_orders()) unbook(attempt, now);
    if (attempt.borrows) assigner_.shun(holder);
    if (attempt.is_first) tally_.effort_declined += attempt.effort, ++tally_.declined;
    tally_.last_resorts_declined += !attempt.is_first && drawing.estimate.finest == kCoarsest;
    // Only first tries of interactive work count, or a piece that cannot be placed would count again and again.
    if (attempt.is_early && attempt.priority < Priority::background)
      fleet_.prices.note_declined(attempt.effort / assigner_.capacity(), fleet_.tuning);
    const Excuse excuse = attempt.is_early && !attempt.is_hopeless ? Excuse::early : excuse_of_running(attempt);
    if (has_voxels(attempt))
      drawing.failures.push_back({EventKind::timeout, holder, attempt.sent, now, attempt.priority, excuse});
    end(attempt);
  } else if (result.kind == ResultKind::unreadable && attempt.borrows) {
    // It is cut off from its lenders, which other holders may reach.
    assigner_.shun(holder);
    drawing.lacking.push_back({holder, attempt.region, attempt.from_parts});
    if (has_voxels(attempt)) drawing.failures.push_back({EventKind::failure, holder, attempt.sent, now});
    end(attempt);
  } else if (result.kind != ResultKind::progress) {
    note_absent(attempt, std::move(result.lacking), now);
    end(attempt);
  }
  for (const size_t other : drawing.attempts) {
    if ((attempts_[other].owed & ~drawing.done) == 0) cancel(other);
  }
  return attempt.drawing;
}

void Dispatcher::note_absent_colours(const Attempt& attempt, const std::vector<BlockId>& blocks) {
  for (const BlockId block : blocks) {
    frame_.colour_sources.note_absent(block, attempt.holder);
    for (const HolderId lender : attempt.colour_lenders) frame_.colour_sources.note_absent(block, lender);
  }
}

// A holder is blamed only for its own copies that it lacks. The other blocks are asked for again if there is time, and
// otherwise this was the try during which their time ran out.
void Dispatcher::note_absent(const Attempt& attempt, std::vector<BlockId> lacking, Time now) {
  Drawing& drawing = drawings_[attempt.drawing];
  const Piece& piece = drawing.estimate.piece;
  if (attempt.has_lost_colours) {
    lacking.clear();
  } else if (frame_.timestep.colours && !attempt.region && !attempt.borrows && piece.size() == 1 &&
             std::ranges::count(drawing.doubt_colours, attempt.holder) == 0) {
    drawing.doubt_colours.push_back(attempt.holder);
  } else {
    drawing.lacking.push_back({attempt.holder, attempt.region, attempt.from_parts});
  }
  const bool is_of_cache = attempt.region || attempt.from_parts;
  if (!is_of_cache && !attempt.has_lost_colours && frame_.timestep.is_from_memory()) {
    drawing.may_have_moved = true;
    return;
  }
  std::ranges::sort(lacking);
  const auto is_lacking = [&](const RankedView::Entry& entry) {
    return std::ranges::binary_search(lacking, ranked_view_.ranking()[entry.rank].id);
  };
  const Duration shortest_try = 2 * (fleet_.holders()[attempt.holder].round_trip + Share::kLeastTime);
  if (is_of_cache) {
    drawing.failures.push_back(
        {EventKind::failure, attempt.holder, attempt.sent, now, attempt.priority, Excuse::early});
  } else if (!attempt.has_lost_colours &&
             (piece.size() == 1 || std::ranges::all_of(ranked_view_.entries(piece), is_lacking))) {
    drawing.failures.push_back({EventKind::failure, attempt.holder, attempt.sent, now});
  } else if (now + shortest_try > times_.last_cut()) {
    drawing.failures.push_back({EventKind::timeout, attempt.holder, attempt.sent, Time::max(), attempt.priority,
                                std::min(Excuse::early, excuse_of_running(attempt)), std::move(lacking)});
  }
}

std::vector<DrawingId> Dispatcher::lose(HolderId holder, Time now) {
  std::vector<DrawingId> changed;
  for (size_t id = 0; id < attempts_.size(); ++id) {
    const Attempt& attempt = attempts_[id];
    if (attempt.holder != holder || !attempt.owed) continue;
    if (has_voxels(attempt))
      drawings_[attempt.drawing].failures.push_back({EventKind::failure, holder, attempt.sent, now});
    changed.push_back(attempt.drawing);
    cancel(id);
  }
  return changed;
}

void Dispatcher::blame_replicas(DrawingId id, Time now) {
  Drawing& drawing = drawings_[id];
  if (drawing.replicas_failed) return;
  drawing.replicas_failed = now;
  const Piece& piece = drawing.estimate.piece;
  drawing.homes_then = is_for_colours(piece) ? homes_of(*frame_.timestep.colours) : frame_.timestep.replicas;
  for (const RankedView::Entry& entry : ranked_view_.entries(piece)) {
    fleet_.make_room_for(std::ranges::max((*drawing.homes_then)[ranked_view_.ranking()[entry.rank].id]));
  }
}

bool Dispatcher::may_have_moved(DrawingId id) const {
  const Drawing& drawing = drawings_[id];
  const Piece& piece = drawing.estimate.piece;
  if (!is_for_colours(piece)) return drawing.may_have_moved;
  const BlockId block = ranked_view_.ranking()[ranked_view_.entries(piece).front().rank].id;
  const auto lacks_them = [&](HolderId home) { return frame_.colour_sources.lacks(block, home); };
  return drawing.may_have_moved || (frame_.timestep.is_from_memory() &&
                                    std::ranges::any_of((*homes_of(*frame_.timestep.colours))[block], lacks_them));
}

bool Dispatcher::seek_spares(DrawingId id) const {
  const Piece& piece = drawings_[id].estimate.piece;
  const ReadyTimestep& field = is_for_colours(piece) ? *frame_.timestep.colours : frame_.timestep;
  bool is_sought = false;
  for (const RankedView::Entry& entry : ranked_view_.entries(piece).first(std::min<size_t>(piece.size(), kMostSought)))
    is_sought |= field.seek_spares(ranked_view_.ranking()[entry.rank].id);
  return is_sought;
}

// Tens of thousands of blocks may be lost, so each holder gets one event a level, with its blocks in rising order.
std::vector<Event> Dispatcher::unsent_events(const std::vector<DrawingId>& ids) const {
  struct Unsent {
    std::vector<Row> rows;
    int ended_ms = 0;
  };
  std::map<std::pair<HolderId, Level>, Unsent> by_holder;
  for (const DrawingId id : ids) {
    const Drawing& drawing = drawings_[id];
    if (!drawing.replicas_failed) continue;
    for (const RankedView::Entry& entry : ranked_view_.entries(drawing.estimate.piece)) {
      for (const HolderId home : (*drawing.homes_then)[ranked_view_.ranking()[entry.rank].id]) {
        const auto is_its = [&](const TaskFailure& s) {
          return s.holder == home && s.kind == EventKind::failure && s.excuse == Excuse::full;
        };
        if (std::ranges::any_of(drawing.failures, is_its)) continue;
        Unsent& unsent = by_holder[{home, drawing.estimate.cuts.level(entry.rank)}];
        unsent.rows.push_back(row_of(ranked_view_.ranking()[entry.rank]));
        unsent.ended_ms = std::max(unsent.ended_ms, milliseconds_between(times_.arrived, *drawing.replicas_failed));
      }
    }
  }
  std::vector<Event> events;
  for (auto& [key, unsent] : by_holder) {
    std::ranges::sort(unsent.rows);
    unsent.rows.erase(std::ranges::unique(unsent.rows).begin(), unsent.rows.end());
    events.push_back({EventKind::failure, fleet_.name(key.first), key.second, {}, std::nullopt, unsent.ended_ms});
    for (const Row& row : unsent.rows) add_row(row, events.back());
  }
  return events;
}

bool Dispatcher::lacks_receipts(DrawingId id, Time now) const {
  const Drawing& drawing = drawings_[id];
  const auto is_unheard_of = [&](size_t n) {
    const HolderModel& holder = fleet_.holders()[attempts_[n].holder];
    return attempts_[n].sent >= holder.unconfirmed_from && !holder.is_silent &&
           holder.last_heard + kTellingSilence + kSilenceCheck > times_.finish;
  };
  if (drawing.attempts.empty() || drawing.excuse() != Excuse::none) return false;
  const Attempt& first = attempts_[drawing.attempts.front()];
  const Duration way = std::max(fleet_.holders()[first.holder].round_trip + kReceiptSlack, kReceiptWithin);
  return now > first.sent + way + kReceiptWithin && std::ranges::all_of(drawing.attempts, is_unheard_of);
}

std::vector<TaskFailure> Dispatcher::excuses(DrawingId id, Time now) const {
  const Drawing& drawing = drawings_[id];
  std::vector<TaskFailure> failures = drawing.failures;
  // Work that is still out is named early only if nothing else will do, since the picture may be lost by it.
  const auto will_do = [&](const TaskFailure& failure) {
    return failure.ended <= now &&
           failure.excuse >= (failure.kind == EventKind::timeout ? Excuse::early : Excuse::full);
  };
  const bool is_explained = now < times_.surely_up && !times_.last_joined && std::ranges::any_of(failures, will_do);
  for (const size_t n : drawing.attempts) {
    const Attempt& attempt = attempts_[n];
    if (is_explained || !attempt.owed || !has_voxels(attempt)) continue;
    const HolderModel& holder = fleet_.holders()[attempt.holder];
    const bool has_arrived = attempt.sent < holder.unconfirmed_from;
    // Nothing stands behind a sketch, so it cannot wait until a silent holder counts as failed.
    const bool has_stalled = is_sketch_ && holder.is_silent && (!has_arrived || now < times_.surely_up);
    if (!has_stalled && !has_arrived) continue;
    failures.push_back({has_stalled ? EventKind::failure : EventKind::timeout, attempt.holder, attempt.sent,
                        has_stalled ? now : Time::max(), attempt.priority, excuse_of_running(attempt)});
  }
  std::erase_if(failures, [](const TaskFailure& failure) { return failure.excuse == Excuse::hopeless; });
  if (failures.empty()) return {};
  const Excuse best =
      drawing.replicas_failed ? Excuse::full : std::ranges::max(failures, {}, &TaskFailure::excuse).excuse;
  std::erase_if(failures, [best](const TaskFailure& failure) { return failure.excuse < best; });
  return failures;
}

std::vector<Event> Dispatcher::events(DrawingId id, const std::vector<TaskFailure>& excuses, Time now) const {
  if (excuses.empty()) return {};
  const Drawing& drawing = drawings_[id];
  std::array<std::vector<Row>, kLevels> rows;
  for (const RankedView::Entry& entry : ranked_view_.entries(drawing.estimate.piece)) {
    rows[drawing.estimate.cuts.level(entry.rank)].push_back(row_of(ranked_view_.ranking()[entry.rank]));
  }
  std::vector<Event> events;
  for (const TaskFailure& failure : excuses) {
    for (Level level = 0; level < kLevels; ++level) {
      const auto add = [&](EventKind kind, bool are_lacking) {
        Event event{kind, fleet_.name(failure.holder), level};
        for (const Row& row : rows[level]) {
          if (std::ranges::binary_search(failure.lacking, row.first) == are_lacking) add_row(row, event);
        }
        event.sent_ms = milliseconds_between(times_.arrived, failure.sent);
        event.ended_ms = milliseconds_between(times_.arrived, std::min(failure.ended, now));
        if (!event.blocks.empty()) events.push_back(std::move(event));
      };
      add(failure.kind, false);
      add(EventKind::failure, true);
    }
  }
  return events;
}

}  // namespace dlvr
