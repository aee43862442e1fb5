// Files that describe themselves, such as HDF5 and BOV, are interpreted by the Python package alone.
// python/dlvr/serving.py has the messages.
#pragma once

#include "tools/formats/series.h"

namespace dlvr {

// Runs $DLVR_PYTHON, or the system's Python, for as long as the series or any of its timesteps is in use. If the
// files are meshes, it hands over.
Series open_series_in_python(const std::vector<std::filesystem::path>& paths, const ReadOptions& options,
                             const Json& stated);

// Replaces this process with the package's own `ingest`, which loads meshes, and gives it the same command line.
[[noreturn]] void hand_over_to_python();

// The package, as an archive that Python can run.
std::string_view reader_zip();

}  // namespace dlvr
