#include "composite/deflate.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <vector>

#include "composite/bit_stream.h"

namespace dlvr {
namespace {

constexpr int kEndOfBlock = 256, kFirstLength = 257, kSymbols = 285;
constexpr int kLongestCode = 15;
constexpr size_t kWord = sizeof(uint64_t);

// A match takes whole words, and at least two: one costs about as much as its literals.
constexpr size_t kShortestMatch = 2 * kWord, kLongestMatch = 32 * kWord;

using Counts = std::array<uint32_t, kSymbols>;

struct Code {
  uint16_t bits = 0, length = 0;
};
using Codes = std::array<Code, kSymbols>;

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

// Huffman's code lengths for the symbols that occur, of which there are at least two.
Codes huffman_lengths(const Counts& counts) {
  struct TreeNode {
    uint32_t count = 0;
    int symbol = 0;
    size_t parent = 0;
    uint16_t depth = 0;
  };
  std::vector<TreeNode> nodes;
  for (int symbol = 0; symbol < kSymbols; ++symbol) {
    if (counts[symbol] > 0) nodes.push_back({counts[symbol], symbol});
  }
  std::ranges::sort(nodes, {}, &TreeNode::count);

  // Leaves and branches both come in rising order, so the rarest of all heads one of the two.
  const size_t leaves = nodes.size();
  for (size_t leaf = 0, branch = leaves; nodes.size() < 2 * leaves - 1;) {
    TreeNode parent;
    for (int child = 0; child < 2; ++child) {
      const bool leaf_is_rarer = leaf < leaves && (branch == nodes.size() || nodes[leaf].count <= nodes[branch].count);
      TreeNode& rarest = nodes[leaf_is_rarer ? leaf++ : branch++];
      rarest.parent = nodes.size();
      parent.count += rarest.count;
    }
    nodes.push_back(parent);
  }
  Codes codes;
  for (size_t n = nodes.size() - 1; n-- > 0;) {
    nodes[n].depth = nodes[nodes[n].parent].depth + 1;
    if (n < leaves) codes[nodes[n].symbol].length = nodes[n].depth;
  }
  return codes;
}

// DEFLATE sends a code's most significant bit first.
uint16_t reversed(unsigned code, int length) {
  uint16_t bits = 0;
  for (int n = 0; n < length; ++n) bits = bits << 1 | (code >> n & 1);
  return bits;
}

// Rare symbols are counted as ever commoner until no code is too long.
Codes canonical_codes(Counts counts) {
  Codes codes = huffman_lengths(counts);
  for (uint32_t least = 4; std::ranges::max(codes, {}, &Code::length).length > kLongestCode; least *= 2) {
    for (uint32_t& count : counts) count = count > 0 ? std::max(count, least) : 0;
    codes = huffman_lengths(counts);
  }
  unsigned next = 0;
  for (int length = 1; length <= kLongestCode; ++length, next *= 2) {
    for (Code& code : codes) {
      if (code.length == length) code.bits = reversed(next++, length);
    }
  }
  return codes;
}

// Code lengths are sent in four bits each. Of the two distance codes, only the first (one byte back) is used.
void write_header(const Codes& codes, BitWriter& out) {
  constexpr int kDynamicBlock = 0b100, kLengthSymbols = 19, kRepeatSymbols = 3, kDistances = 2;
  out.put(kDynamicBlock, 3);
  out.put(kSymbols - kFirstLength, 5);
  out.put(kDistances - 1, 5);
  out.put(kLengthSymbols - 4, 4);
  for (int n = 0; n < kLengthSymbols; ++n) out.put(n < kRepeatSymbols ? 0 : 4, 3);
  for (const Code& code : codes) out.put(reversed(code.length, 4), 4);
  for (int n = 0; n < kDistances; ++n) out.put(reversed(1, 4), 4);
}

// Returns the end of what it wrote. Variable shifts are much quicker with BMI2.
#if defined(__x86_64__) && !defined(__SANITIZE_THREAD__)  // A clone is chosen before ThreadSanitizer has started.
[[gnu::target_clones("bmi2", "default")]]
#endif
char* write_sequences(std::span<const Sequence> sequences, const Codes& codes, BitWriter out) {
  for (auto [literals, match] : sequences) {
    for (; literals.size() >= 4; literals = literals.subspan(4)) {
      uint64_t bits = 0;
      unsigned length = 0;
#pragma GCC unroll 4
      for (int n = 0; n < 4; ++n) {
        bits |= uint64_t{codes[literals[n]].bits} << length;
        length += codes[literals[n]].length;
      }
      out.put(bits, length);
    }
    for (const uint8_t literal : literals) out.put(codes[literal].bits, codes[literal].length);
    if (match == 0) continue;
    const auto [symbol, extra, extra_bits] = code_of_match(match);
    out.put(codes[symbol].bits | extra << codes[symbol].length, codes[symbol].length + extra_bits + 1);
  }
  out.put(codes[kEndOfBlock].bits, codes[kEndOfBlock].length);
  out.put(0, 3);  // Begins an empty stored block, which pads to a whole byte.
  return out.finish();
}

}  // namespace

std::string deflate_piece(std::span<const uint8_t> bytes) {
  constexpr size_t kMostOverheadBytes = 256;
  const std::vector<Sequence> sequences = find_runs(bytes);
  const Counts counts = count_symbols(sequences);
  const Codes codes = canonical_codes(counts);
  size_t symbol_bits = 0;
  for (int symbol = 0; symbol < kSymbols; ++symbol) symbol_bits += size_t{counts[symbol]} * codes[symbol].length;
  std::string piece(symbol_bits / 8 + sequences.size() + kMostOverheadBytes, '\0');
  BitWriter out(piece.data());
  write_header(codes, out);
  piece.resize(write_sequences(sequences, codes, out) - piece.data());
  return piece.append("\0\0\xFF\xFF", 4);
}

}  // namespace dlvr
