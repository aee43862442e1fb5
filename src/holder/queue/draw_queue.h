// A holder's queue. It arbitrates between all gateways' frames, and hands back at once what it cannot deliver in time.
// It says what to read and what to draw next, but does no I/O and is not thread-safe.
#pragma once

#include <limits>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "holder/queue/fetcher.h"
#include "holder/queue/speed_meter.h"

namespace dlvr {

// Some stripes of a job. Whoever draws it fills in the rest.
struct Slice {
  std::shared_ptr<Job> job;
  StripeMask stripes = 0;

  std::optional<ResultKind> failure;  // Why it cannot be drawn.
  std::string packed;
  double effort = 0;
};

// What one thread does before it looks at the queue again. It is short, so that urgent work never waits long.
struct Turn {
  std::vector<Slice> slices;
  double draw_seconds = 0, decode_seconds = 0;

  // The slices', and that of beginning their tasks.
  double effort() const;
};

struct QueueAnswer {
  Requester requester = 0;
  TaskResult result;
  bool is_urgent = false;
  std::vector<BlockKey> suspects;  // If a copy is absent: the whole blocks that the task reads.
};

// Effort that was drawn, by what became of it.
struct DrawTotals {
  double answered = 0, cancelled = 0;
  uint64_t tasks_declined = 0;
};

// The way out of a holder.
struct Uplink {
  double bytes_per_s = 0;                  // 0 while it is unknown.
  double unsent_bytes = 0;                 // Without those that wait for a requester that has stalled.
  std::map<Requester, double> unsent_for;  // With them.
  std::set<Requester> stalled;
  std::map<Requester, double> urgent_for;  // Of the unsent bytes, those that an urgent result cannot pass.
};

// Other programs have all the cores. The speed meter learns that only when a turn ends, which may take seconds.
struct Starvation {
  double wait_s = 0;  // For a core, as any drawing must expect it. 0 if the holder is not starved.
  double most_speed = 0;
};

class DrawQueue {
 public:
  DrawQueue(int threads, BrickCache& brick_cache, LookUp look_up = {})
      : threads_(threads), fetcher_(brick_cache, std::move(look_up)) {}
  void set_threads(int threads) { threads_ = threads; }
  int threads() const { return threads_; }
  // A task waits until its bricks fit beside those of the tasks that are under way, and is handed back if they never
  // can.
  void limit_drawing_bytes(double most, double free_tile_bytes = 0) {
    most_drawing_bytes_ = most, free_tile_bytes_ = free_tile_bytes;
  }
  void set_starvation(Starvation starvation) { starvation_ = starvation; }

  // Work waits while much is unsent to its requester. If some does, call this again soon.
  void set_uplink(Uplink uplink) { uplink_ = std::move(uplink); }
  bool waits_for_uplink() const;

  // Hands back at once what the order has made late. That takes a pass over the queue.
  void add(Requester requester, Order order, Time now);
  // Leaves that to the next decline_late, for orders that come thick and fast.
  void enqueue(Requester requester, Order order, Time now);
  void prefetch_region(const Geometry& geometry, const RegionKey& region) {
    fetcher_.prefetch_region(geometry, region);
  }

  // The jobs with lenders that have come since the last call. Each waits for finish_loan, and is handed back if that
  // brings nothing.
  std::vector<std::shared_ptr<Job>> take_borrowing_jobs() { return std::exchange(borrowing_, {}); }
  void finish_loan(const std::shared_ptr<Job>& job, LoanResult loan);

  // Cancelled tasks get no further answer.
  void cancel(Requester requester, FrameId frame, std::span<const TaskId> tasks);
  void cancel_all(Requester requester);

  // A turn with no slices means that there is nothing to do.
  Turn start_turn();
  void finish_turn(Turn turn, Time now);
  bool has_work() const;
  // Whether the next turn would begin with a task of another frame that comes before this job.
  bool has_work_before(const Job& job) const;

  // Bricks are read in the order of their tasks, ahead of the drawing. Call start_read only if has_reading.
  bool has_reading() { return next_fetch().second != nullptr; }
  ReadStep start_read();
  void finish_read(const ReadStep& step, Time now);

