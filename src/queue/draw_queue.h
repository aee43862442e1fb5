// A holder's queue. It arbitrates between all gateways' frames, and hands back at once what it cannot draw in time.
// It says what to read and what to draw next, but does no I/O and is not thread-safe.
#pragma once

#include <list>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "queue/fetcher.h"
#include "queue/speed_meter.h"

namespace dlvr {

// Some stripes of a job. Whoever draws it fills in the rest.
struct Slice {
  std::shared_ptr<Job> job;
  StripeMask stripes = 0;

  bool absent = false;
  std::string packed;
  double effort = 0;
};

// What one thread does before it looks at the queue again. It is short, so that urgent work never waits long.
struct Turn {
  std::vector<Slice> slices;
  double draw_seconds = 0, read_seconds = 0;

  double effort() const;
};

struct QueueAnswer {
  Requester requester = 0;
  TaskResult result;
};

// Effort that was drawn, by what became of it.
struct DrawTotals {
  double answered = 0, cancelled = 0;
  uint64_t tasks_declined = 0;
};

class DrawQueue {
 public:
  DrawQueue(int threads, Shelf& shelf) : threads_(threads), fetcher_(shelf) {}
  void set_threads(int threads) { threads_ = threads; }

  void add(Requester requester, Order order, Time now);
  void wish_for(const Geometry& geometry, const RegionKey& region) { fetcher_.wish_for(geometry, region); }

  // Cancelled tasks get no further answer.
  void cancel(Requester requester, FrameId frame, std::span<const TaskId> tasks);
  void cancel_all(Requester requester);

  // A turn with no slices means that there is nothing to do.
  Turn start_turn();
  void finish_turn(Turn turn, Time now);
  bool has_work() const;

  // Large bricks are read in the order of their tasks, ahead of the drawing. Call start_read only if has_reading.
  bool has_reading() { return next_fetch() != nullptr; }
  ReadStep start_read() { return fetcher_.start(next_fetch(), meter_.speed()); }
  void finish_read(ReadStep step, Time now);

  bool is_idle() const { return entries_.empty(); }

  // For work that did not come from the queue.
  void probed(double effort, double seconds) { meter_.drew(effort, seconds); }

  // Call it now and then: time passes even when no turn ends.
  void decline_late(Time now);

  bool has_answers() const { return !answers_.empty(); }
  std::vector<QueueAnswer> take_answers() { return std::exchange(answers_, {}); }
  HolderLoad load() const;
  const DrawTotals& totals() const { return totals_; }

 private:
  struct Entry {
    std::shared_ptr<Job> job;
    Time deadline;
    bool yields_to_floors = false;
    StripeMask waiting = 0, running = 0;
    Fetcher::SmallBytes small_bytes;
    double effort_done = 0;
    TaskResult unsent;

    double effort_per_bit() const;
    bool is_loaded() const;
  };
  using Entries = std::list<Entry>;

  class Forecast;

  void insert(Requester requester, const Order& order, Task task, Time now);
  std::shared_ptr<Fetch> next_fetch();
  double seconds_left(const Entry& entry) const;
  void record(Entries::iterator entry, Slice& slice);
  void answer(Entry& entry, ResultKind kind);
  Entries::iterator drop(Entries::iterator entry);

  int threads_;
  Entries entries_;  // By priority, then deadline, then arrival.
  std::vector<QueueAnswer> answers_;
  SpeedMeter meter_;
  SpeedMeter disk_;  // Its speed is in bytes of small bricks that were really read.
  Fetcher fetcher_;
  DrawTotals totals_;
};

}  // namespace dlvr
