// The files that a user names on the command line.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace dlvr {

// "-" is the standard input. Throws a bad_input Fault that names the file.
std::string read_input(const std::filesystem::path& path);

// "-" is the standard output. Throws a std::system_error that names the file.
void write_output(const std::filesystem::path& path, std::string_view bytes);

}  // namespace dlvr
