#pragma once

#include <filesystem>
#include <memory>

#include "tools/source/stored_array.h"

namespace dlvr {

constexpr std::string_view kNpyMagic = "\x93NUMPY";

// A NumPy file of shape (nz, ny, nx), in either order. Throws a Fault that says what is wrong with any other file.
std::unique_ptr<StoredArray> open_npy(const std::filesystem::path& path);

// nx, ny and nz of an array whose sizes are given slowest axis first. Further axes of length 1 are dropped.
Index3 volume_shape(const std::filesystem::path& path, std::vector<uint64_t> sizes);

}  // namespace dlvr
