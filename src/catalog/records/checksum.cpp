#include "catalog/records/checksum.h"

#include <string_view>

#include "common/base/hash.h"

namespace dlvr {
namespace {

// Protobuf's tag for a fixed64 with a high field number, so a message still parses with its checksum on. It is a byte
// longer than it need be: a gateway of 0.2.0 that changes a record keeps the stale checksum as an unknown field, but
// writes the tag without that byte, and the record then counts as having no checksum.
constexpr std::string_view kTag("\xF9\xFF\xFF\xFF\x00", 5);
constexpr size_t kTrailerBytes = kTag.size() + sizeof(uint64_t);

std::string trailer_for(const std::string& key, std::string_view content) {
  const uint64_t sum = checksum(std::as_bytes(std::span(content)), checksum(std::as_bytes(std::span(key))));
  return std::string(kTag).append(reinterpret_cast<const char*>(&sum), sizeof sum);
}

bool has_trailer(std::string_view value) {
  return value.size() >= kTrailerBytes && value.substr(value.size() - kTrailerBytes).starts_with(kTag);
}

}  // namespace

void append_checksum(const std::string& key, std::string& value) { value += trailer_for(key, value); }

Integrity integrity_of(const std::string& key, const std::string& value) {
  if (!has_trailer(value)) return Integrity::unchecked;
  const std::string_view content(value.data(), value.size() - kTrailerBytes);
  return value.ends_with(trailer_for(key, content)) ? Integrity::intact : Integrity::damaged;
}

void remove_checksum(std::string& value) {
  if (has_trailer(value)) value.resize(value.size() - kTrailerBytes);
}

}  // namespace dlvr
