// What an HDF5 or NetCDF-4 file says about an array's axes, place and time. Only the plain case is read here: axes in
// the order zyx or xyz, with even coordinates in one unit. Anything else is refused, and left to the Python loader.
#pragma once

#include "tools/formats/hdf5_library.h"
#include "tools/formats/volume_file.h"

namespace dlvr::h5 {

// Where a volume lies in an array of three or more axes.
struct Selection {
  std::vector<hsize_t> start;  // Zero, but for the timestep.
  std::vector<size_t> axes;    // The volume's three, fastest first.
};

// Throws if the file holds something other than whole volumes, such as a list of mesh blocks.
void require_plain_file(hid_t file);

// Fills in the order and directions of the axes, the origin, the spacing and the time.
void read_grid(hid_t array, const Selection& selection, const ReadOptions& options, VolumeFile& volume);

}  // namespace dlvr::h5
