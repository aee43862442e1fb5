#pragma once

#include <span>

#include "image/score/looks.h"
#include "image/score/projection.h"

namespace dlvr {

// A ray's way through one block.
struct Passage {
  int32_t look;               // Into Looks::shown.
  float start, length;        // From the ray's entry into the grid.
  float weight, seen_weight;  // For the survey to fill in.
};

// The blocks on a ray that show, front to back.
struct Trail {
  std::span<Passage> passages;
  Float4 entry{}, direction{};  // In patches from the grid's corner.
};

// Follows rays through the blocks. Its arguments must outlive it.
class Walker {
 public:
  Walker(const IndexBox& grid, const Projection& projection, const Looks& looks);

  // The result is valid until the next call.
  Trail walk(const Ray& ray);

 private:
  std::span<Passage> merge_axes(BlockId block, const Index3& strides, int count, float end);

  const IndexBox& grid_;
  const Projection& projection_;
  std::span<const int32_t> look_of_block_;
  std::vector<Passage> passages_;
  std::array<std::vector<float>, 3> times_;  // Of the faces that the ray crosses, from its entry, and then infinity.
};

}  // namespace dlvr
