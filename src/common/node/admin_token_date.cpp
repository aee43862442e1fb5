#include "common/node/admin_token_date.h"

#include <fmt/core.h>

#include <fstream>
#include <sstream>

#include "common/base/hash.h"
#include "common/base/text_file.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;

uint64_t checksum_of_token(const fs::path& file) {
  std::string token;
  std::istringstream(read_text(file)) >> token;
  return checksum(std::as_bytes(std::span(token)));
}

}  // namespace

fs::path date_note_of(const fs::path& token_file) { return token_file.string() + ".date"; }

std::optional<std::chrono::nanoseconds> noted_date_of(const fs::path& token_file) {
  std::ifstream note(date_note_of(token_file));
  uint64_t token = 0;
  int64_t date_ns = 0;
  if (!(note >> token >> date_ns) || token != checksum_of_token(token_file)) return std::nullopt;
  return std::chrono::nanoseconds(date_ns);
}

void note_date_of(const fs::path& token_file, std::chrono::nanoseconds date) {
  write_private_text(date_note_of(token_file), fmt::format("{} {}\n", checksum_of_token(token_file), date.count()));
}

}  // namespace dlvr
