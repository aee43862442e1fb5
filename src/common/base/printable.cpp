#include "common/base/printable.h"

#include <fmt/core.h>

namespace dlvr {

std::string printable(std::string_view text) {
  const auto byte_at = [&](size_t n) { return n < text.size() ? static_cast<unsigned char>(text[n]) : 0; };
  std::string shown;
  for (size_t n = 0; n < text.size(); ++n) {
    const bool is_c1 = byte_at(n) == 0xC2 && (byte_at(n + 1) & 0xE0) == 0x80;
    if (is_c1) ++n;
    if (is_c1 || byte_at(n) < 0x20 || byte_at(n) == 0x7F) {
      shown += fmt::format("\\x{:02x}", byte_at(n));
    } else {
      shown += text[n];
    }
  }
  return shown;
}

}  // namespace dlvr
