#include "holder/queue/draw_queue.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <unordered_set>

namespace dlvr {
namespace {

// Waking up and answering cost as much as a small task, so a turn is as long as urgent work can bear to wait.
// Several threads take shorter turns, so that a small order still reaches them all.
constexpr double kTurnSeconds = 0.05, kSharedTurnSeconds = 0.002;

// A stripe that takes longer has a turn of its own, so that no other task's result waits for it.
constexpr double kLongStripeSeconds = 0.1;

// A long task sends its stripes as it goes, so that its link works while it draws.
constexpr size_t kProgressBytes = 48 << 10;

// Drawing runs only so far ahead of the link, so that an urgent result never waits long, and memory is bounded.
constexpr double kMostUnsentSeconds = 0.1, kLeastUnsentLimit = 64 << 10, kGreatestUnsentLimit = 8 << 20;

// Finding a task's bricks takes as long as decoding this much. Tiny ones would otherwise make decoding seem slow.
constexpr double kDecodedBytesPerTask = 64 << 10;

// The gateway's estimate weighs as much as this many bits of the stripe mask that were really drawn.
constexpr double kEstimateWeight = 1.5;

constexpr Duration kMarketLasts = std::chrono::milliseconds(400);

StripeMask lowest_bits(StripeMask mask, int count) {
  StripeMask rest = mask;
  for (; count > 0 && rest; --count) rest &= rest - 1;
  return mask ^ rest;
}

size_t bytes_of_bricks(const Subject& subject, const Task& task) {
  size_t bytes = 0;
  const BlockTree tree(subject.geometry);
  for (const BrickUse& use : bricks_of(subject, task).uses) bytes += brick_bytes(tree, use.stored, use.key.level);
  return bytes;
}

// Results leave at the end of their turn, which a sudden slowdown can make seconds long. So urgent ones wait only for
// their own frame's.
bool may_wait_for(const Job& job, const Job& other) {
  const bool is_of_one_frame = job.requester == other.requester && job.frame == other.frame;
  return job.task.priority == other.task.priority && (job.task.priority != Priority::urgent || is_of_one_frame);
}

bool begins_its_task(const Slice& slice) { return slice.stripes & lowest_bits(slice.job->task.stripes, 1); }

}  // namespace

double Turn::effort() const {
  double sum = 0;
  for (const Slice& slice : slices) sum += slice.effort + (begins_its_task(slice) ? kEffortPerTask : 0);
  return sum;
}

double DrawQueue::Entry::per_bit(double expected, double done) const {
  const int bits = std::popcount(job->task.stripes), bits_done = bits - std::popcount(waiting | running);
  // The first and last stripes of a box are its thinnest, so early ones are little evidence of a low figure.
  const double weight = kEstimateWeight + (done * bits < expected * bits_done ? bits / 4.0 : 0);
  return (weight * expected / bits + done) / (weight + bits_done);
}

double DrawQueue::Entry::bytes_left() const {
  return std::popcount(waiting | running) * bytes_per_bit() + unsent.packed.size();
}

bool DrawQueue::Entry::is_loaded() const {
  if (!job->task.lenders.empty()) return job->borrowed != nullptr;
  return unloaded.empty();
}

DrawQueue::Entry::Memory DrawQueue::Entry::known_memory() const {
  Memory memory{bytes_read, decoded_bytes};
  for (const Fetch* fetch : unloaded) {
    if (!fetch->state.bytes_left) continue;
    memory.coded += fetch->bytes_read + *fetch->state.bytes_left;
    memory.decoded += fetch->state.decoded_bytes;
  }
  return memory;
}

// When the disk, the processor and the link will be through with a run of entries, in seconds from now. They work side
// by side, but reading takes some of the processor too.
class DrawQueue::Forecast {
 public:
  struct Ends {
    double disk_s = 0, processor_s = 0;
    double bytes = 0;   // Of the results that have not been handed to the link.
    double cold_s = 0;  // The drawing of the last entry that had to wait for the disk.
    double last_s = 0;  // The drawing of the last entry.
  };

