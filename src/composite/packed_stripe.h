// The framing of packed stripes: a header of 64 bits, and then the pixels.
#pragma once

#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

namespace dlvr {

static_assert(std::endian::native == std::endian::little);

constexpr int kStripeFormatVersion = 3;
constexpr int kDithers = 512;

// Fields run from the least significant bit up.
struct StripeHeader {
  uint64_t version : 3;
  uint64_t index : 9;
  uint64_t first_column : 10;
  uint64_t last_column : 10;
  uint64_t precision : 4;
  uint64_t dither : 9;
  uint64_t body_bytes : 19;

  int columns() const { return static_cast<int>(last_column) - static_cast<int>(first_column) + 1; }
};
static_assert(sizeof(StripeHeader) == 8);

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
