#pragma once

#include "formats/volume_file.h"

namespace dlvr {

bool is_hdf5(const std::filesystem::path& path);

// HDF5 and NetCDF-4, with the CF attributes for missing and packed values. Of `options` it reads `array` and
// `first_axis_is_time`.
VolumeFile open_hdf5(const std::filesystem::path& path, const ReadOptions& options, uint32_t timestep);

}  // namespace dlvr
