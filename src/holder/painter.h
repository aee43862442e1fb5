#pragma once

#include <deque>
#include <mutex>

#include "holder/bricks.h"
#include "queue/draw_queue.h"

namespace dlvr {

// Turns slices into packed stripes. Thread-safe.
class Painter {
 public:
  explicit Painter(BrickReader& bricks) : bricks_(bricks) {}

  // Reads the slice's small bricks, unless an earlier slice of its job did. Marks it absent if they cannot be had.
  void prepare(Slice& slice);
  // After prepare.
  void draw(Slice& slice);

  // Draws a small built-in scene, to be timed. Returns its effort.
  double probe();

 private:
  struct Workspace;
  Workspace& workspace_of(Job& job);
  std::shared_ptr<const Optics> optics_for(const Transfer& transfer);

  BrickReader& bricks_;
  std::mutex mutex_;
  std::deque<std::pair<Transfer, std::shared_ptr<const Optics>>> recent_optics_;
};

}  // namespace dlvr
