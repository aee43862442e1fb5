#pragma once

#include <span>
#include <string_view>

#include "common/volume/voxels.h"

namespace dlvr {

// One timestep's level-0 voxels, from a file or a formula. Any number of threads may read at once, and a voxel has
// the same bits whichever box it is read in.
class VolumeSource {
 public:
  virtual ~VolumeSource() = default;

  virtual Index3 shape() const = 0;

  // Two formulas that differ do so nearly everywhere, so a sample tells them apart.
  virtual bool is_formula() const { return false; }

  // Later reads go to its files again, if it has kept any of them in memory.
  virtual void forget_what_was_read() const {}

  // Fills `values` with `box`, which lies inside the volume, x fastest. Throws a Fault if a file cannot be read.
  virtual void read(const IndexBox& box, std::span<float> values) const = 0;

  // A refined timestep's tree, in the digits of the API. Empty for a uniform one.
  virtual std::string_view split() const { return {}; }

  // Like read(), from the field of a tier of that tree.
  virtual void read_tier(int tier, const IndexBox& box, std::span<float> values) const;
};

Voxels read_voxels(const VolumeSource& source, const IndexBox& box, int tier = 0);

// The four levels of a block, as an upload of it would store them.
BlockLevels read_levels(const VolumeSource& source, const Geometry& geometry, BlockId block);

}  // namespace dlvr
