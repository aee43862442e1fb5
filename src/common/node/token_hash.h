#pragma once

#include <filesystem>
#include <string>

namespace dlvr {

// Tokens are random and long, so a plain hash is enough, and comparing hashes leaks nothing through its timing.
std::string hash_of_token(const std::string& token);

// Throws a Fault unless the file has just one word.
std::string hash_of_token_in(const std::filesystem::path& file);

}  // namespace dlvr
