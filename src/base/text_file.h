// Small files: keys, configs and the like. Both throw a Fault that names the file.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace dlvr {

std::string read_text(const std::filesystem::path& file);

// Only the owner can read the file. Readers see the old text or the new one. Creates missing folders. Does not sync.
void write_private_text(const std::filesystem::path& file, std::string_view text);

}  // namespace dlvr
