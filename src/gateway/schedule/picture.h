// What a frame's work has come to, ready to be blended.
#pragma once

#include "gateway/delivery/png_kind.h"
#include "gateway/plan/cover.h"
#include "gateway/schedule/dispatcher.h"

namespace dlvr {

// What a frame's tasks of one priority have come to so far.
struct TaskFigures {
  int sent = 0, open = 0;
  double effort_expected = 0, effort_seen = 0, bytes = 0;
};

// All that a PNG is made from.
struct Picture {
  Manifest manifest;
  PngKind kind = PngKind::final;
  Time due;                       // At the client.
  std::vector<PackedPart> parts;  // The nearest first.
  bool is_excused = true;         // Events cover its holes, and every block that is coarser than a less important one.

  // For the log.
  int drawn_ms = 0;  // From the request's arrival.
  TaskFigures urgent, other;
  int pass = 0;
  PassPlan plan;  // Without its assignments.
  Seconds log_prices{};
};

void count_tasks(const Dispatcher& dispatcher, Picture& picture);

// One line on how it was planned and drawn.
std::string describe(const Picture& picture);

}  // namespace dlvr
