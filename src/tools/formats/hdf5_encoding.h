#pragma once

#include "tools/formats/hdf5_library.h"
#include "tools/source/encoding.h"

namespace dlvr::h5 {

// The type to read an array as: its own, if decode() knows that, and otherwise float64.
hid_t reading_type(hid_t array);

// What numbers of that type mean, by the array's CF attributes and NetCDF's marks for what was never written.
Encoding encoding_of(hid_t array);

}  // namespace dlvr::h5
