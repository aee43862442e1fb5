// Sends one frame's partial images to holders as tasks, and keeps what comes back and what went wrong.
#pragma once

#include <deque>
#include <map>

#include "common/protocol/frame.h"
#include "gateway/plan/assign.h"
#include "gateway/schedule/frame_times.h"

namespace dlvr {

using DrawingId = uint32_t;

struct PackedPart {
  std::shared_ptr<const std::string> packed;
  StripeMask stripes = 0;
};

// How well a task that did not bring its stripes explains a coarser level. Only a drawing's best become events.
enum class Excuse : uint8_t {
  none,
  hopeless,  // It was sent with too little time, and is never an event.
  early,     // As in Attempt, or its holder lacked only a region or some of the blocks.
  full,
};

// Why a task did not bring its stripes.
struct TaskFailure {
  EventKind kind = EventKind::timeout;
  HolderId holder = 0;
  Time sent, ended;
  Priority priority = Priority::normal;
  Excuse excuse = Excuse::full;
  std::vector<BlockId> lacking;  // In rising order. For these a timeout is a failure.
};

// A piece, at certain levels, on its way to being a partial image.
struct Drawing {
  PieceEstimate estimate;
  std::shared_ptr<const std::vector<Level>> levels;
  StripeMask done = 0;
  std::vector<PackedPart> parts;  // No stripe is in two.
  std::vector<TaskId> tasks;
  std::vector<Drawer> lacking;  // The copies that are absent or damaged.
  std::vector<TaskFailure> failures;
  std::optional<Time> replicas_failed;  // When it was found that none of its blocks' holders could be asked.
  ReadyTimestep::Homes homes_then;

  // By its tasks that have ended.
  Excuse excuse() const {
    if (replicas_failed) return Excuse::full;
    return failures.empty() ? Excuse::none : std::ranges::max(failures, {}, &TaskFailure::excuse).excuse;
  }
  bool is_complete() const { return done == estimate.stripes; }
};

// A task, as the gateway remembers it.
struct Attempt {
  DrawingId drawing = 0;
  HolderId holder = 0;
  Priority priority = Priority::normal;
  StripeMask stripes = 0, owed = 0;  // It owes none once it has ended.
  Time sent, expected;
  double part = 0, effort = 0, bytes = 0;
  bool is_early = false;  // It is due before the frame's time is up.
  double effort_seen = 0, bytes_seen = 0;
  bool borrows = false, is_hopeless = false;
  Level region = 0;  // As in Task.
};

// The effort that a gateway has ordered.
struct WorkTotals {
  double ordered = 0;
  double hedged = 0;  // Of that: second tries, and coarser backups, of work that was still under way.
};

// What is to go out to each holder.
struct Outgoing {
  std::map<std::pair<HolderId, RayGrid>, std::vector<Task>> tasks;
  std::map<HolderId, std::vector<TaskId>> cancels;
};

class Dispatcher {
 public:
  Dispatcher(const RankedView& ranked_view, const ReadyTimestep& timestep, const FrameTimes& times, FleetModel& fleet,
             WorkTotals& totals, uint64_t seed);

  Assigner& assigner() { return assigner_; }
  const Assigner& assigner() const { return assigner_; }
  const Drawing& drawing(DrawingId id) const { return drawings_[id]; }
  const std::vector<Attempt>& attempts() const { return attempts_; }

  DrawingId add(const PieceEstimate& estimate);
  // The same for a part of a piece, which shares what went wrong with the whole.
  DrawingId add_part(const Piece& part, DrawingId whole);
  // Sends it, and books its holders.
  void order(DrawingId id, const Sharing& sharing, bool is_hedge, Time now);
  void cancel_tasks(DrawingId id);

  // By what factors its tasks have taken more than was expected, so far.
  double effort_surprise() const { return effort_surprise_.factor(); }
  double bytes_surprise() const { return bytes_surprise_.factor(); }

  // The share of the effort of its urgent tasks, or of its others, that has not ended.
  double share_out(bool urgent) const { return out_[urgent] / ordered_[urgent]; }

  // The stripes that nobody has drawn or is drawing.
  StripeMask unclaimed(DrawingId id) const;
  // Leaves out the holders that have said that they lack it.
  std::vector<Drawer> candidates(DrawingId id) const;

  // Each returns the drawings that changed. A result that fits no open task of that holder is ignored.
  std::optional<DrawingId> take(HolderId holder, TaskResult result, Time now);
  std::vector<DrawingId> lose(HolderId holder, Time now);
  // For a single block with no candidates, or a lost piece: records the failure of each of its holders on record.
  void blame_replicas(DrawingId id, Time now);

  // The true record of why the drawing is not complete. Work that had no hope, or that is given up on a guess, leaves
  // none.
  std::vector<Event> events(DrawingId id, Time arrived, Time now) const;
  // The rest of that record, for all these drawings: the failed holders that were not asked.
  std::vector<Event> unsent_events(const std::vector<DrawingId>& ids, Time arrived) const;

  Outgoing take_outgoing() { return std::exchange(outgoing_, {}); }

 private:
  Task task_for(const Drawing& drawing, const Share& share) const;
  void note_absent(const Attempt& attempt, std::vector<BlockId> lacking, Time now);
  void end(Attempt& attempt);
  void cancel_needless(const Drawing& drawing);
  void cancel(TaskId id);

  const RankedView& ranked_view_;
  const ReadyTimestep& timestep_;
  const FrameTimes& times_;
  FleetModel& fleet_;
  WorkTotals& totals_;
  Assigner assigner_;
  std::deque<Drawing> drawings_;
  std::vector<Attempt> attempts_;  // By TaskId.
  Outgoing outgoing_;
  std::array<double, 2> ordered_{1, 1}, out_{};  // Effort, by whether it is urgent.
  Correction effort_surprise_{1, kEffortPerTask}, bytes_surprise_{1, 100'000};
};

}  // namespace dlvr
