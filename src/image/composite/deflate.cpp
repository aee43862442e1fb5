#include "image/composite/deflate.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <vector>

#include "common/base/clones.h"
#include "image/composite/bit_stream.h"
#include "image/composite/huffman.h"

namespace dlvr {
namespace {

constexpr int kEndOfBlock = 256, kFirstLength = 257, kSymbols = 285;
constexpr int kLongestCode = 14;  // So that four go in one write.
constexpr size_t kWord = sizeof(uint64_t);

// A match takes whole words, and at least two: one costs about as much as its literals.
constexpr size_t kShortestMatch = 2 * kWord, kLongestMatch = 32 * kWord;

using Counts = std::array<uint32_t, kSymbols>;

using Codes = std::span<const Code>;

// Some literals, and then a match that repeats the last of them, unless its length is 0.
struct Sequence {
  std::span<const uint8_t> literals;
  size_t match = 0;
};

struct LengthCode {
  int symbol;
  unsigned extra, extra_bits;
};

LengthCode code_of_match(size_t length) {
  const auto above_least = static_cast<unsigned>(length - 3),
             extra_bits = static_cast<unsigned>(std::bit_width(above_least)) - 3;
  return {static_cast<int>(kFirstLength + 4 * extra_bits + (above_least >> extra_bits)),
          above_least % (1 << extra_bits), extra_bits};
}

bool is_zero(const uint8_t* bytes, size_t count) {
  constexpr std::array<uint8_t, kShortestMatch + 1> kZeros{};
  return std::memcmp(bytes, kZeros.data(), count) == 0;
}

std::vector<Sequence> find_runs(std::span<const uint8_t> bytes) {
  std::vector<Sequence> sequences;
  size_t written = 0;
  for (size_t at = kWord; at + kShortestMatch <= bytes.size();) {
    if (!is_zero(&bytes[at - 1], kShortestMatch + 1)) {
      at += kWord;
      continue;
    }
    size_t match = kShortestMatch;
    while (match < kLongestMatch && at + match + kWord <= bytes.size() && is_zero(&bytes[at + match], kWord))
      match += kWord;
    sequences.push_back({bytes.subspan(written, at - written), match});
    written = at += match;
  }
  sequences.push_back({bytes.subspan(written)});
  return sequences;
}

// Neighbouring bytes are often equal, and in one table each would wait for the last one's store.
Counts count_symbols(std::span<const Sequence> sequences) {
  std::array<Counts, kWord> tables{};
  for (auto [literals, match] : sequences) {
    for (; literals.size() >= kWord; literals = literals.subspan(kWord)) {
#pragma GCC unroll 8
      for (size_t n = 0; n < kWord; ++n) ++tables[n][literals[n]];
    }
    for (const uint8_t literal : literals) ++tables[0][literal];
    ++tables[0][match > 0 ? code_of_match(match).symbol : kEndOfBlock];
  }
  for (size_t n = 1; n < kWord; ++n) std::ranges::transform(tables[0], tables[n], tables[0].begin(), std::plus());
  return tables[0];
}

// Code lengths are sent in four bits each. Of the two distance codes, only the first (one byte back) is used.
void write_header(Codes codes, BitWriter& out) {
  constexpr int kDynamicBlock = 0b100, kLengthSymbols = 19, kRepeatSymbols = 3, kDistances = 2;
  out.put_short(kDynamicBlock, 3);
  out.put_short(kSymbols - kFirstLength, 5);
  out.put_short(kDistances - 1, 5);
  out.put_short(kLengthSymbols - 4, 4);
  for (int n = 0; n < kLengthSymbols; ++n) out.put_short(n < kRepeatSymbols ? 0 : 4, 3);
  for (const Code& code : codes) out.put_short(reversed(code.length, 4), 4);
  for (int n = 0; n < kDistances; ++n) out.put_short(reversed(1, 4), 4);
}

// Returns the end of what it wrote. Variable shifts are much quicker with BMI2.
DLVR_ALSO_FOR("bmi2")
char* write_sequences(std::span<const Sequence> sequences, Codes codes, BitWriter out) {
  for (auto [literals, match] : sequences) {
    for (; literals.size() >= 4; literals = literals.subspan(4)) {
      uint64_t bits = 0;
      unsigned length = 0;
#pragma GCC unroll 4
      for (int n = 0; n < 4; ++n) {
        bits |= uint64_t{codes[literals[n]].bits} << length;
        length += codes[literals[n]].length;
      }
      out.put_short(bits, length);
    }
    for (const uint8_t literal : literals) out.put_short(codes[literal].bits, codes[literal].length);
    if (match == 0) continue;
    const auto [symbol, extra, extra_bits] = code_of_match(match);
    out.put_short(codes[symbol].bits | extra << codes[symbol].length, codes[symbol].length + extra_bits + 1);
  }
  out.put_short(codes[kEndOfBlock].bits, codes[kEndOfBlock].length);
  out.put_short(0, 3);  // Begins an empty stored block, which pads to a whole byte.
  return out.finish();
}

}  // namespace

std::string deflate_piece(std::span<const uint8_t> bytes) {
  constexpr size_t kMostOverheadBytes = 256;
  const std::vector<Sequence> sequences = find_runs(bytes);
  const Counts counts = count_symbols(sequences);
  const std::vector<Code> codes = huffman_codes(counts, kLongestCode);
  size_t symbol_bits = 0;
  for (int symbol = 0; symbol < kSymbols; ++symbol) symbol_bits += size_t{counts[symbol]} * codes[symbol].length;
  std::string piece(symbol_bits / 8 + sequences.size() + kMostOverheadBytes, '\0');
  BitWriter out(piece.data());
  write_header(codes, out);
  piece.resize(write_sequences(sequences, codes, out) - piece.data());
  return piece.append("\0\0\xFF\xFF", 4);
}

}  // namespace dlvr
