#pragma once

#include <filesystem>
#include <memory>
#include <string_view>

#include "common/base/fault.h"
#include "tools/source/stored_array.h"

namespace dlvr {

// An array that fills a file but for a header and a trailer. A file of any other length is refused.
std::unique_ptr<StoredArray> open_raw(const std::filesystem::path& path, const ArrayLayout& layout,
                                      uint64_t header_bytes = 0, uint64_t trailer_bytes = 0);

// The Fault for a file that cannot be read as a volume.
Fault bad_file(const std::filesystem::path& path, std::string_view problem);

}  // namespace dlvr
