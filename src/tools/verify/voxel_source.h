// Where the reference renderer gets its voxels. Levels are worked out here from their definition, not by volume/voxels.
#pragma once

#include <array>
#include <functional>
#include <memory>
#include <vector>

#include "common/volume/voxels.h"
#include "tools/source/leaf_tree.h"
#include "tools/source/source.h"

namespace dlvr {

// One timestep, at every level. Safe to read from many threads.
class VoxelSource {
 public:
  explicit VoxelSource(const Geometry& geometry, std::string split = "")
      : geometry_(geometry), tree_(geometry, std::move(split)) {}
  virtual ~VoxelSource() = default;

  const Geometry& geometry() const { return geometry_; }
  const LeafTree& tree() const { return tree_; }

  // `at` lies inside the level. The result is not finite where there is no data.
  virtual float voxel(Level level, const Index3& at) const = 0;
  // The same in the field of any tier of the tree.
  virtual float voxel_of_tier(int /*tier*/, Level level, const Index3& at) const { return voxel(level, at); }

 private:
  Geometry geometry_;
  LeafTree tree_;
};

// A whole timestep in memory.
class WholeVolume : public VoxelSource {
 public:
  // `values` runs x fastest.
  WholeVolume(const Geometry& geometry, std::vector<float> values);
  WholeVolume(const Geometry& geometry, const std::function<float(const Index3&)>& value_at);

  float voxel(Level level, const Index3& at) const override { return levels_[level].at(at); }

 private:
  std::array<Voxels, kLevels> levels_;
};

// Reads only the few voxels around each ray, so it serves a volume of any size. Each thread keeps about 2 MB of them.
class LazyVolume : public VoxelSource {
 public:
  LazyVolume(const Geometry& geometry, std::unique_ptr<const VolumeSource> source);

  float voxel(Level level, const Index3& at) const override { return voxel_of_tier(0, level, at); }
  float voxel_of_tier(int tier, Level level, const Index3& at) const override;

 private:
  std::unique_ptr<const VolumeSource> source_;
  uint64_t serial_;  // Tells this volume's voxels from others' in a thread's cache.
};

// A whole volume if it is uniform, fits in `memory_bytes` and so many rays repay it, or else a lazy one.
std::unique_ptr<VoxelSource> voxels_for_rays(const Geometry& geometry, std::unique_ptr<const VolumeSource> source,
                                             double rays, double memory_bytes);

}  // namespace dlvr
