// The files that a user names on the command line.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace dlvr {

// "-" is the standard input. Throws a bad_input Fault that names the file.
std::string read_input(const std::filesystem::path& path);

// "-", or one of the system's names for it.
bool is_standard_output(const std::filesystem::path& path);

// A failure leaves an earlier file whole, unless it can only be written in place, as in a folder that is closed to the
// user, or if it is another's, or has hard links or an ACL. Does not sync. Throws a std::system_error that names the
// file.
void write_output(const std::filesystem::path& path, std::string_view bytes);

}  // namespace dlvr
