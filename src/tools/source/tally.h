#pragma once

#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "tools/source/source.h"

namespace dlvr {

// Counts the zeros and the voxels without data in one timestep's blocks, as an upload reads them. Only the user can
// tell true zeros from those that a writer left in a file.
class VoxelTally {
 public:
  explicit VoxelTally(const Geometry& geometry) : geometry_(geometry), is_counted_(geometry.block_count()) {}

  // Counts each block that lies in `box` with its margin, unless it has been counted. From any thread.
  void add(const IndexBox& box, std::span<const float> values);

  // As the Python package says it.
  std::string shares() const;

 private:
  bool claim(BlockId block);

  const Geometry geometry_;
  mutable std::mutex counting_;
  std::vector<bool> is_counted_;
  int64_t voxels_ = 0, zeros_ = 0, without_data_ = 0;
};

// A source that adds whatever is read of it to the tally.
std::unique_ptr<VolumeSource> tallied(std::unique_ptr<VolumeSource> source, std::shared_ptr<VoxelTally> tally);

}  // namespace dlvr