  size_t size() const { return entries_.size(); }
  // Whether a sketch needs the processor, and waits for no loan or link.
  bool has_sketch() const;
  bool is_idle() const { return entries_.empty(); }

  // For work that did not come from the queue.
  void probed(double effort, double seconds) { meter_.drew(effort, seconds / threads_); }

  // Call it now and then: time passes even when no turn ends.
  void decline_late(Time now);

  bool has_answers() const { return !answers_.empty(); }
  std::vector<QueueAnswer> take_answers() { return std::exchange(answers_, {}); }
  HolderLoad load() const;
  const FetchTotals& fetch_totals() const { return fetcher_.totals(); }
  const DrawTotals& totals() const { return totals_; }

 private:
  struct Entry {
    struct Memory {
      double coded = 0, decoded = 0;
    };

    std::shared_ptr<Job> job;
    Time deadline;
    bool yields_to_sketches = false;
    bool is_accepted = false;  // It has passed a review.
    StripeMask waiting = 0, running = 0;
    std::vector<Fetch*> unloaded;
    double decoded_bytes = 0, bytes_read = 0;  // Of the other fetches.
    double drawing_bytes = 0;                  // What it has taken for its decoded bricks, once it has begun.
    double effort_done = 0, bytes_done = 0;
    TaskResult unsent;

    double per_bit(double expected, double done) const;
    double effort_per_bit() const { return per_bit(job->task.effort, effort_done); }
    double bytes_per_bit() const { return per_bit(job->task.bytes, bytes_done); }
    double bytes_left() const;
    bool is_loaded() const;
    Memory known_memory() const;  // Of the bricks whose indices are at hand.
  };
  using Entries = std::list<Entry>;

  class Forecast;

  void insert(Requester requester, const Order& order, Task task, Time now);
  std::pair<std::shared_ptr<Job>, Fetch*> next_fetch();
  bool decline_late_once(Time now);
  double set_up_effort(const Entry& entry) const;
  double speed() const { return meter_.speed() / threads_; }  // Of one thread.
  double most_unsent_bytes() const;
  bool has_room(const Entry& entry) const;
  // Its requester has stopped taking results, so it takes no time from the work behind it.
  bool is_parked(const Entry& entry) const {
    return uplink_.stalled.contains(entry.job->requester) && !has_room(entry);
  }
  bool is_memory_limited() const { return most_drawing_bytes_ < std::numeric_limits<double>::infinity(); }
  double most_bytes_ahead() const { return fetcher_.cache().limit_bytes() / 2.0; }
  bool can_never_fit(const Entry& entry) const;
  bool has_memory(const Entry& entry) const {
    return entry.drawing_bytes > 0 || drawing_bytes_ + entry.decoded_bytes <= most_drawing_bytes_;
  }
  bool can_draw(const Entry& entry) const {
    return entry.waiting && entry.is_loaded() && has_room(entry) && has_memory(entry);
  }
  double seconds_left(const Entry& entry) const;
  void record(Entries::iterator entry, Slice& slice);
  void answer(Entry& entry, ResultKind kind);
  Entries::iterator erase(Entries::iterator entry);
  Entries::iterator drop(Entries::iterator entry);
  Entries::iterator decline(Entries::iterator entry);

  int threads_;
  Starvation starvation_;
  double drawing_bytes_ = 0, most_drawing_bytes_ = std::numeric_limits<double>::infinity();
  double free_tile_bytes_ = 0;
  Entries entries_;  // By priority, then deadline, then arrival.
  Time reviewed_;    // The latest time that it was told.
  std::vector<QueueAnswer> answers_;
  std::vector<std::shared_ptr<Job>> borrowing_;
  Uplink uplink_;
  SpeedMeter meter_;  // Of all threads together.
  Fetcher fetcher_;
  std::vector<std::tuple<Requester, Time, Market>> markets_;  // Of each gateway's last order.
  DrawTotals totals_;
};

}  // namespace dlvr
