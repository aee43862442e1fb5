// A frame's passes. Each is a whole picture, made of slots: one for each piece, with the drawings that may fill it.
#pragma once

#include <deque>

#include "gateway/schedule/picture.h"

namespace dlvr {

using SlotId = size_t;

// A mean squared error this small is lost in rounding the pixels.
constexpr double kUnseenError = 0.5;

struct PieceSlot {
  size_t pass = 0;                   // The first that it is in. Later ones share it while its levels stay.
  std::vector<DrawingId> drawings;   // As planned, and then its coarser backups.
  std::vector<DrawingId> inherited;  // Those of the very same piece in earlier passes.
  bool open = true;                  // Something better may still come.
  bool split = false;                // Its parts have taken its place.
  int tries = 0;                     // Of recovery, which waits longer after each.
  Time next_try;
};

class PassTable {
 public:
  PassTable(const RankedView& ranked_view, Dispatcher& dispatcher)
      : ranked_view_(ranked_view), dispatcher_(dispatcher) {}

  size_t pass_count() const { return passes_.size(); }
  const PassPlan& plan(size_t pass) const { return passes_[pass].plan; }  // Without its assignments.
  // The last pass's pieces, as a plan for the next one needs them.
  std::vector<PieceEstimate> last_pieces() const;
  // Orders its work. Its `kept` counts among last_pieces().
  void add_pass(PassPlan plan, Time now);
  // Cancels and forgets all passes from this one on.
  void drop_from(size_t pass);

  size_t slot_count() const { return slots_.size(); }
  PieceSlot& slot(SlotId id) { return slots_[id]; }
  const PieceSlot& slot(SlotId id) const { return slots_[id]; }
  SlotId slot_of(DrawingId id) const { return slot_of_[id]; }
  // The finest complete drawing, if there is one.
  const Drawing* best(SlotId id) const;
  DrawingId add_backup(SlotId id, const PieceEstimate& estimate);
  // Cancels its work. It keeps what it has.
  void close(SlotId id);
  // Gives the slots that take its place. Nothing is ordered for them yet.
  std::vector<SlotId> split(SlotId id);

  // A pass is over when nothing more can come of it.
  bool is_over(size_t pass) const;
  bool has_holes(size_t pass) const;
  // Whether the pass before this one is finer than a floor.
  bool has_detail_before(size_t pass) const { return pass > 0 && !plan(pass - 1).cuts.is_floor(); }
  // The mean squared error that is expected of what has come, and the part of it that is from holes.
  struct Error {
    double all = 0, of_holes = 0;
  };
  Error error(size_t pass) const;
  // Leaves the manifest's request, seq and `final` to the caller.
  Picture picture(size_t pass, Time arrived, Time now) const;

 private:
  struct Pass {
    PassPlan plan;
    std::vector<SlotId> slots;
    mutable size_t closed = 0;  // None of the slots before this is open.
  };

  const Drawing& planned(SlotId id) const { return dispatcher_.drawing(slots_[id].drawings.front()); }
  std::vector<SlotId> slots_of(size_t pass) const;
  SlotId add_slot(size_t pass, DrawingId drawing);

  const RankedView& ranked_view_;
  Dispatcher& dispatcher_;
  std::vector<Pass> passes_;
  std::deque<PieceSlot> slots_;
  std::vector<SlotId> slot_of_;  // By DrawingId.
};

}  // namespace dlvr
