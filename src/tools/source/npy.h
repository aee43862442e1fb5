#pragma once

#include <filesystem>
#include <memory>

#include "tools/source/stored_array.h"

namespace dlvr {

constexpr std::string_view kNpyMagic = "\x93NUMPY";

// A NumPy file of shape (nz, ny, nx), in either order. Throws a Fault that says what is wrong with any other file.
std::unique_ptr<StoredArray> open_npy(const std::filesystem::path& path);

// Of an array in C order, such as one of "<f4". Its length is a multiple of 64.
std::string npy_header(std::string_view type, const std::vector<int32_t>& shape);

}  // namespace dlvr
