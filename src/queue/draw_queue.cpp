#include "queue/draw_queue.h"

#include <algorithm>
#include <bit>
#include <unordered_set>

namespace dlvr {
namespace {

// Waking up and answering cost as much as a small task, so a turn is as long as urgent work can bear to wait.
// Several threads take shorter turns, so that a small order still reaches them all.
constexpr double kTurnSeconds = 0.05, kSharedTurnSeconds = 0.002;

// A long task sends its stripes as it goes, so that its link works while it draws.
constexpr size_t kProgressBytes = 48 << 10;

// The gateway's estimate weighs as much as this many bits of the stripe mask that were really drawn.
constexpr double kEstimateWeight = 1.5;

StripeMask lowest_bits(StripeMask mask, int count) {
  StripeMask rest = mask;
  for (; count > 0 && rest; --count) rest &= rest - 1;
  return mask ^ rest;
}

}  // namespace

double Turn::effort() const {
  double sum = 0;
  for (const Slice& slice : slices) sum += slice.effort;
  return sum;
}

double DrawQueue::Entry::effort_per_bit() const {
  const Task& task = job->task;
  const int bits = std::popcount(task.stripes), done = bits - std::popcount(waiting | running);
  // The first and last stripes of a box are its thinnest, so early ones are little evidence of a low effort.
  const double weight = kEstimateWeight + (effort_done * bits < task.effort * done ? bits / 4.0 : 0);
  return (weight * task.effort / bits + effort_done) / (weight + done);
}

bool DrawQueue::Entry::is_loaded() const {
  return std::ranges::all_of(job->large_bricks, [](const auto& fetch) { return fetch->loaded.has_value(); });
}

// When the disk and the processor will be through with a run of entries, in seconds from now. They work side by side,
// but reading takes some of the processor too.
class DrawQueue::Forecast {
 public:
  struct Ends {
    double disk_s = 0, processor_s = 0;
    double cold_s = 0;  // The drawing of the last entry that had to wait for the disk.
    double last_s = 0;  // The drawing of the last entry.
  };

  explicit Forecast(const DrawQueue& queue) : queue_(queue) {}

  Ends with(const Entry& entry) const {
    double bytes = 0;
    for (const auto& fetch : entry.job->large_bricks) {
      if (!counted_.contains(fetch.get())) bytes += fetch->bytes - fetch->bytes_read;
    }
    const double speed = queue_.meter_.speed(), drawing_s = queue_.seconds_left(entry);
    Ends ends = ends_;
    ends.disk_s += bytes * queue_.fetcher_.seconds_per_byte(speed);
    if (speed > 0) ends.processor_s += drawing_s + bytes * queue_.fetcher_.effort_per_byte() / speed / queue_.threads_;
    ends.last_s = ends.processor_s;
    if (entry.is_loaded()) return ends;
    ends.cold_s = std::max(ends.cold_s, ends.disk_s) + drawing_s;
    ends.last_s = std::max(ends.last_s, ends.cold_s);
    return ends;
  }

  void accept(const Entry& entry, const Ends& ends) {
    ends_ = ends;
    for (const auto& fetch : entry.job->large_bricks) {
      if (!fetch->loaded) counted_.insert(fetch.get());
    }
  }

