// What a pass has come to, ready to be blended.
#pragma once

#include "gateway/plan/cover.h"
#include "gateway/schedule/dispatcher.h"

namespace dlvr {

// All that a PNG is made from.
struct Picture {
  Manifest manifest;
  Time due;                       // At the client.
  std::vector<PackedPart> parts;  // The nearest first.
  Cuts cuts;                      // As planned.
  int pass = 0;                   // Its number in the frame.
  // The mean squared error that its backups and holes add to the plan's, and the part of that which is from holes.
  double added_error = 0, error_of_holes = 0;
  bool has_holes = false;
  bool is_excused = true;        // Events cover its holes, and every block that is coarser than a less important one.
  bool has_timeouts = false;     // Of work that is still out.
  bool says_time_is_up = false;  // An event is true only if the frame's time has run out.
  std::string summary;           // For the log.
};

}  // namespace dlvr
