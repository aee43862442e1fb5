// One picture of the whole view, on its way. Each piece of it is drawn as planned if that can be done in time, by
// second tries if need be, and otherwise at the finest level that can.
#pragma once

#include <set>

#include "gateway/schedule/picture.h"

namespace dlvr {

// A mean squared error this small is lost in rounding the pixels.
constexpr double kUnseenError = 0.5;

class Pass {
 public:
  struct Terms {
    bool hedges = true;
    double error = 0;  // As planned.
    double effort_bias = 1;
    bool is_sketch = false;    // Nothing stands behind it.
    bool has_twins = false;    // Each piece goes to two groups at once.
    bool full_detail = false;  // It tries until its time is up.
  };

  // Orders its work.
  Pass(PassContext& frame, PassPlan plan, Terms terms, Time now);
  // Cancels what is still out.
  ~Pass();
  Pass(const Pass&) = delete;
  Pass& operator=(const Pass&) = delete;

  const PassPlan& plan() const { return plan_; }  // Without its assignments.
  bool has_ordered(TaskId task) const { return dispatcher_.has_ordered(task); }
  void take(HolderId holder, TaskResult result, Time now);
  void lose(HolderId holder, Time now);
  void tick(Time now);
  void unbook(Time now) { dispatcher_.unbook_all(now); }

  // Whether nothing more can come of it.
  bool is_over() const { return open_slots_ == 0; }
  // Whether its holders' answers show that it is too much as a whole.
  bool is_failing() const;
  // Whether a holder that is heard from still has some of it.
  bool is_being_drawn() const;
  // Whether the rest would come too late, at the pace that it has had.
  bool is_behind(Time now) const;
  // Whether a block is on none of its remembered holders, and may well be on others.
  bool lacks_places() const { return lacks_places_; }
  // Whether a piece would be left with neither a picture nor an event, should its holders stay silent.
  bool lacks_receipts(Time now) const;
  const Overdue& overdue() const { return dispatcher_.tally().overdue; }
  // Adds the holders that are not silent, and still owe what was expected before `due`.
  void add_debtors(Time due, std::set<HolderId>& debtors) const;
  double effort_bias() const { return dispatcher_.effort_bias(); }
  // How long it takes in all, going by those answers.
  Duration duration() const;
  // Leaves the manifest's request and seq to the caller.
  Picture picture(Time now) const;
  std::string summary(Time now) const;

 private:
  using SlotId = size_t;
  // A piece, and the drawings that may fill it.
  struct Slot {
    DrawingId planned = 0;
    std::array<std::optional<DrawingId>, kLevels> by_level;  // By their finest.
    bool is_open = true;                                     // Something better may still come.
    bool is_split = false;                                   // Its parts have taken its place.
    bool awaits_spares = false;  // Its holders on record have failed, and the others are being asked.
    int tries = 0;               // Of recovery, which waits longer after each.
    Time next_try;
  };

  // From when whatever is still out gets an urgent backup.
  Time rescue() const;
  bool is_cheap_sketch() const;
  double surprise() const;
  void add_slot(DrawingId planned);
  DrawingId add_backup(SlotId id, Level level, const PieceEstimate& estimate);
  void close(SlotId id);
  void note_change(DrawingId id);
  const Drawing* best_of(const Slot& slot) const;
  bool can_improve(const Slot& slot) const;
  void reopen_for_returned_holders();
  void insure(Time now);
  bool owes_a_try(const Slot& slot) const;
  void try_for_latecomers(Time now);
  bool is_too_large(const Slot& slot, Time now) const;
  bool review(SlotId id, Time now);
  bool recover(SlotId id, Time now);
  std::optional<Time> try_level(SlotId id, Level level, Time now);
  std::vector<Drawer> willing(DrawingId id, StripeMask stripes, Priority priority) const;
  void order_twin(DrawingId id, StripeMask stripes, Priority priority, Time now);

  PassContext& frame_;
  const FrameTimes& times_;
  PassPlan plan_;
  const Terms terms_;
  const Time begun_;
  Duration round_trip_{};  // The longest of its plan.
  Dispatcher dispatcher_;
  std::deque<Slot> slots_;
  std::vector<SlotId> slot_of_;  // By DrawingId.
  std::set<SlotId> troubled_;    // Those with no drawing that can be counted on, the most important first.
  size_t open_slots_ = 0, insurances_left_ = 64;
  Time next_doubt_;
  double spent_s_ = 0;     // Of the fleet, on work that doubles other work.
  bool is_stuck_ = false;  // A piece that came back has no holder with any hope.
  bool lacks_places_ = false;
};

}  // namespace dlvr