  explicit Forecast(const DrawQueue& queue) : queue_(queue), ends_{.processor_s = queue.starvation_.wait_s} {}

  Ends with(const Entry& entry) const {
    const Fetcher& fetcher = queue_.fetcher_;
    const double speed = queue_.speed(), drawing_s = queue_.seconds_left(entry);
    Ends ends = ends_;
    ends.processor_s += drawing_s;
    for (const Fetch* fetch : entry.unloaded) {
      if (fetch->is_large() && counted_.contains(tag_of(fetch->key))) continue;
      const double processor_s = speed > 0 ? fetcher.reading_effort(*fetch) / speed : 0;
      ends.disk_s += fetcher.disk_seconds(*fetch) + processor_s;
      ends.processor_s += processor_s / queue_.threads_;
    }
    ends.last_s = ends.processor_s;
    ends.bytes += entry.bytes_left();
    if (entry.is_loaded()) return ends;
    ends.cold_s = std::max(ends.cold_s, ends.disk_s) + drawing_s;
    ends.last_s = std::max(ends.last_s, ends.cold_s);
    return ends;
  }

  // When its last bytes will have left.
  double delivery_s(const Entry& entry, const Ends& ends) const {
    const Uplink& uplink = queue_.uplink_;
    if (uplink.bytes_per_s == 0) return ends.last_s;
    const double last_bytes = std::min<double>(entry.bytes_left(), kProgressBytes);
    double ahead = uplink.unsent_bytes, urgent = queue_.most_unsent_bytes();
    for (const auto& [requester, bytes] : uplink.urgent_for) urgent += bytes;
    if (entry.job->task.priority == Priority::urgent) ahead = std::min(ahead, urgent);
    return std::max(ends.last_s + last_bytes / uplink.bytes_per_s, (ahead + ends.bytes) / uplink.bytes_per_s);
  }

  void accept(const Entry& entry, const Ends& ends) {
    ends_ = ends;
    for (const Fetch* fetch : entry.unloaded) {
      if (fetch->is_large()) counted_.insert(tag_of(fetch->key));
    }
  }

  // The large bricks that the accepted entries wait for.
  const std::unordered_set<BrickTag>& coming() const { return counted_; }

