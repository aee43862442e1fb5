// Sends one frame's partial images to holders as tasks, and keeps what comes back and what went wrong.
#pragma once

#include <map>

#include "plan/assign.h"
#include "protocol/frame.h"
#include "schedule/frame_times.h"
#include "schedule/work_totals.h"

namespace dlvr {

using DrawingId = uint32_t;

struct PackedPart {
  std::shared_ptr<const std::string> packed;
  StripeMask stripes = 0;
};

// Why a task did not bring its stripes.
struct Setback {
  EventKind kind = EventKind::timeout;
  HolderId holder = 0;
  std::optional<Time> sent;
  Time ended;
  Priority priority = Priority::normal;
};

// A sketch on its way to being a partial image.
struct Drawing {
  Sketch sketch;
  Priority priority = Priority::normal;
  Due due = Due::finish;
  std::shared_ptr<const std::vector<Level>> levels;
  StripeMask done = 0;
  std::vector<PackedPart> parts;  // No stripe is in two.
  std::vector<TaskId> tasks;
  std::vector<HolderId> lacking;  // Those whose copy is absent or damaged.
  std::vector<Setback> setbacks;
  bool abandoned = false;

  bool is_complete() const { return done == sketch.stripes; }
};

// A task, as the gateway remembers it.
struct Attempt {
  DrawingId drawing = 0;
  HolderId holder = 0;
  Priority priority = Priority::normal;
  Due due = Due::finish;
  StripeMask owed = 0;  // 0 once it has ended.
  Time sent, expected;
  double part = 0, bytes = 0;
  double effort_seen = 0, bytes_seen = 0;
  bool hedged = false;
};

// What is to go out to each holder.
struct Post {
  std::map<HolderId, std::vector<Task>> tasks;
  std::map<HolderId, std::vector<TaskId>> cancels;
};

class Dispatcher {
 public:
  Dispatcher(const Lineup& lineup, const ReadyTimestep& timestep, const FrameTimes& times, FleetModel& fleet,
             WorkTotals& totals, uint64_t seed, Priority most_urgent);

  Assigner& assigner() { return assigner_; }
  const Drawing& drawing(DrawingId id) const { return drawings_[id]; }
  const std::vector<Attempt>& attempts() const { return attempts_; }

  DrawingId add(const Sketch& sketch, Priority priority, Due due);
  void send(DrawingId id, const Sharing& sharing, Priority priority, Due due, Time now);
  // Sends it, and books its holders. Returns its effort.
  double order(DrawingId id, const Sharing& sharing, Priority priority, Due due, Time now);
  // Cancels its tasks.
  void abandon(DrawingId id);
  void mark_hedged(TaskId id) { attempts_[id].hedged = true; }

  // The stripes that nobody has drawn or is drawing.
  StripeMask unclaimed(DrawingId id) const;
  // Leaves out the holders that have said that they lack it.
  std::vector<Drawer> candidates(DrawingId id) const;

  // Each returns the drawings that changed. A result that fits no open task of that holder is ignored.
  std::optional<DrawingId> take(HolderId holder, TaskResult result, Time now);
  std::vector<DrawingId> lose(HolderId holder, Time now);
  // For a single block with no candidates: records the failure of each of its holders on record.
  void blame_homes(DrawingId id, Time now);

  // The true record of why the drawing is not complete, when its frame's time has run out.
  std::vector<Event> events(DrawingId id, Time arrived, Time now) const;

  Post take_post() { return std::exchange(post_, {}); }

 private:
  Task task_for(const Drawing& drawing, const Share& share) const;
  void end(Attempt& attempt);
  void cancel_needless(const Drawing& drawing);
  void cancel(TaskId id);

  const Lineup& lineup_;
  const ReadyTimestep& timestep_;
  const FrameTimes& times_;
  FleetModel& fleet_;
  WorkTotals& totals_;
  const Priority most_urgent_;
  Assigner assigner_;
  std::vector<Drawing> drawings_;
  std::vector<Attempt> attempts_;  // By TaskId.
  Post post_;
};

}  // namespace dlvr
