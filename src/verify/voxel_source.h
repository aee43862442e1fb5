// Where the reference renderer gets its voxels. Levels are worked out here from their definition, not by volume/voxels.
#pragma once

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "volume/geometry.h"

namespace dlvr {

// One timestep, at every level. Safe to read from many threads.
class VoxelSource {
 public:
  explicit VoxelSource(const Geometry& geometry) : geometry_(geometry) {}
  virtual ~VoxelSource() = default;

  const Geometry& geometry() const { return geometry_; }

  // `at` lies inside the level. The result is not finite where there is no data.
  virtual float voxel(Level level, const Index3& at) const = 0;

 private:
  Geometry geometry_;
};

// The mean of the finite values, or NaN if there are none.
float finite_mean(std::span<const float> values);

// All four levels of a box of level-0 voxels, which starts at multiples of 8 and ends at those or the volume's faces.
class Pyramid {
 public:
  Pyramid(const IndexBox& box, std::vector<float> values);

  float voxel(Level level, const Index3& at) const { return values_[level][boxes_[level].offset(at)]; }

 private:
  void reduce_to(Level level);

  std::array<IndexBox, kLevels> boxes_;
  std::array<std::vector<float>, kLevels> values_;
};

// A whole timestep in memory.
class WholeVolume : public VoxelSource {
 public:
  // `values` runs x fastest.
  WholeVolume(const Geometry& geometry, std::vector<float> values);
  WholeVolume(const Geometry& geometry, const std::function<float(const Index3&)>& value_at);

  float voxel(Level level, const Index3& at) const override { return pyramid_.voxel(level, at); }

 private:
  Pyramid pyramid_;
};

}  // namespace dlvr