 private:
  const DrawQueue& queue_;
  Ends ends_;
  std::unordered_set<BrickTag> counted_;
};

void DrawQueue::add(Requester requester, Order order, Time now) {
  enqueue(requester, std::move(order), now);
  decline_late(now);
}

void DrawQueue::enqueue(Requester requester, Order order, Time now) {
  if (order.reads_ahead) {
    // Such a job holds all its bricks until the last is read.
    std::erase_if(order.tasks, [&](const Task& task) {
      return is_memory_limited() && bytes_of_bricks(*order.subject, task) > fetcher_.cache().limit_bytes();
    });
    return fetcher_.read_ahead(requester, std::move(order), now);
  }
  std::erase_if(markets_, [&](const auto& old) {
    return std::get<Requester>(old) == requester || std::get<Time>(old) + kMarketLasts < now;
  });
  markets_.emplace_back(requester, now, order.market);
  for (Task& task : order.tasks) insert(requester, order, std::move(task), now);
}

void DrawQueue::insert(Requester requester, const Order& order, Task task, Time now) {
  const bool is_pressing = task.priority == Priority::pressing;
  if (is_pressing) task.priority = Priority::urgent;
  Entry entry{.job = std::make_shared<Job>(requester, order.frame, order.subject, std::move(task))};
  entry.deadline = now + entry.job->task.time_left;
  entry.waiting = entry.job->task.stripes;
  if (entry.job->task.lenders.empty()) {
    fetcher_.provide_for(*entry.job);
  } else {
    borrowing_.push_back(entry.job);
  }
  for (Fetch& fetch : entry.job->fetches) {
    if (!fetch.state.is_loaded()) entry.unloaded.push_back(&fetch);
    if (fetch.state.is_loaded()) entry.decoded_bytes += fetch.state.decoded_bytes;
  }
  entry.yields_to_sketches = is_pressing;
  const auto rank = [](const Entry& e) {
    return std::tuple(e.job->task.priority, e.yields_to_sketches, e.job->task.repeat, e.deadline);
  };
  auto place = entries_.end();
  while (place != entries_.begin() && rank(entry) < rank(*std::prev(place))) --place;
  entries_.insert(place, std::move(entry));
}

void DrawQueue::finish_loan(const std::shared_ptr<Job>& job, LoanResult loan) {
  const auto entry = std::ranges::find(entries_, job, &Entry::job);
  if (entry == entries_.end()) return;
  job->borrowed = std::move(loan.bricks);
  if (job->borrowed) return;
  entry->unsent.lacking = std::move(loan.lacking);
  answer(*entry, loan.kind);
  drop(entry);
}

double DrawQueue::set_up_effort(const Entry& entry) const {
  if (entry.waiting != entry.job->task.stripes) return 0;
  double bytes = kDecodedBytesPerTask + entry.decoded_bytes;
  for (const Fetch* fetch : entry.unloaded) bytes += fetch->state.decoded_bytes;
  return kEffortPerTask + (entry.job->fetches.empty() ? 0 : fetcher_.decoding_effort(bytes));
}

double DrawQueue::seconds_left(const Entry& entry) const {
  if (speed() == 0) return 0;
  const double bits = std::popcount(entry.waiting) + 0.5 * std::popcount(entry.running);
  return (bits * entry.effort_per_bit() + set_up_effort(entry)) / speed() / threads_;
}

// Work that has been accepted gives way only to urgent work. Otherwise one late task's second try would make the next
// task late, and so on for as long as the holder is busy.
void DrawQueue::decline_late(Time now) {
  reviewed_ = now;
  fetcher_.note_time(now);
  while (!decline_late_once(now)) {
  }
  for (Entry& entry : entries_) entry.is_accepted = true;
}

// Gives false if it has handed back a new task that made an accepted one late, and must begin again.
bool DrawQueue::decline_late_once(Time now) {
  Forecast with_all(*this), without_new(*this);
  std::optional<Entries::iterator> last_new;
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (can_never_fit(*entry)) {
      entry = decline(entry);
      continue;
    }
    if (is_parked(*entry)) {
      entry = now < entry->deadline || !entry->waiting ? std::next(entry) : decline(entry);
      continue;
    }
    const auto is_in_time = [&](const Forecast& forecast) {
      return forecast.delivery_s(*entry, forecast.with(*entry)) <= to_seconds(entry->deadline - now);
    };
    const bool is_normal = entry->job->task.priority == Priority::normal;
    // What is all under way will soon be done, unless its threads have lost their cores.
    if ((entry->waiting || starvation_.wait_s > 0) && !is_in_time(with_all)) {
      if (last_new && is_normal && entry->is_accepted && is_in_time(without_new)) {
        decline(*last_new);
        return false;
      }
      entry = decline(entry);
      continue;
    }
    with_all.accept(*entry, with_all.with(*entry));
    if (is_normal && !entry->is_accepted && entry->waiting) {
      last_new = entry;
    } else {
      without_new.accept(*entry, without_new.with(*entry));
    }
    ++entry;
  }
  return true;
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

DrawQueue::Entries::iterator DrawQueue::decline(Entries::iterator entry) {
  ++totals_.tasks_declined;
  answer(*entry, ResultKind::declined);
  return drop(entry);
}

DrawQueue::Entries::iterator DrawQueue::drop(Entries::iterator entry) {
  entry->job->cancelled = true;
  totals_.cancelled += entry->unsent.effort;
  return erase(entry);
}

DrawQueue::Entries::iterator DrawQueue::erase(Entries::iterator entry) {
  drawing_bytes_ -= entry->drawing_bytes;
  return entries_.erase(entry);
}

double DrawQueue::most_unsent_bytes() const {
  if (uplink_.bytes_per_s == 0) return kGreatestUnsentLimit;
  return std::clamp(kMostUnsentSeconds * uplink_.bytes_per_s, kLeastUnsentLimit, kGreatestUnsentLimit);
}

// Tiles count too, beyond a share that the cache's memory covers. The least memory allows for those of one block.
bool DrawQueue::can_never_fit(const Entry& entry) const {
  if (!is_memory_limited()) return false;
  const Entry::Memory memory = entry.known_memory();
  const bool is_one_block = entry.job->fetches.size() <= (entry.job->subject->colours ? 2U : 1U);
  return memory.decoded + (is_one_block ? 0 : std::max(memory.coded - free_tile_bytes_, 0.0)) > most_drawing_bytes_;
}

bool DrawQueue::has_room(const Entry& entry) const {
  const auto& ahead = entry.job->task.priority == Priority::urgent ? uplink_.urgent_for : uplink_.unsent_for;
  const auto unsent = ahead.find(entry.job->requester);
  return unsent == ahead.end() || unsent->second < most_unsent_bytes();
}

bool DrawQueue::waits_for_uplink() const {
  return !entries_.empty() &&
         std::ranges::any_of(uplink_.unsent_for, [this](const auto& one) { return one.second >= most_unsent_bytes(); });
}

bool DrawQueue::has_work() const {
  return std::ranges::any_of(entries_, [this](const Entry& entry) { return can_draw(entry); });
}

bool DrawQueue::has_sketch() const {
  for (const Entry& entry : entries_) {
    if (entry.job->task.priority != Priority::urgent || entry.yields_to_sketches) break;
    if (has_room(entry) && (entry.job->task.lenders.empty() || entry.is_loaded())) return true;
  }
  return false;
}

bool DrawQueue::has_work_before(const Job& job) const {
  const auto first =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return entry.job.get() == &job || can_draw(entry); });
  return !job.cancelled && first != entries_.end() &&
         (first->job->requester != job.requester || first->job->frame != job.frame);
}

