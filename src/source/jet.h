#pragma once

#include <cstdint>

#include "source/source.h"

namespace dlvr {

// A synthetic turbulent jet along x: its velocity, from about -1 in the backflow to 2 on the axis, and near 0 far
// from it. Its cone widens with the timestep.
class Jet final : public VolumeSource {
 public:
  explicit Jet(const Index3& shape, uint32_t timestep = 0, uint32_t seed = 1)
      : shape_(shape), timestep_(timestep), seed_(seed) {}

  Index3 shape() const override { return shape_; }
  void read(const IndexBox& box, std::span<float> values) const override;

 private:
  Index3 shape_;
  uint32_t timestep_, seed_;
};

}  // namespace dlvr
