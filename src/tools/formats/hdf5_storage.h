#pragma once

#include "tools/formats/hdf5_library.h"
#include "tools/formats/volume_file.h"

namespace dlvr::h5 {

// HDF5 fills in what a writer that was stopped never wrote. Throws if there is any such part, unless it reads as no
// data, or the user expects it.
void require_written(hid_t array, Encoding encoding, const ReadOptions& options);

}  // namespace dlvr::h5
