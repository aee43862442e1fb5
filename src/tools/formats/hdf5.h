#pragma once

#include "tools/formats/volume_file.h"

namespace dlvr {

bool is_hdf5(const std::filesystem::path& path);

// HDF5 and NetCDF-4, with their coordinates and times, and the CF attributes for missing and packed values.
VolumeFile open_hdf5(const std::filesystem::path& path, const ReadOptions& options, uint32_t timestep);

}  // namespace dlvr
