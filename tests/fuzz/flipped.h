#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

namespace dlvr {

// The fuzzer could not guess checksums and sizes that agree, so its input says which bits of a good sample to flip.
template <class Bytes>
std::vector<uint8_t> flipped(const Bytes& good, std::span<const uint8_t> flips) {
  const auto* first = reinterpret_cast<const uint8_t*>(good.data());
  std::vector<uint8_t> bytes(first, first + good.size());
  for (size_t n = 0; n < std::min(bytes.size(), flips.size()); ++n) bytes[n] ^= flips[n];
  return bytes;
}

}  // namespace dlvr
