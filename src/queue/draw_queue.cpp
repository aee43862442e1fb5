#include "queue/draw_queue.h"

#include <algorithm>
#include <bit>

namespace dlvr {
namespace {

// Waking up and answering cost as much as a small task, so a turn is as long as urgent work can bear to wait.
// Several threads take shorter turns, so that a small order still reaches them all.
constexpr double kTurnSeconds = 0.05, kSharedTurnSeconds = 0.002;

// A long task sends its stripes as it goes, so that its link works while it draws.
constexpr size_t kProgressBytes = 48 << 10;

constexpr double kUntimedDiskSecondsPerByte = 1 / 400e6;

// The gateway's estimate weighs as much as this many bits of the stripe mask that were really drawn.
constexpr double kEstimateWeight = 1.5;

StripeMask lowest_bits(StripeMask mask, int count) {
  StripeMask rest = mask;
  for (; count > 0 && rest; --count) rest &= rest - 1;
  return mask ^ rest;
}

}  // namespace

double DrawQueue::Entry::effort_per_bit() const {
  const Task& task = job->task;
  const int bits = std::popcount(task.stripes), done = bits - std::popcount(waiting | running);
  // The first and last stripes of a box are its thinnest, so early ones are little evidence of a low effort.
  const double weight = kEstimateWeight + (effort_done * bits < task.effort * done ? bits / 4.0 : 0);
  return (weight * task.effort / bits + effort_done) / (weight + done);
}

void DrawQueue::insert(Requester requester, const Order& order, Task task, double cold_bytes, Time now) {
  Entry entry{.job = std::make_shared<Job>(requester, order.frame, order.subject, std::move(task))};
  entry.deadline = now + entry.job->task.time_left;
  entry.waiting = entry.job->task.stripes;
  entry.cold_bytes = cold_bytes;
  const auto rank = [](const Entry& e) { return std::pair(e.job->task.priority, e.deadline); };
  auto place = entries_.end();
  while (place != entries_.begin() && rank(entry) < rank(*std::prev(place))) --place;
  entries_.insert(place, std::move(entry));
}

double DrawQueue::seconds_left(const Entry& entry) const {
  if (meter_.speed() == 0) return 0;
  const bool untouched = entry.waiting == entry.job->task.stripes;
  const double bits = std::popcount(entry.waiting) + 0.5 * std::popcount(entry.running);
  const double reading = untouched && disk_.speed() > 0 ? entry.cold_bytes / disk_.speed() : 0;
  return ((bits * entry.effort_per_bit() + (untouched ? kEffortPerTask : 0)) / meter_.speed() + reading) / threads_;
}

void DrawQueue::decline_late(Time now) {
  double ahead_s = 0;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const double seconds = seconds_left(*entry);
    if (!entry->waiting || ahead_s + seconds <= to_seconds(entry->deadline - now)) {
      ahead_s += seconds;
      ++entry;
      continue;
    }
    ++totals_.tasks_declined;
    answer(*entry, ResultKind::declined);
    entry = drop(entry);
  }
}

void DrawQueue::cancel(Requester requester, FrameId frame, std::span<const TaskId> tasks) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const Job& job = *entry->job;
    const bool named =
        job.requester == requester && job.frame == frame && std::ranges::find(tasks, job.task.id) != tasks.end();
    entry = named ? drop(entry) : std::next(entry);
  }
}

void DrawQueue::cancel_all(Requester requester) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    entry = entry->job->requester == requester ? drop(entry) : std::next(entry);
  }
}

DrawQueue::Entries::iterator DrawQueue::drop(Entries::iterator entry) {
  entry->job->cancelled = true;
  totals_.cancelled += entry->unsent.effort;
  return entries_.erase(entry);
}

bool DrawQueue::has_work() const {
  return std::ranges::any_of(entries_, [](const Entry& entry) { return entry.waiting != 0; });
}

Turn DrawQueue::start_turn() {
  Turn turn;
  double room = meter_.speed() * (threads_ > 1 ? kSharedTurnSeconds : kTurnSeconds);
  for (Entry& entry : entries_) {
    if (!entry.waiting) continue;
    // Urgent results do not wait for the end of other work.
    if (!turn.slices.empty() && (room <= 0 || entry.job->task.priority != turn.slices[0].job->task.priority)) break;
    const double per_bit = std::max(entry.effort_per_bit(), 1.0);
    const StripeMask stripes = lowest_bits(entry.waiting, std::clamp<double>(room / per_bit + 0.5, 1, kStripePeriod));
    entry.waiting ^= stripes;
    entry.running |= stripes;
    room -= per_bit * std::popcount(stripes) + kEffortPerTask;
    if (disk_.speed() > 0) room -= meter_.speed() * entry.cold_bytes / disk_.speed();
    turn.slices.push_back({entry.job, stripes});
    if (entry.waiting) break;
  }
  return turn;
}

void DrawQueue::finish_turn(Turn turn, Time now) {
  const double speed_before = meter_.speed();
  double effort = 0, cold_bytes = 0, bytes = 0;
  for (Slice& slice : turn.slices) {
    effort += slice.effort;
    const auto entry = std::ranges::find(entries_, slice.job, &Entry::job);
    if (entry == entries_.end()) {
      totals_.cancelled += slice.effort;
      continue;
    }
    const Task& task = slice.job->task;
    if (slice.stripes & lowest_bits(task.stripes, 1)) {
      effort += kEffortPerTask;
      cold_bytes += entry->cold_bytes;
      bytes += bytes_drawn_from(slice.job->subject->geometry, task.blocks, count_levels(*task.levels), task.region);
    }
    record(entry, slice);
  }
  meter_.drew(effort, turn.draw_seconds);
  if (bytes > 0) meter_.read(bytes, turn.read_seconds);
  disk_.drew(cold_bytes, turn.read_seconds);
  if (meter_.speed() < 0.7 * speed_before) decline_late(now);
}

void DrawQueue::record(Entries::iterator entry, Slice& slice) {
  if (slice.absent) {
    answer(*entry, ResultKind::absent);
    drop(entry);
    return;
  }
  entry->running ^= slice.stripes;
  entry->effort_done += slice.effort;
  TaskResult& unsent = entry->unsent;
  unsent.stripes |= slice.stripes;
  unsent.effort += slice.effort;
  unsent.packed = unsent.packed.empty() ? std::move(slice.packed) : std::move(unsent.packed) + slice.packed;
  if (!entry->waiting && !entry->running) {
    answer(*entry, ResultKind::drawn);
    entries_.erase(entry);
  } else if (unsent.packed.size() >= kProgressBytes) {
    answer(*entry, ResultKind::progress);
  }
}

void DrawQueue::answer(Entry& entry, ResultKind kind) {
  TaskResult result = std::exchange(entry.unsent, {});
  result.frame = entry.job->frame;
  result.task = entry.job->task.id;
  result.kind = kind;
  totals_.answered += result.effort;
  answers_.push_back({entry.job->requester, std::move(result)});
}

HolderLoad DrawQueue::load() const {
  HolderLoad load{threads_ * meter_.speed(), threads_ * meter_.usual_speed(), meter_.read_s_per_byte() / threads_};
  load.cold_s_per_byte = disk_.speed() > 0 ? 1 / disk_.speed() : kUntimedDiskSecondsPerByte;
  for (const Entry& entry : entries_) {
    const double seconds = seconds_left(entry);
    for (int later = static_cast<int>(entry.job->task.priority); later < kPriorities; ++later) {
      load.backlog_s[later] += seconds;
    }
  }
  return load;
}

}  // namespace dlvr
