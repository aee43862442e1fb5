#pragma once

#include <filesystem>
#include <string>

namespace dlvr {

// Tokens are random and long, so a plain hash is enough, and comparing hashes leaks nothing through its timing.
std::string hash_of_token(const std::string& token);

// Of the file's first word. Throws a Fault if it has none.
std::string hash_of_token_in(const std::filesystem::path& file);

}  // namespace dlvr
