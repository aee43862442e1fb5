#pragma once

#include <cstdint>

#include "source/source.h"

namespace dlvr {

// A synthetic cosmic web that fills the volume: density from about 0.02 in the voids, through walls and filaments, to
// thousands in the knots. Its contrast grows with the timestep.
class Web final : public VolumeSource {
 public:
  explicit Web(const Index3& shape, uint32_t timestep = 0, uint32_t seed = 1)
      : shape_(shape), timestep_(timestep), seed_(seed) {}

  Index3 shape() const override { return shape_; }
  void read(const IndexBox& box, std::span<float> values) const override;

 private:
  Index3 shape_;
  uint32_t timestep_, seed_;
};

}  // namespace dlvr
