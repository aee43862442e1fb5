// Finds the shares of ranks that wrote nothing: boxes of zeros whose faces lie on an even division of the array. The
// Python package draws the same lines, in metadata/absent_writers.py.
#pragma once

#include <functional>
#include <vector>

#include "common/volume/voxels.h"

namespace dlvr {

// Only a field that varies from cell to cell can show it. Padding at both ends of an axis is no share, nor is a margin
// into which the field fades. The axes are the file's, fastest first.
bool lacks_shares(const Index3& shape, const std::function<std::vector<double>(const IndexBox&)>& read);

}  // namespace dlvr
