// A note beside an admin token's file of when the token was written, since a copy of the file may lose its time.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

namespace dlvr {

std::filesystem::path date_note_of(const std::filesystem::path& token_file);

// Since the epoch. Nothing, unless there is a note, and it is of this token.
std::optional<std::chrono::nanoseconds> noted_date_of(const std::filesystem::path& token_file);

void note_date_of(const std::filesystem::path& token_file, std::chrono::nanoseconds date);

}  // namespace dlvr
