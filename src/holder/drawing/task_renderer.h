#pragma once

#include <deque>
#include <mutex>

#include "holder/drawing/bricks.h"
#include "holder/queue/draw_queue.h"
#include "image/render/work.h"

namespace dlvr {

// Turns slices into packed stripes. Thread-safe.
class TaskRenderer {
 public:
  explicit TaskRenderer(BrickReader& bricks) : bricks_(bricks) {}

  // Makes the tables of the slice's transfer function, unless they are kept. That is neither reading nor drawing.
  void learn_optics(const Slice& slice) { optics_for(slice.job->subject->view.transfer); }
  // Decodes those of the job's bricks that no other slice has begun. Notes a failure if they cannot be had. Returns the
  // seconds for which it waited for another slice to finish that.
  double prepare(Slice& slice);
  // After prepare.
  void draw(Slice& slice, const Pause& pause = {});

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
