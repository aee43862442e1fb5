#include "gateway/schedule/dispatcher.h"

#include <algorithm>
#include <bit>
#include <functional>

namespace dlvr {
namespace {

// On a slower link than this, bytes are dearer than the holders' time to save them.
constexpr double kThriftyBytesPerSecond = 40e6;

int milliseconds_between(Time from, Time to) { return (to - from) / std::chrono::milliseconds(1); }

Excuse excuse_of_running(const Attempt& attempt) { return attempt.is_hopeless ? Excuse::hopeless : Excuse::full; }

}  // namespace

Dispatcher::Dispatcher(const RankedView& ranked_view, const ReadyTimestep& timestep, const FrameTimes& times,
                       FleetModel& fleet, WorkTotals& totals, uint64_t seed)
    : ranked_view_(ranked_view),
      timestep_(timestep),
      times_(times),
      fleet_(fleet),
      totals_(totals),
      assigner_(ranked_view, timestep, fleet, fleet.holders(), seed) {}

DrawingId Dispatcher::add(const PieceEstimate& estimate) {
  std::vector<Level> levels(estimate.piece.box.count(), kMissing);
  for (const RankedView::Entry& entry : ranked_view_.entries(estimate.piece)) {
    levels[estimate.piece.box.offset(entry.at)] = estimate.cuts.level(entry.rank);
  }
  drawings_.push_back({estimate, std::make_shared<const std::vector<Level>>(std::move(levels))});
  return drawings_.size() - 1;
}

DrawingId Dispatcher::add_part(const Piece& part, DrawingId whole) {
  const DrawingId id = add(assigner_.estimate(part, drawings_[whole].estimate.cuts));
  drawings_[id].failures = drawings_[whole].failures;
  drawings_[id].replicas_failed = drawings_[whole].replicas_failed;
  drawings_[id].homes_then = drawings_[whole].homes_then;
  return id;
}

Task Dispatcher::task_for(const Drawing& drawing, const Share& share) const {
  const PieceEstimate& estimate = drawing.estimate;
  Task task{.blocks = estimate.piece.box,
            .levels = drawing.levels,
            .region = share.by.region,
            .stripes = share.stripes,
            .first_stripe = estimate.first_stripe,
            .end_stripe = estimate.end_stripe,
            .effort = static_cast<float>(share.part * assigner_.effort(estimate)),
            .thrifty = fleet_.link.bytes_per_s() < kThriftyBytesPerSecond,
            .bytes = static_cast<float>(share.part * assigner_.bytes(estimate))};
  const TimestepFacts& facts = *timestep_.facts;
  for (int64_t n = 0; !task.region && n < task.blocks.count(); ++n) {
    if ((*task.levels)[n] == kMissing) continue;
    task.fingerprints.push_back(facts.fingerprints[facts.geometry.block_id(task.blocks.at(n))]);
  }
  for (const HolderId lender : share.lenders) task.lenders.push_back({lender});
  return task;
}

void Dispatcher::order(DrawingId id, const Sharing& sharing, bool is_hedge, Time now) {
  assigner_.book(sharing, now);
  Drawing& drawing = drawings_[id];
  const bool is_first = drawing.tasks.empty();
  for (const Share& share : sharing.shares) {
    Task task = task_for(drawing, share);
    task.id = attempts_.size();
    task.priority = sharing.priority;
    // A first try is due early, so that its holder hands it back while there is time to do something about it.
    const bool is_early = is_first && task.priority != Priority::urgent && share.finish <= times_.safe(now);
    const Time end = std::max(times_.finish, times_.earliest_timeout);
    const Time due = is_early ? std::min(std::max(times_.rescue(), share.finish + Share::kLeastTime), end) : end;
    task.time_left = due - now - fleet_.holders()[share.by.holder].round_trip;
    attempts_.push_back({id, share.by.holder, task.priority, task.stripes, task.stripes, now, share.finish, share.part,
                         task.effort, task.bytes, is_early});
    fleet_.link.expect(task.priority, task.bytes);
    attempts_.back().borrows = !task.lenders.empty();
    attempts_.back().is_hopeless = share.is_hopeless(task.time_left, fleet_.tuning);
    attempts_.back().region = task.region;
    fleet_.loop.open(task.priority);
    ordered_[task.priority == Priority::urgent] += task.effort;
    out_[task.priority == Priority::urgent] += task.effort;
    if (is_early && task.priority < Priority::background)
      fleet_.prices.note_ordered(task.effort / assigner_.capacity());
    totals_.ordered += task.effort;
    if (is_hedge) totals_.hedged += task.effort;
    drawing.tasks.push_back(task.id);
    task.priority = std::min(task.priority, Priority::background);
    outgoing_.tasks[{share.by.holder, drawing.estimate.cuts.grid}].push_back(std::move(task));
  }
}

void Dispatcher::end(Attempt& attempt) {
  attempt.owed = 0;
  out_[attempt.priority == Priority::urgent] -= attempt.effort;
  fleet_.link.expect(attempt.priority, -std::max(attempt.bytes - attempt.bytes_seen, 0.0));
  fleet_.loop.end(attempt.priority);
}

void Dispatcher::cancel(TaskId id) {
  if (!attempts_[id].owed) return;
  end(attempts_[id]);
  outgoing_.cancels[attempts_[id].holder].push_back(id);
}

void Dispatcher::cancel_tasks(DrawingId id) {
  for (const TaskId task : drawings_[id].tasks) cancel(task);
}

void Dispatcher::cancel_needless(const Drawing& drawing) {
  for (const TaskId task : drawing.tasks) {
    if ((attempts_[task].owed & ~drawing.done) == 0) cancel(task);
  }
}

StripeMask Dispatcher::unclaimed(DrawingId id) const {
  const Drawing& drawing = drawings_[id];
  StripeMask claimed = drawing.done;
  for (const TaskId task : drawing.tasks) claimed |= attempts_[task].owed;
  return drawing.estimate.stripes & ~claimed;
}

std::vector<Drawer> Dispatcher::candidates(DrawingId id) const {
  const Drawing& drawing = drawings_[id];
  return assigner_.candidates(drawing.estimate.piece, drawing.estimate.finest, drawing.lacking);
}

std::optional<DrawingId> Dispatcher::take(HolderId holder, TaskResult result, Time now) {
  if (result.task >= attempts_.size()) return std::nullopt;
  Attempt& attempt = attempts_[result.task];
  if (attempt.holder != holder || !attempt.owed) return std::nullopt;
  Drawing& drawing = drawings_[attempt.drawing];

  const size_t bytes = result.packed.size();
  const double part = 1.0 * std::popcount(result.stripes & attempt.owed) / std::popcount(attempt.stripes);
  effort_surprise_.observe(result.effort, part * attempt.effort);
  bytes_surprise_.observe(bytes, part * attempt.bytes);
  fleet_.link.expect(attempt.priority, -std::clamp<double>(attempt.bytes - attempt.bytes_seen, 0, bytes));
  attempt.effort_seen += result.effort;
  attempt.bytes_seen += bytes;
  if (const StripeMask fresh = result.stripes & attempt.owed & ~drawing.done) {
    drawing.done |= fresh;
    if (!result.packed.empty())
      drawing.parts.push_back({std::make_shared<const std::string>(std::move(result.packed)), fresh});
  }
  attempt.owed &= ~result.stripes;

  if (!attempt.owed) {
    const PieceEstimate& estimate = drawing.estimate;
    fleet_.rates.observe(
        ranked_view_.style(), estimate.cuts.grid, estimate.finest,
        {attempt.effort_seen, attempt.part * estimate.raw_effort, attempt.bytes_seen, attempt.part * estimate.pixels});
    end(attempt);
  } else if (result.kind == ResultKind::declined) {
    if (attempt.borrows) assigner_.shun(holder);
    // Only first tries of interactive work count, or a piece that cannot be placed would count again and again.
    if (attempt.is_early && attempt.priority < Priority::background)
      fleet_.prices.note_declined(attempt.effort / assigner_.capacity(), fleet_.tuning);
    const Excuse excuse = attempt.is_early && !attempt.is_hopeless ? Excuse::early : excuse_of_running(attempt);
    drawing.failures.push_back({EventKind::timeout, holder, attempt.sent, now, attempt.priority, excuse});
    end(attempt);
  } else if (result.kind != ResultKind::progress) {
    note_absent(attempt, std::move(result.lacking), now);
    end(attempt);
  }
  cancel_needless(drawing);
  return attempt.drawing;
}

// A holder is blamed only for the copies that it lacks. The other blocks are asked for again if there is time, and
// otherwise this was the try during which their time ran out.
void Dispatcher::note_absent(const Attempt& attempt, std::vector<BlockId> lacking, Time now) {
  Drawing& drawing = drawings_[attempt.drawing];
  drawing.lacking.push_back({attempt.holder, attempt.region});
  std::ranges::sort(lacking);
  const auto is_lacking = [&](const RankedView::Entry& entry) {
    return std::ranges::binary_search(lacking, ranked_view_.ranking()[entry.rank].id);
  };
  const Piece& piece = drawing.estimate.piece;
  const Duration shortest_try = 2 * (fleet_.holders()[attempt.holder].round_trip + Share::kLeastTime);
  if (attempt.region) {
    drawing.failures.push_back(
        {EventKind::failure, attempt.holder, attempt.sent, now, attempt.priority, Excuse::early});
  } else if (piece.size() == 1 || std::ranges::all_of(ranked_view_.entries(piece), is_lacking)) {
    drawing.failures.push_back({EventKind::failure, attempt.holder, attempt.sent, now});
  } else if (now + shortest_try > times_.finish) {
    drawing.failures.push_back({EventKind::timeout, attempt.holder, attempt.sent, Time::max(), attempt.priority,
                                std::min(Excuse::early, excuse_of_running(attempt)), std::move(lacking)});
  }
}

std::vector<DrawingId> Dispatcher::lose(HolderId holder, Time now) {
  std::vector<DrawingId> changed;
  for (TaskId id = 0; id < attempts_.size(); ++id) {
    const Attempt& attempt = attempts_[id];
    if (attempt.holder != holder || !attempt.owed) continue;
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
  drawing.homes_then = timestep_.replicas;
  for (const RankedView::Entry& entry : ranked_view_.entries(drawing.estimate.piece)) {
    fleet_.make_room_for(std::ranges::max(assigner_.replicas(entry)));
  }
}

// Tens of thousands of blocks may be lost, so each holder gets one event a level, with its blocks in rising order.
std::vector<Event> Dispatcher::unsent_events(const std::vector<DrawingId>& ids, Time arrived) const {
  std::map<std::pair<HolderId, Level>, Event> by_holder;
  for (const DrawingId id : ids) {
    const Drawing& drawing = drawings_[id];
    if (!drawing.replicas_failed) continue;
    for (const RankedView::Entry& entry : ranked_view_.entries(drawing.estimate.piece)) {
      for (const HolderId home : (*drawing.homes_then)[ranked_view_.ranking()[entry.rank].id]) {
        const auto is_its = [&](const TaskFailure& s) {
          return s.holder == home && s.kind == EventKind::failure && s.excuse == Excuse::full;
        };
        if (std::ranges::any_of(drawing.failures, is_its)) continue;
        Event& event = by_holder[{home, drawing.estimate.cuts.level(entry.rank)}];
        event.blocks.push_back(ranked_view_.ranking()[entry.rank].id);
        event.ended_ms = std::max(event.ended_ms, milliseconds_between(arrived, *drawing.replicas_failed));
      }
    }
  }
  std::vector<Event> events;
  for (auto& [key, event] : by_holder) {
    std::ranges::sort(event.blocks);
    event.blocks.erase(std::ranges::unique(event.blocks).begin(), event.blocks.end());
    events.push_back({EventKind::failure, fleet_.name(key.first), key.second, std::move(event.blocks), std::nullopt,
                      event.ended_ms});
  }
  return events;
}

std::vector<Event> Dispatcher::events(DrawingId id, Time arrived, Time now) const {
  const Drawing& drawing = drawings_[id];
  std::vector<TaskFailure> failures = drawing.failures;
  for (const TaskId task : drawing.tasks) {
    const Attempt& attempt = attempts_[task];
    if (!attempt.owed || now < times_.earliest_timeout) continue;
    failures.push_back(
        {EventKind::timeout, attempt.holder, attempt.sent, now, attempt.priority, excuse_of_running(attempt)});
  }
  std::erase_if(failures, [&](const TaskFailure& failure) {
    return failure.excuse == Excuse::hopeless || (failure.ended > now && now < times_.earliest_timeout);
  });
  if (failures.empty()) return {};
  const Excuse best =
      drawing.replicas_failed ? Excuse::full : std::ranges::max(failures, {}, &TaskFailure::excuse).excuse;
  std::erase_if(failures, [best](const TaskFailure& failure) { return failure.excuse < best; });
  std::array<std::vector<BlockId>, kLevels> blocks;
  for (const RankedView::Entry& entry : ranked_view_.entries(drawing.estimate.piece)) {
    blocks[drawing.estimate.cuts.level(entry.rank)].push_back(ranked_view_.ranking()[entry.rank].id);
  }
  std::vector<Event> events;
  for (const TaskFailure& failure : failures) {
    for (Level level = 0; level < kLevels; ++level) {
      const auto add = [&](EventKind kind, bool are_lacking) {
        Event event{kind, fleet_.name(failure.holder), level};
        std::ranges::copy_if(blocks[level], std::back_inserter(event.blocks), [&](BlockId block) {
          return std::ranges::binary_search(failure.lacking, block) == are_lacking;
        });
        event.sent_ms = milliseconds_between(arrived, failure.sent);
        event.ended_ms = milliseconds_between(arrived, std::min(failure.ended, now));
        if (!event.blocks.empty()) events.push_back(std::move(event));
      };
      add(failure.kind, false);
      add(EventKind::failure, true);
    }
  }
  return events;
}

}  // namespace dlvr
