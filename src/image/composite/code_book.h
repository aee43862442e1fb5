// The fixed Huffman codes of partial images. docs/internals/partial-images.md says where each is used.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "image/composite/huffman.h"
#include "image/composite/patch.h"

namespace dlvr {

// Several codes for the same symbols. One that is never set has only symbol 0, which takes no bits.
template <int kCodes, int kSymbols, int kLongest>
class CodeFamily {
 public:
  using Counts = std::array<uint32_t, kSymbols>;

  struct Entry {
    uint8_t symbol = 0, length = 0;
  };

  void set(int code, const Counts& counts) {
    const std::vector<Code> codes = huffman_codes(counts, kLongest);
    for (int symbol = 0; symbol < kSymbols; ++symbol) {
      const auto [bits, length] = codes[symbol];
      words_[code * kSymbols + symbol] = length << 16 | bits;
      for (size_t n = bits; length > 0 && n < 1 << kLongest; n += 1 << length) {
        entries_[code][n] = {static_cast<uint8_t>(symbol), static_cast<uint8_t>(length)};
      }
    }
  }

  // At code * kSymbols + symbol: the length, above 16 bits that hold the code word.
  const uint32_t* words() const { return words_.data(); }

  // Any bits begin with some symbol.
  [[gnu::always_inline]] Entry decode(size_t code, uint64_t bits) const {
    return entries_[code][bits % (1 << kLongest)];
  }

 private:
  std::array<uint32_t, kCodes * kSymbols> words_{};
  std::array<std::array<Entry, 1 << kLongest>, kCodes> entries_{};
};

// A group's width is that of its largest magnitude in bits, and is under this.
constexpr int kWidths = 16;

// Groups in the order of sending: the lower frequencies first, so that zeros gather at the end.
constexpr std::array<uint8_t, kGroups> kSendingOrder{0, 1, 4, 2, 5, 8, 3, 6, 9, 12, 7, 10, 13, 11, 14, 15};

// A group's width is coded by the sum of its two neighbours' widths, and by its kind: the first group, which has only
// the last patch's first to go by; the two beside it; others on an edge, whose one neighbour counts twice; and the
// rest.
constexpr int kGroupKinds = 4, kSumsOfWidths = 2 * kWidths;
constexpr int left_of(int group) { return group % kQuadSide > 0 ? group - 1 : std::max(group - kQuadSide, 0); }
constexpr int above(int group) { return group >= kQuadSide ? group - kQuadSide : left_of(group); }
constexpr int kind_of(int group) {
  if (left_of(group) != above(group)) return 3;
  return left_of(group) > 0 ? 2 : group > 0;
}

// The top two bits of four magnitudes are one symbol. It is coded by the group's width, up to 3, and by its role: the
// first half of a group; the second, where the first had the whole width; and the second, where it did not.
constexpr int kTopsSymbols = 256, kTopsWidths = 4, kRoles = 3;

// Tops have one of these bits if they have their group's whole width.
constexpr uint8_t widest_tops(int width) { return width == 1 ? 0x55 : 0xAA; }

constexpr int kCounts = 17;

struct CodeBook {
  CodeFamily<kCounts, kCounts, 8> counts;  // Of groups or of bits, by the last such count.
  CodeFamily<kGroupKinds * kSumsOfWidths, kWidths, 8> widths;
  CodeFamily<kTopsWidths * kRoles, kTopsSymbols, 10> tops;
};

const CodeBook& code_book();

}  // namespace dlvr
