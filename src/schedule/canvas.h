// The pieces of a frame's two pictures, its floor and its finer pass, and the drawings that each piece may take.
#pragma once

#include "schedule/picture.h"

namespace dlvr {

enum Pass { kFloorPass, kFinePass };

using PlaceId = size_t;

// A piece of one picture, or of both.
struct Place {
  std::array<bool, 2> in_pass{};
  std::vector<DrawingId> drawings;  // As planned, then ever coarser.
  bool open = true;                 // Something better may still come.
};

class Canvas {
 public:
  Canvas(const Lineup& lineup, Dispatcher& dispatcher) : lineup_(lineup), dispatcher_(dispatcher) {}

  const std::vector<Place>& places() const { return places_; }
  PlaceId place_of(DrawingId id) const { return place_of_[id]; }
  const Drawing& planned(PlaceId place) const { return dispatcher_.drawing(places_[place].drawings.front()); }
  const Drawing& coarsest(PlaceId place) const { return dispatcher_.drawing(places_[place].drawings.back()); }
  // The finest complete drawing, if there is one.
  const Drawing* best(PlaceId place) const;

  PlaceId add_place(std::array<bool, 2> in_pass);
  DrawingId add_drawing(PlaceId place, const Sketch& sketch, Priority priority, Due due);
  // Takes out of the plan what stays at the coarsest level, where the floor has that very piece to lend.
  void share_with_floor(PassPlan& finer);
  // Cancels its work. It keeps what it has.
  void close(PlaceId place);
  // Closes it, and takes it out of the passes that it was in, which are returned.
  std::array<bool, 2> remove(PlaceId place);

  // A pass is over when nothing more can come of it.
  bool is_over(Pass pass) const { return open_[pass] == 0; }
  size_t missing_blocks(Pass pass) const;
  // Leaves the manifest's request, seq and `final` to the caller.
  Picture picture(Pass pass, Time arrived, Time now) const;

 private:
  const Lineup& lineup_;
  Dispatcher& dispatcher_;
  std::vector<Place> places_;
  std::vector<PlaceId> place_of_;  // By DrawingId.
  std::array<size_t, 2> open_{};
};

}  // namespace dlvr