Turn DrawQueue::start_turn() {
  Turn turn;
  double room = speed() * (threads_ > 1 ? kSharedTurnSeconds : kTurnSeconds);
  double room_bytes = most_unsent_bytes() / 2;
  for (Entry& entry : entries_) {
    if (!can_draw(entry)) continue;
    const bool is_full = room <= 0 || room_bytes <= 0;
    if (!turn.slices.empty() && (is_full || !may_wait_for(*turn.slices[0].job, *entry.job))) break;
    const double per_bit = std::max(entry.effort_per_bit(), 1.0), bytes_per_bit = std::max(entry.bytes_per_bit(), 1.0);
    if (!turn.slices.empty() && per_bit > kLongStripeSeconds * speed()) break;
    // A long task begins with a sample, since its estimate may be far off.
    const bool is_sample = entry.waiting == entry.job->task.stripes && entry.job->task.effort > room;
    const double bits = std::min((is_sample ? room / 4 : room) / per_bit, room_bytes / bytes_per_bit);
    const StripeMask stripes = lowest_bits(entry.waiting, std::clamp<double>(bits + 0.5, 1, kStripePeriod));
    room_bytes -= bytes_per_bit * std::popcount(stripes);
    room -= per_bit * std::popcount(stripes) + std::max(set_up_effort(entry), kEffortPerTask);
    if (entry.drawing_bytes == 0) drawing_bytes_ += entry.drawing_bytes = std::floor(entry.decoded_bytes);
    entry.waiting ^= stripes;
    entry.running |= stripes;
    turn.slices.push_back({entry.job, stripes});
    if (entry.waiting) break;
  }
  return turn;
}

