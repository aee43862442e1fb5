#pragma once

#include <filesystem>
#include <memory>

#include "tools/source/stored_array.h"

namespace dlvr {

constexpr std::string_view kNpyMagic = "\x93NUMPY";

// A NumPy file of shape (nz, ny, nx), in either order. Throws a Fault that says what is wrong with any other file.
std::unique_ptr<StoredArray> open_npy(const std::filesystem::path& path);

}  // namespace dlvr
