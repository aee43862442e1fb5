// The framing of packed stripes: a header of 12 bytes, and then the pixels.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

namespace dlvr {

static_assert(std::endian::native == std::endian::little);

constexpr int kStripeFormatVersion = 5;

// Fields run from the least significant bit up.
struct [[gnu::packed]] StripeHeader {
  uint32_t version : 3;
  uint32_t index : 9;
  uint32_t first_column : 10;
  uint32_t last_column : 10;
  uint64_t body_bytes : 23;
  uint64_t thrifty : 1;
  uint64_t code_bytes : 20;  // The body's first part.
  uint64_t tops_bytes : 20;  // Its second.

  int columns() const { return static_cast<int>(last_column) - static_cast<int>(first_column) + 1; }
};
static_assert(sizeof(StripeHeader) == 12);

struct PackedStripe {
  StripeHeader header;
  std::string_view body;
};

// Takes the first stripe off `packed`, if a whole one is there.
inline std::optional<PackedStripe> take_stripe(std::string_view& packed) {
  StripeHeader header;
  if (packed.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, packed.data(), sizeof header);
  if (packed.size() - sizeof header < header.body_bytes) return std::nullopt;
  const PackedStripe stripe{header, packed.substr(sizeof header, header.body_bytes)};
  packed.remove_prefix(sizeof header + header.body_bytes);
  return stripe;
}

}  // namespace dlvr
