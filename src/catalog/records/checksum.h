// Every value in the catalog ends with a checksum of its key and its content. See docs/internals/formats.md.
#pragma once

#include <string>

namespace dlvr {

enum class Integrity {
  intact,
  unchecked,  // It has no checksum: 0.2.0 wrote it, or the damage is in the checksum's tag.
  damaged,
};

void append_checksum(const std::string& key, std::string& value);
Integrity integrity_of(const std::string& key, const std::string& value);
// Leaves a value that has none as it is.
void remove_checksum(std::string& value);

}  // namespace dlvr
