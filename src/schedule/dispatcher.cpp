#include "schedule/dispatcher.h"

#include <algorithm>

namespace dlvr {
namespace {

// On a slower link than this, bytes are dearer than the holders' time to save them.
constexpr double kThriftyBytesPerSecond = 40e6;

// For an answer's last bytes to cross the links.
constexpr Duration kReturnSlack = std::chrono::milliseconds(15);

int milliseconds_between(Time from, Time to) { return (to - from) / std::chrono::milliseconds(1); }

}  // namespace

Dispatcher::Dispatcher(const Lineup& lineup, const ReadyTimestep& timestep, const FrameTimes& times, FleetModel& fleet,
                       WorkTotals& totals, uint64_t seed, Priority most_urgent)
    : lineup_(lineup),
      timestep_(timestep),
      times_(times),
      fleet_(fleet),
      totals_(totals),
      most_urgent_(most_urgent),
      assigner_(lineup, timestep, fleet, fleet.holders(), seed) {}

DrawingId Dispatcher::add(const Sketch& sketch, Priority priority, Due due) {
  std::vector<Level> levels(sketch.piece.box.count(), kMissing);
  for (const Lineup::Entry& entry : lineup_.entries(sketch.piece)) {
    levels[sketch.piece.box.offset(entry.at)] = sketch.cuts.level(entry.rank);
  }
  drawings_.push_back({sketch, priority, due, std::make_shared<const std::vector<Level>>(std::move(levels))});
  return drawings_.size() - 1;
}

Task Dispatcher::task_for(const Drawing& drawing, const Share& share) const {
  const Sketch& sketch = drawing.sketch;
  Task task{.blocks = sketch.piece.box,
            .levels = drawing.levels,
            .region = share.by.region,
            .stripes = share.stripes,
            .first_stripe = sketch.first_stripe,
            .end_stripe = sketch.end_stripe,
            .effort = static_cast<float>(share.part * assigner_.effort(sketch)),
            .thrifty = fleet_.link.bytes_per_s() < kThriftyBytesPerSecond};
  const TimestepFacts& facts = *timestep_.facts;
  for (int64_t n = 0; !task.region && n < task.blocks.count(); ++n) {
    if ((*task.levels)[n] == kMissing) continue;
    task.fingerprints.push_back(facts.fingerprints[facts.geometry.block_id(task.blocks.at(n))]);
  }
  return task;
}

void Dispatcher::send(DrawingId id, const Sharing& sharing, Priority priority, Due due, Time now) {
  Drawing& drawing = drawings_[id];
  for (const Share& share : sharing.shares) {
    Task task = task_for(drawing, share);
    task.id = attempts_.size();
    task.priority = priority;
    task.time_left = times_.at(due) - now - fleet_.holders()[share.by.holder].round_trip - kReturnSlack;
    const double bytes = share.part * assigner_.bytes(drawing.sketch);
    attempts_.push_back({id, share.by.holder, priority, due, share.stripes, now, share.finish, share.part, bytes});
    fleet_.link.pending_bytes += bytes;
    if (priority == Priority::background) fleet_.link.background_bytes += bytes;
    drawing.tasks.push_back(task.id);
    post_.tasks[share.by.holder].push_back(std::move(task));
  }
}

double Dispatcher::order(DrawingId id, const Sharing& sharing, Priority priority, Due due, Time now) {
  priority = std::max(priority, most_urgent_);
  assigner_.book(sharing, priority, now);
  send(id, sharing, priority, due, now);
  double effort = 0;
  for (const Share& share : sharing.shares) effort += share.part * assigner_.effort(drawings_[id].sketch);
  totals_.order(effort);
  return effort;
}

void Dispatcher::end(Attempt& attempt) {
  attempt.owed = 0;
  fleet_.link.pending_bytes = std::max(fleet_.link.pending_bytes - attempt.bytes, 0.0);
  if (attempt.priority != Priority::background) return;
  fleet_.link.background_bytes = std::max(fleet_.link.background_bytes - attempt.bytes, 0.0);
}

void Dispatcher::cancel(TaskId id) {
  if (!attempts_[id].owed) return;
  end(attempts_[id]);
  post_.cancels[attempts_[id].holder].push_back(id);
}

void Dispatcher::abandon(DrawingId id) {
  drawings_[id].abandoned = true;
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
  return drawing.sketch.stripes & ~claimed;
}

std::vector<Drawer> Dispatcher::candidates(DrawingId id) const {
  const Drawing& drawing = drawings_[id];
  std::vector<Drawer> found = assigner_.candidates(drawing.sketch.piece, drawing.sketch.finest);
  std::erase_if(found, [&](const Drawer& one) { return std::ranges::count(drawing.lacking, one.holder) > 0; });
  return found;
}

std::optional<DrawingId> Dispatcher::take(HolderId holder, TaskResult result, Time now) {
  if (result.task >= attempts_.size()) return std::nullopt;
  Attempt& attempt = attempts_[result.task];
  if (attempt.holder != holder || !attempt.owed) return std::nullopt;
  Drawing& drawing = drawings_[attempt.drawing];

  attempt.effort_seen += result.effort;
  attempt.bytes_seen += result.packed.size();
  if (const StripeMask fresh = result.stripes & attempt.owed & ~drawing.done) {
    drawing.done |= fresh;
    if (!result.packed.empty())
      drawing.parts.push_back({std::make_shared<const std::string>(std::move(result.packed)), fresh});
  }
  attempt.owed &= ~result.stripes;
  if (attempt.priority == Priority::normal && result.kind != ResultKind::progress) {
    fleet_.note_refinement(attempt.part * drawing.sketch.raw_effort, result.kind == ResultKind::declined);
  }

  if (!attempt.owed) {
    const Sketch& sketch = drawing.sketch;
    fleet_.rates.observe(
        lineup_.style(), sketch.finest,
        {attempt.effort_seen, attempt.part * sketch.raw_effort, attempt.bytes_seen, attempt.part * sketch.pixels});
    end(attempt);
  } else if (result.kind == ResultKind::declined) {
    drawing.setbacks.push_back({EventKind::timeout, holder, attempt.sent, now, attempt.priority});
    end(attempt);
  } else if (result.kind != ResultKind::progress) {
    // It does not say which copy it lacks, so only a single block can be named.
    if (drawing.sketch.piece.size() == 1) drawing.setbacks.push_back({EventKind::failure, holder, attempt.sent, now});
    drawing.lacking.push_back(holder);
    end(attempt);
  }
  cancel_needless(drawing);
  return attempt.drawing;
}

std::vector<DrawingId> Dispatcher::lose(HolderId holder, Time now) {
  std::vector<DrawingId> changed;
  for (TaskId id = 0; id < attempts_.size(); ++id) {
    const Attempt& attempt = attempts_[id];
    if (attempt.holder != holder || !attempt.owed) continue;
    drawings_[attempt.drawing].setbacks.push_back({EventKind::failure, holder, attempt.sent, now});
    changed.push_back(attempt.drawing);
    cancel(id);
  }
  return changed;
}

void Dispatcher::blame_homes(DrawingId id, Time now) {
  Drawing& drawing = drawings_[id];
  for (const HolderId home : assigner_.homes(lineup_.entries(drawing.sketch.piece).front())) {
    fleet_.make_room_for(home);
    const auto is_its_failure = [&](const Setback& s) { return s.holder == home && s.kind == EventKind::failure; };
    if (std::ranges::none_of(drawing.setbacks, is_its_failure)) {
      drawing.setbacks.push_back({EventKind::failure, home, std::nullopt, now});
    }
  }
}

std::vector<Event> Dispatcher::events(DrawingId id, Time arrived, Time now) const {
  const Drawing& drawing = drawings_[id];
  std::vector<Setback> setbacks = drawing.setbacks;
  for (const TaskId task : drawing.tasks) {
    const Attempt& attempt = attempts_[task];
    if (attempt.owed) setbacks.push_back({EventKind::timeout, attempt.holder, attempt.sent, now});
  }
  std::array<std::vector<BlockId>, kLevels> blocks;
  for (const Lineup::Entry& entry : lineup_.entries(drawing.sketch.piece)) {
    blocks[drawing.sketch.cuts.level(entry.rank)].push_back(lineup_.ranking()[entry.rank].id);
  }
  std::vector<Event> events;
  for (const Setback& setback : setbacks) {
    for (Level level = 0; level < kLevels; ++level) {
      if (blocks[level].empty()) continue;
      Event event{setback.kind, fleet_.name(setback.holder), level, blocks[level]};
      if (setback.sent) event.sent_ms = milliseconds_between(arrived, *setback.sent);
      event.ended_ms = milliseconds_between(arrived, setback.ended);
      events.push_back(std::move(event));
    }
  }
  return events;
}

}  // namespace dlvr
