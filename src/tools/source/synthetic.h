#pragma once

#include <map>
#include <memory>
#include <string>

#include "tools/source/source.h"

namespace dlvr {

class SyntheticVolume : public VolumeSource {
 public:
  explicit SyntheticVolume(const Index3& shape, uint32_t timestep = 0, uint32_t seed = 1)
      : shape_(shape), timestep_(timestep), seed_(seed) {}

  Index3 shape() const override { return shape_; }
  bool is_formula() const final { return true; }

 protected:
  Index3 shape_;
  uint32_t timestep_, seed_;
};

// A synthetic supernova: density over about six decades (0.0003 to 2000), with structure down to the voxel. Its shock
// expands with the timestep. A voxel depends on its position alone, and has the same bits on every processor.
class Nova final : public SyntheticVolume {
 public:
  using SyntheticVolume::SyntheticVolume;
  void read(const IndexBox& box, std::span<float> values) const override;
};

// A synthetic cosmic web that fills the volume: density from about 0.02 in the voids, through walls and filaments, to
// thousands in the knots. Its contrast grows with the timestep.
class Web final : public SyntheticVolume {
 public:
  using SyntheticVolume::SyntheticVolume;
  void read(const IndexBox& box, std::span<float> values) const override;
};

// A synthetic turbulent jet along x: its velocity, from about -1 in the backflow to 2 on the axis, and near 0 far
// from it. Its cone widens with the timestep.
class Jet final : public SyntheticVolume {
 public:
  using SyntheticVolume::SyntheticVolume;
  void read(const IndexBox& box, std::span<float> values) const override;
};

struct SyntheticKind {
  std::string field;
  std::unique_ptr<VolumeSource> (*make_source)(const Index3& shape, uint32_t timestep, uint32_t seed);
};

// The volumes that `dlvr synth` can make, by name.
const std::map<std::string, SyntheticKind>& synthetic_kinds();

}  // namespace dlvr
