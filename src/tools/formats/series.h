#pragma once

#include "common/protocol/conversion.h"
#include "tools/formats/volume_file.h"

namespace dlvr {

struct StatedByUser {
  bool times = false;  // Which ties each file to its place in the list.
  bool field = false;  // Which says that whatever names the files have mean the same.
};

// Files that make up consecutive timesteps. Only the timesteps in use are open, however many there are.
class FileSeries {
 public:
  // Checks every file, since a saved block cannot be taken back: each can be read, has the first one's shape, position,
  // field and units, and fits float32. If all state their times, they are put in that order.
  FileSeries(const std::vector<std::filesystem::path>& paths, ReadOptions options, unsigned threads,
             StatedByUser stated = {});

  size_t size() const { return timesteps_.size(); }
  std::unique_ptr<VolumeSource> open(size_t timestep) const;

  const Index3& shape() const { return shape_; }
  // Without its array.
  const VolumeFile& first() const { return first_; }
  // Empty unless every file states its time.
  const std::vector<double>& times() const { return times_; }
  const std::vector<std::string>& warnings() const { return warnings_; }

 private:
  struct Place {
    std::filesystem::path path;
    uint32_t timestep = 0;  // Within the file.
    std::optional<double> time;
    std::string time_units;
    std::vector<FileStamp> files;  // As they were when they were checked.
  };

  Kinship require_one_field(const std::filesystem::path& path, const VolumeFile& file);
  void put_in_order(const std::vector<std::filesystem::path>& paths, bool times_are_stated);

  ReadOptions options_;
  std::vector<Place> timesteps_;
  Index3 shape_{};
  VolumeFile first_;
  std::vector<double> times_;
  std::vector<std::string> warnings_;
};

}  // namespace dlvr