void DrawQueue::finish_turn(Turn turn, Time now) {
  reviewed_ = now;
  const double speed_before = speed();
  const double effort = turn.effort();
  double decoded_bytes = 0;
  bool knows_bytes = true;
  for (Slice& slice : turn.slices) {
    const auto entry = std::ranges::find(entries_, slice.job, &Entry::job);
    if (entry == entries_.end()) {
      totals_.cancelled += slice.effort;
      knows_bytes = false;
      continue;
    }
    if (begins_its_task(slice)) decoded_bytes += kDecodedBytesPerTask + entry->decoded_bytes;
    record(entry, slice);
  }
  meter_.drew(effort, turn.draw_seconds / threads_);
  if (knows_bytes) fetcher_.decoded(decoded_bytes, turn.decode_seconds * speed());
  if (speed() < 0.7 * speed_before) decline_late(now);
}

// Jobs keep their bricks in memory, so reading goes only so far ahead of the drawing. However much parked jobs
// keep, one other is read. Where memory is limited, a job's indices come first, since they tell whether it fits,
// and a large job does not overtake one that has much in memory.
std::pair<std::shared_ptr<Job>, Fetch*> DrawQueue::next_fetch() {
  const auto holds_much = [this](const Entry& entry) {
    double bytes = entry.bytes_read;
    for (const Fetch* fetch : entry.unloaded) bytes += fetch->bytes_read;
    return bytes > most_bytes_ahead() && !is_parked(entry);
  };
  const bool is_full = is_memory_limited() && std::ranges::any_of(entries_, holds_much);
  double bytes_ahead = 0, parked_bytes = 0;
  for (const Entry& entry : entries_) {
    if (is_parked(entry)) {
      parked_bytes += entry.bytes_read;
      continue;
    }
    if (bytes_ahead > 0 && bytes_ahead + parked_bytes > most_bytes_ahead()) return {};
    if (is_full && !holds_much(entry) && entry.known_memory().coded > most_bytes_ahead()) continue;
    const auto lacks_index = [](const Fetch* fetch) { return fetch->is_large() && !fetch->state.bytes_left; };
    const bool only_indices = is_memory_limited() && std::ranges::any_of(entry.unloaded, lacks_index);
    for (Fetch* fetch : entry.unloaded) {
      if (fetcher_.can_start(*fetch) && (!only_indices || lacks_index(fetch))) return {entry.job, fetch};
    }
    bytes_ahead += is_memory_limited() ? entry.known_memory().coded : entry.bytes_read;
  }
  if (auto ahead = fetcher_.next_ahead(); ahead.first || !entries_.empty()) return ahead;
  const std::shared_ptr<Job> prefetch = fetcher_.next_prefetch();
  if (!prefetch || !fetcher_.can_start(prefetch->fetches.front())) return {};
  return {prefetch, &prefetch->fetches.front()};
}

ReadStep DrawQueue::start_read() {
  auto [job, fetch] = next_fetch();
  const auto entry = std::ranges::find(entries_, job, &Entry::job);
  return fetcher_.start(std::move(job), *fetch, speed(),
                        entry == entries_.end() ? std::span<Fetch*>() : std::span(entry->unloaded));
}

void DrawQueue::finish_read(const ReadStep& step, Time now) {
  const double pace_before = fetcher_.seconds_per_byte(speed());
  // A holder that only waits for its disk would not otherwise notice that it has been slowed.
  if (2 * step.effort < speed() * step.processor_seconds) probed(step.effort, step.processor_seconds);
  fetcher_.finish(step, speed(), now);
  const BrickRead& last = *step.reads().back();
  const auto needs_it = [&](const Fetch* fetch) { return fetch->key == last.fetch->key; };
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    if (entry->job == step.job) {
      std::erase_if(entry->unloaded, [&](const Fetch* fetch) {
        if (!fetch->state.is_loaded()) return false;
        entry->decoded_bytes += fetch->state.decoded_bytes;
        entry->bytes_read += fetch->bytes_read;
        return true;
      });
    }
    const bool fails = last.failure && std::ranges::any_of(entry->unloaded, needs_it);
    if (fails) answer(*entry, *last.failure);
    entry = fails ? drop(entry) : entry->job == step.job && can_never_fit(*entry) ? decline(entry) : std::next(entry);
  }
  if (0.7 * fetcher_.seconds_per_byte(speed()) > pace_before) decline_late(now);
}

