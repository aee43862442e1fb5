#include "formats/series.h"

#include <fmt/format.h>

#include "source/raw.h"

namespace dlvr {

FileSeries::FileSeries(const std::vector<std::filesystem::path>& paths, ReadOptions options, unsigned threads)
    : options_(std::move(options)), first_(open_volume_file(paths.front(), options_)) {
  shape_ = first_.array->shape();
  first_.array.reset();
  for (const std::filesystem::path& path : paths) {
    const VolumeFile file = open_volume_file(path, options_);
    if (file.array->shape() != shape_) {
      throw bad_file(path, fmt::format("it has {} voxels, but {} has {}", fmt::join(file.array->shape(), " x "),
                                       paths.front().string(), fmt::join(shape_, " x ")));
    }
    if (file.origin != first_.origin || file.spacing != first_.spacing || file.units != first_.units) {
      throw bad_file(path, fmt::format("its origin, spacing or units are not those of {}", paths.front().string()));
    }
    if (file.time) times_.push_back(*file.time);
    for (uint32_t timestep = 0; timestep < file.timesteps; ++timestep) timesteps_.push_back({path, timestep});
  }
  if (times_.size() != size()) times_.clear();
  for (const auto& [path, timestep] : timesteps_) {
    require_fits_float32(*open_volume_file(path, options_, timestep).array, path, threads);
  }
}

std::unique_ptr<VolumeSource> FileSeries::open(size_t timestep) const {
  const Place& place = timesteps_.at(timestep);
  auto array = open_volume_file(place.path, options_, place.timestep).array;
  if (array->shape() != shape_) throw bad_file(place.path, "it has changed since the upload began");
  return array;
}

}  // namespace dlvr
