// Sends one pass's partial images to holders as tasks, and keeps what comes back and what went wrong.
#pragma once

#include <deque>

#include "gateway/schedule/pass_context.h"

namespace dlvr {

using DrawingId = uint32_t;

constexpr TaskId kTasksPerPass = 1 << 22;
constexpr int pass_of(TaskId task) { return static_cast<int>(task / kTasksPerPass); }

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
  Time sent, ended;  // The latter is Time::max() if it ends with the frame's time.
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
  std::vector<size_t> attempts;
  std::vector<Drawer> lacking;          // The copies that are absent or damaged.
  std::vector<HolderId> doubt_colours;  // These may lack only the colours, and are to borrow them.
  std::vector<TaskFailure> failures;
  std::optional<Time> replicas_failed;  // When it was found that none of its blocks' holders could be asked.
  ReadyTimestep::Homes homes_then;
  bool may_have_moved = false;  // A holder lacks it, and the catalog cannot tell whether it should.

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
  bool is_first = false, is_early = false;  // The second, if it is due before the frame's time is up.
  double part_seen = 0, effort_seen = 0, bytes_seen = 0;
  bool borrows = false, borrows_voxels = false;  // The first, if only its colours too.
  bool is_hopeless = false;
  bool is_doubted = false;  // It can no longer be counted on.
  Level region = 0;         // These two are as in Task.
  bool from_parts = false;
  bool has_lost_colours = false;
  double booked_s = 0;  // On its holder's processor.
  double speed = 0;     // Its holder's, when it was sent.
  std::vector<HolderId> colour_lenders;
};

class Dispatcher {
 public:
  // What its first tries have come to so far.
  struct Tally {
    double effort = 0, effort_out = 0, effort_declined = 0;
    int declined = 0;
    int last_resorts_declined = 0;  // Later tries at level 3.
    Time last_result;
    Overdue overdue;                                              // Of interactive work on holders that still report.
    double effort_seen = 0, effort_foreseen = 0, bytes_seen = 0;  // Of all the stripes that have come.
  };

  Dispatcher(PassContext& frame, double effort_bias, bool is_sketch);

  Assigner& assigner() { return assigner_; }
  const Drawing& drawing(DrawingId id) const { return drawings_[id]; }
  const std::vector<Attempt>& attempts() const { return attempts_; }
  const Tally& tally() const { return tally_; }
  // The effort that its tasks have taken, over what the rates now make of them.
  double effort_bias() const;
  int pass() const { return pass_of(first_task_); }
  bool has_ordered(TaskId task) const { return task - first_task_ < attempts_.size(); }

  // It works out the levels unless they are given.
  DrawingId add(const PieceEstimate& estimate, std::shared_ptr<const std::vector<Level>> levels = nullptr);
  // The same for a part of a piece, which shares what went wrong with the whole.
  DrawingId add_part(const Piece& part, DrawingId whole);
  // Sends it, and books its holders.
  void order(DrawingId id, const Sharing& sharing, bool is_hedge, Time now);
  void cancel_tasks(DrawingId id);
  // Before all is cancelled: takes what is left of its tasks off their holders' backlogs.
  void unbook_all(Time now);

  // The stripes that nobody has drawn or is drawing, and those that cannot be counted on.
  StripeMask unclaimed(DrawingId id) const { return left_by(id, true); }
  StripeMask unsure(DrawingId id) const { return left_by(id, false); }
  // Leaves out the holders that have said that they lack it, or that have nobody to get its colours from.
  std::vector<Drawer> candidates(DrawingId id) const;

  // Each returns the drawings that changed. A result that fits no open task of that holder is ignored.
  std::optional<DrawingId> take(HolderId holder, TaskResult result, Time now);
  std::vector<DrawingId> lose(HolderId holder, Time now);
  std::vector<DrawingId> doubt_overdue(bool is_cheap, Time rescue, Time now);  // Cheap work is doubted sooner.
  // For a single block with no candidates, or a lost piece: records the failure of each of its holders on record.
  // For a block whose colours are lost, those are the colours' holders.
  void blame_replicas(DrawingId id, Time now);
  // For the same: whether a holder lacks it or its colours, and the catalog cannot tell whether it should.
  bool may_have_moved(DrawingId id) const;
  // For the same: has copies looked for that are not on record. Tells whether some may yet be found.
  bool seek_spares(DrawingId id) const;

  // Whether all its orders' receipts are overdue, and the frame ends before any of those holders counts as stalled.
  bool lacks_receipts(DrawingId id, Time now) const;
  // Why the drawing is not complete, if the frame's time runs out now. Work that had no hope excuses nothing.
  std::vector<TaskFailure> excuses(DrawingId id, Time now) const;
  // The record of those.
  std::vector<Event> events(DrawingId id, const std::vector<TaskFailure>& excuses, Time now) const;
  // The rest of that record, for all these drawings: the failed holders that were not asked.
  std::vector<Event> unsent_events(const std::vector<DrawingId>& ids) const;

 private:
  // How many are under way for whichever of these stripes has the fewest.
  uint32_t urgent_tries(const Drawing& drawing, StripeMask stripes) const;
  StripeMask left_by(DrawingId id, bool counts_doubted) const;
  // Whether all the holders of some block's colours have failed, or lack them.
  bool has_lost_colours(const Piece& piece) const;
  // Whether it is a single block that cannot be drawn for that reason.
  bool is_for_colours(const Piece& piece) const { return piece.size() == 1 && has_lost_colours(piece); }
  // Whether its holder has, or has borrowed, the voxels that it was to draw.
  bool has_voxels(const Attempt& attempt) const;
  void note_absent_colours(const Attempt& attempt, const std::vector<BlockId>& blocks);
  void note_absent(const Attempt& attempt, std::vector<BlockId> lacking, Time now);
  void unbook(const Attempt& attempt, Time now);
  void end(Attempt& attempt);
  void cancel(size_t attempt);

  PassContext& frame_;
  const RankedView& ranked_view_;
  const FrameTimes& times_;
  FleetModel& fleet_;
  const TaskId first_task_;
  const bool is_sketch_;
  Assigner assigner_;
  std::deque<Drawing> drawings_;
  std::vector<Attempt> attempts_;  // By TaskId, from the first.
  Tally tally_;
};

}  // namespace dlvr
