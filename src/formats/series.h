#pragma once

#include "formats/volume_file.h"

namespace dlvr {

// Files that make up consecutive timesteps. Only the timestep in use is open, however many there are.
class FileSeries {
 public:
  // Checks every file, since a saved block cannot be taken back: each can be read, has the first one's shape, position
  // and units, and fits float32.
  FileSeries(const std::vector<std::filesystem::path>& paths, ReadOptions options, unsigned threads);

  size_t size() const { return timesteps_.size(); }
  std::unique_ptr<VolumeSource> open(size_t timestep) const;

  const Index3& shape() const { return shape_; }
  // Without its array.
  const VolumeFile& first() const { return first_; }
  // Empty unless every file states its time.
  const std::vector<double>& times() const { return times_; }

 private:
  struct Place {
    std::filesystem::path path;
    uint32_t timestep = 0;  // Within the file.
  };

  ReadOptions options_;
  std::vector<Place> timesteps_;
  Index3 shape_{};
  VolumeFile first_;
  std::vector<double> times_;
};

}  // namespace dlvr
