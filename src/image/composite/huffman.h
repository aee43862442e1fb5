// Canonical Huffman codes, as DEFLATE defines them.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

namespace dlvr {

// The bits are in the order of a BitWriter: the first to be sent is the least significant.
struct Code {
  uint16_t bits = 0, length = 0;
};

// A code for each symbol whose count is not 0, of which there are at least two. The same counts always give the same
// codes: the format of partial images relies on it.
std::vector<Code> huffman_codes(std::span<const uint32_t> counts, int longest);

// The lowest `length` bits of `code`, back to front.
uint16_t reversed(unsigned code, int length);

}  // namespace dlvr
