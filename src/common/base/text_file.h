// Small files: keys, configs and the like. These throw a Fault that names the file.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace dlvr {

std::string read_text(const std::filesystem::path& file);

// Only the owner can read the file. Readers see the old text or the new one, even after a power cut: sync its folder to
// be sure of the new one. Creates missing folders.
void write_private_text(const std::filesystem::path& file, std::string_view text);

// Makes a file's contents, or a folder's list of names, survive a power cut.
void sync_file(const std::filesystem::path& file);

// Makes the folder and all that is in it survive a power cut.
void sync_folder(const std::filesystem::path& folder);

}  // namespace dlvr
