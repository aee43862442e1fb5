// A holder's queue. It arbitrates between all gateways' frames, and hands back at once what it cannot draw in time.
// It does no I/O and is not thread-safe.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "protocol/work.h"
#include "queue/speed_meter.h"

namespace dlvr {

// Tells apart the gateways, or rather their connections.
using Requester = uint64_t;

// A task, as the threads that draw it see it.
struct Job {
  Requester requester = 0;
  FrameId frame = 0;
  std::shared_ptr<const Subject> subject;
  Task task;
  std::atomic<bool> cancelled = false;
  std::shared_ptr<void> workspace;  // For whoever draws.
};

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
  explicit DrawQueue(int threads) : threads_(threads) {}

  // `cold_bytes` tells how much of a task's data would have to be read.
  template <class ColdBytes>
  void add(Requester requester, Order order, Time now, ColdBytes cold_bytes) {
    for (Task& task : order.tasks) {
      const double cold = cold_bytes(*order.subject, task);
      insert(requester, order, std::move(task), cold, now);
    }
    decline_late(now);
  }

  // Cancelled tasks get no further answer.
  void cancel(Requester requester, FrameId frame, std::span<const TaskId> tasks);
  void cancel_all(Requester requester);

  // A turn with no slices means that there is nothing to do.
  Turn start_turn();
  void finish_turn(Turn turn, Time now);
  bool has_work() const;
  bool is_idle() const { return entries_.empty(); }

  // For work that did not come from the queue.
  void probed(double effort, double seconds) { meter_.drew(effort, seconds); }

  // Call it now and then: time passes even when no turn ends.
  void decline_late(Time now);

  std::vector<QueueAnswer> take_answers() { return std::exchange(answers_, {}); }
  HolderLoad load() const;
  const DrawTotals& totals() const { return totals_; }

 private:
  struct Entry {
    std::shared_ptr<Job> job;
    Time deadline;
    StripeMask waiting = 0, running = 0;
    double cold_bytes = 0;  // Until its first slice is done.
    double effort_done = 0;
    TaskResult unsent;

    double effort_per_bit() const;
  };
  using Entries = std::list<Entry>;

  void insert(Requester requester, const Order& order, Task task, double cold_bytes, Time now);
  double seconds_left(const Entry& entry) const;
  void record(Entries::iterator entry, Slice& slice);
  void answer(Entry& entry, ResultKind kind);
  Entries::iterator drop(Entries::iterator entry);

  int threads_;
  Entries entries_;  // By priority, then deadline, then arrival.
  std::vector<QueueAnswer> answers_;
  SpeedMeter meter_;
  SpeedMeter disk_;  // Its speed is in bytes that were really read.
  DrawTotals totals_;
};

}  // namespace dlvr
