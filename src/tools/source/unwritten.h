// Writers that size their file first leave zeros where they have not been yet. The Python package draws the same lines,
// in metadata/unwritten.py.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "common/volume/voxels.h"

namespace dlvr {

// Whether the bytes from `start` up to `end` have a hole that is no background. A writer that skips its background
// stores no whole block of zeros, but many zeros around its field.
bool has_unwritten_hole(int file, uint64_t start, uint64_t end, int value_bytes);

// Whether a field that has no background gives way to planes of zeros, up to the array's end. The axes are the file's,
// fastest first.
bool breaks_off(const Index3& shape, const std::function<std::vector<double>(const IndexBox&)>& read);

}  // namespace dlvr
