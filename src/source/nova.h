#pragma once

#include <cstdint>

#include "source/source.h"

namespace dlvr {

// A synthetic supernova: density over about six decades (0.0003 to 2000), with structure down to the voxel. Its shock
// expands with the timestep. A voxel depends on its position alone, and has the same bits on every processor.
class Nova final : public VolumeSource {
 public:
  explicit Nova(const Index3& shape, uint32_t timestep = 0, uint32_t seed = 1)
      : shape_(shape), timestep_(timestep), seed_(seed) {}

  Index3 shape() const override { return shape_; }
  void read(const IndexBox& box, std::span<float> values) const override;

 private:
  Index3 shape_;
  uint32_t timestep_, seed_;
};

}  // namespace dlvr