void DrawQueue::record(Entries::iterator entry, Slice& slice) {
  if (slice.failure) {
    answer(*entry, *slice.failure);
    drop(entry);
    return;
  }
  entry->running ^= slice.stripes;
  // A first slice that took twice its share is news: the gateway may still be able to refuse the frame.
  const Task& task = entry->job->task;
  const bool is_surprise = entry->effort_done == 0 &&
                           slice.effort * std::popcount(task.stripes) > 2 * task.effort * std::popcount(slice.stripes);
  entry->effort_done += slice.effort;
  entry->bytes_done += slice.packed.size();
  TaskResult& unsent = entry->unsent;
  unsent.stripes |= slice.stripes;
  unsent.effort += slice.effort;
  unsent.packed = unsent.packed.empty() ? std::move(slice.packed) : std::move(unsent.packed) + slice.packed;
  if (!entry->waiting && !entry->running) {
    answer(*entry, ResultKind::drawn);
    erase(entry);
  } else if (unsent.packed.size() >= kProgressBytes || is_surprise) {
    answer(*entry, ResultKind::progress);
  }
}

void DrawQueue::answer(Entry& entry, ResultKind kind) {
  TaskResult result = std::exchange(entry.unsent, {});
  result.frame = entry.job->frame;
  result.task = entry.job->task.id;
  result.kind = kind;
  totals_.answered += result.effort;
  if (uplink_.bytes_per_s > 0) uplink_.unsent_for[entry.job->requester] += result.packed.size();
  const bool is_urgent = entry.job->task.priority == Priority::urgent;
  if (uplink_.bytes_per_s > 0 && is_urgent) uplink_.urgent_for[entry.job->requester] += result.packed.size();
  answers_.push_back({entry.job->requester, std::move(result), is_urgent});
  if (kind != ResultKind::absent || !entry.job->task.is_from_blocks()) return;
  for (const Fetch& fetch : entry.job->fetches)
    answers_.back().suspects.push_back({fetch.key.of, fetch.key.corner, fetch.key.fingerprint});
}

HolderLoad DrawQueue::load() const {
  HolderLoad load{meter_.speed(), meter_.usual_speed()};
  load.reads = fetcher_.costs();
  if (starvation_.wait_s > 0) load.speed = std::min(load.speed, starvation_.most_speed);
  load.backlog_s.fill(starvation_.wait_s);
  load.link_bytes_per_s = uplink_.bytes_per_s;
  load.unsent_bytes = uplink_.unsent_bytes;
  for (const auto& [requester, heard, market] : markets_)
    load.market += reviewed_ < heard + kMarketLasts ? market : Market();
  Forecast forecast(*this);
  for (const Entry& entry : entries_) {
    if (is_parked(entry)) continue;
    const Forecast::Ends ends = forecast.with(entry);
    forecast.accept(entry, ends);
    // The urgent backlog is what a sketch would wait for.
    const Priority priority = entry.yields_to_sketches || entry.job->task.repeat > 0
                                  ? Priority::pressing
                                  : priority_when_due_in(entry.deadline - reviewed_, entry.job->task.priority);
    for (int later = static_cast<int>(priority); later < kPriorities; ++later) {
      load.backlog_s[later] = ends.processor_s;
      load.read_backlog_s[later] = ends.disk_s;
      load.backlog_bytes[later] = ends.bytes;
    }
  }
  load.bricks = {fetcher_.cache().large_bricks(LargeBricks::kMostListed),
                 {forecast.coming().begin(), forecast.coming().end()}};
  std::erase_if(load.bricks.warm, [&](BrickTag tag) { return forecast.coming().contains(tag); });
  load.bricks.coming.resize(std::min(load.bricks.coming.size(), LargeBricks::kMostListed));
  return load;
}

}  // namespace dlvr
