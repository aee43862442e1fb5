// How large a view's PNG will be, before anything of it has been drawn. journal/delivery.md has the measurements.
#pragma once

#include <deque>

#include "common/protocol/frame.h"

namespace dlvr {

// What the size of a PNG depends on.
struct Shot {
  explicit Shot(const FrameRequest& request);

  // No picture of it is larger.
  size_t most_bytes() const;
  // What a picture of these bytes would take if it had all its pixels, and not only so many.
  size_t bytes_at_full_size(size_t bytes, double own_pixels) const;

  size_t look = 0;    // A hash of all but the timestep and the camera's place and direction.
  size_t voxels = 0;  // A hash of the timestep and its content.
  Camera camera;
  double pixels = 0;
  double tinted = 0;       // The pixels of all its blocks together, once it has been ranked.
  double detail = 0;       // The mean squared error that is expected of its floor, once it has been ranked.
  size_t points = 0;       // Of its transfer function, which its manifest repeats.
  size_t blocks = 0;       // In its manifest, once it has been ranked.
  size_t lost_blocks = 0;  // Of those. Each is in three events too.
};

class PngSizes {
 public:
  // Of a picture that is all at level 3, erring on the large side.
  size_t floor_bytes(const Shot& shot) const;
  void note_floor(const Shot& shot, size_t bytes);

 private:
  struct Sample {
    Shot shot;
    size_t bytes = 0;
  };

  std::deque<Sample> samples_;  // The newest first.
};

}  // namespace dlvr
