// How large a view's PNGs will be, before they are made. journal/delivery.md has the measurements.
#pragma once

#include <deque>

#include "common/protocol/frame.h"
#include "common/view/ray_grid.h"
#include "image/score/ranking.h"

namespace dlvr {

struct PngSample {
  size_t bytes = 0;
  RayGrid grid = 0;
  bool is_sketch = true, is_guess = true;
};

// What the size of a PNG depends on.
struct Shot {
  explicit Shot(const FrameRequest& request);
  void note_ranking(const Ranking& ranking, size_t lost);

  double pixels(RayGrid grid) const { return (may_shrink ? fewer_rays_of(size, grid).value_or(size) : size).area(); }
  size_t most_bytes(RayGrid grid) const;
  // Of a finer pass, going by an earlier PNG of the same view.
  size_t pass_bytes(const PngSample& earlier, RayGrid grid) const;

  size_t look = 0;    // A hash of all but the timestep and the camera's place and direction.
  size_t voxels = 0;  // A hash of the timestep and its content.
  Camera camera;
  Size size;
  bool may_shrink = false;  // It has a pixel for each ray.
  bool has_alpha = false;
  size_t points = 0;  // Of its transfer function, which its manifest repeats.
  // Once it has been ranked:
  double tinted = 0;       // The pixels of all its blocks together.
  double detail = 0;       // The mean squared error that is expected at level 3.
  size_t blocks = 0;       // In its manifest.
  size_t lost_blocks = 0;  // Of those. Each is in three events too.
};

class PngSizes {
 public:
  // It errs on the large side.
  size_t sketch_bytes(const Shot& shot, RayGrid grid) const;
  void note_sketch(const Shot& shot, RayGrid grid, size_t bytes);

 private:
  std::deque<std::pair<Shot, PngSample>> samples_;  // The newest first.
};

}  // namespace dlvr