 private:
  const DrawQueue& queue_;
  Ends ends_;
  std::unordered_set<const Fetch*> counted_;
};

void DrawQueue::add(Requester requester, Order order, Time now) {
  for (Task& task : order.tasks) insert(requester, order, std::move(task), now);
  decline_late(now);
}

void DrawQueue::insert(Requester requester, const Order& order, Task task, Time now) {
  Entry entry{.job = std::make_shared<Job>(requester, order.frame, order.subject, std::move(task))};
  entry.deadline = now + entry.job->task.time_left;
  entry.waiting = entry.job->task.stripes;
  entry.small_bytes = fetcher_.provide_for(*entry.job);
  // A backup that must first read a fine brick would keep other frames' floors from the disk.
  const auto is_cold_and_fine = [](const auto& fetch) { return !fetch->loaded && fetch->key.level < kCoarsest; };
  entry.yields_to_floors =
      entry.job->task.priority == Priority::urgent && std::ranges::any_of(entry.job->large_bricks, is_cold_and_fine);
  const auto rank = [](const Entry& e) { return std::tuple(e.job->task.priority, e.yields_to_floors, e.deadline); };
  auto place = entries_.end();
  while (place != entries_.begin() && rank(entry) < rank(*std::prev(place))) --place;
  entries_.insert(place, std::move(entry));
}

double DrawQueue::seconds_left(const Entry& entry) const {
  if (meter_.speed() == 0) return 0;
  const bool untouched = entry.waiting == entry.job->task.stripes;
  const double bits = std::popcount(entry.waiting) + 0.5 * std::popcount(entry.running);
  const double reading = untouched && disk_.speed() > 0 ? entry.small_bytes.cold / disk_.speed() : 0;
  return ((bits * entry.effort_per_bit() + (untouched ? kEffortPerTask : 0)) / meter_.speed() + reading) / threads_;
}

void DrawQueue::decline_late(Time now) {
  fetcher_.note_time(now);
  Forecast forecast(*this);
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const Forecast::Ends ends = forecast.with(*entry);
    if (!entry->waiting || ends.last_s <= to_seconds(entry->deadline - now)) {
      forecast.accept(*entry, ends);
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
  return std::ranges::any_of(entries_, [](const Entry& entry) { return entry.waiting != 0 && entry.is_loaded(); });
}

Turn DrawQueue::start_turn() {
  Turn turn;
  double room = meter_.speed() * (threads_ > 1 ? kSharedTurnSeconds : kTurnSeconds);
  for (Entry& entry : entries_) {
    if (!entry.waiting || !entry.is_loaded()) continue;
    // Urgent results do not wait for the end of other work.
    if (!turn.slices.empty() && (room <= 0 || entry.job->task.priority != turn.slices[0].job->task.priority)) break;
    const double per_bit = std::max(entry.effort_per_bit(), 1.0);
    const StripeMask stripes = lowest_bits(entry.waiting, std::clamp<double>(room / per_bit + 0.5, 1, kStripePeriod));
    entry.waiting ^= stripes;
    entry.running |= stripes;
    room -= per_bit * std::popcount(stripes) + kEffortPerTask;
    if (disk_.speed() > 0) room -= meter_.speed() * entry.small_bytes.cold / disk_.speed();
    turn.slices.push_back({entry.job, stripes});
    if (entry.waiting) break;
  }
  return turn;
}

void DrawQueue::finish_turn(Turn turn, Time now) {
  const double speed_before = meter_.speed();
  double effort = turn.effort(), cold_bytes = 0, bytes = 0;
  for (Slice& slice : turn.slices) {
    const auto entry = std::ranges::find(entries_, slice.job, &Entry::job);
    if (entry == entries_.end()) {
      totals_.cancelled += slice.effort;
      continue;
    }
    const Task& task = slice.job->task;
    if (slice.stripes & lowest_bits(task.stripes, 1)) {
      effort += kEffortPerTask;
      cold_bytes += entry->small_bytes.cold;
      bytes += entry->small_bytes.all;
    }
    record(entry, slice);
  }
  meter_.drew(effort, turn.draw_seconds);
  if (bytes > 0) meter_.read(bytes, turn.read_seconds);
  disk_.drew(cold_bytes, turn.read_seconds);
  if (meter_.speed() < 0.7 * speed_before) decline_late(now);
}

// Jobs keep their bricks in memory, so reading goes only so far ahead of the drawing.
std::shared_ptr<Fetch> DrawQueue::next_fetch() {
  size_t bytes_ahead = 0;
  for (const Entry& entry : entries_) {
    if (bytes_ahead > fetcher_.limit_bytes() / 2) return nullptr;
    for (const auto& fetch : entry.job->large_bricks) {
      if (!fetch->loaded && !fetch->running) return fetch;
      bytes_ahead += fetch->bytes;
    }
  }
  if (!entries_.empty() && entries_.front().job->task.priority == Priority::urgent) return nullptr;
  std::shared_ptr<Fetch> wish = fetcher_.next_wish();
  return wish && !wish->running ? wish : nullptr;
}

void DrawQueue::finish_read(ReadStep step, Time now) {
  const double pace_before = fetcher_.seconds_per_byte(meter_.speed());
  // A holder that only waits for its disk would not otherwise notice that it has been slowed.
  if (2 * step.effort < meter_.speed() * step.processor_seconds) meter_.drew(step.effort, step.processor_seconds);
  fetcher_.finish(step, now);
  if (0.7 * fetcher_.seconds_per_byte(meter_.speed()) > pace_before) decline_late(now);
  for (auto entry = entries_.begin(); step.absent && entry != entries_.end();) {
    const bool needs_it = std::ranges::count(entry->job->large_bricks, step.fetch) > 0;
    if (needs_it) answer(*entry, ResultKind::absent);
    entry = needs_it ? drop(entry) : std::next(entry);
  }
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
  load.cold_s_per_byte = fetcher_.seconds_per_byte(meter_.speed());
  load.read_effort_per_byte = fetcher_.effort_per_byte();
  load.bricks = fetcher_.large_bricks();
  Forecast forecast(*this);
  for (const Entry& entry : entries_) {
    const Forecast::Ends ends = forecast.with(entry);
    forecast.accept(entry, ends);
    // The urgent backlog is what a floor would wait for.
    const Priority priority = entry.yields_to_floors ? Priority::normal : entry.job->task.priority;
    for (int later = static_cast<int>(priority); later < kPriorities; ++later) {
      load.backlog_s[later] = ends.processor_s;
      load.read_backlog_s[later] = ends.disk_s;
    }
  }
  return load;
}

}  // namespace dlvr
