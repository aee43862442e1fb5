#include "image/composite/huffman.h"

#include <algorithm>

namespace dlvr {
namespace {

// Huffman's code lengths for the symbols that occur, of which there are at least two.
std::vector<Code> huffman_lengths(std::span<const uint32_t> counts) {
  struct TreeNode {
    uint32_t count = 0;
    int symbol = 0;
    size_t parent = 0;
    uint16_t depth = 0;
  };
  std::vector<TreeNode> nodes;
  for (int symbol = 0; symbol < std::ssize(counts); ++symbol) {
    if (counts[symbol] > 0) nodes.push_back({counts[symbol], symbol});
  }
  std::ranges::sort(nodes, {}, [](const TreeNode& node) { return uint64_t{node.count} << 32 | node.symbol; });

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
  std::vector<Code> codes(counts.size());
  for (size_t n = nodes.size() - 1; n-- > 0;) {
    nodes[n].depth = nodes[nodes[n].parent].depth + 1;
    if (n < leaves) codes[nodes[n].symbol].length = nodes[n].depth;
  }
  return codes;
}

}  // namespace

uint16_t reversed(unsigned code, int length) {
  uint16_t bits = 0;
  for (int n = 0; n < length; ++n) bits = bits << 1 | (code >> n & 1);
  return bits;
}

// Rare symbols are counted as ever commoner until no code is too long.
std::vector<Code> huffman_codes(std::span<const uint32_t> counts, int longest) {
  std::vector<Code> codes = huffman_lengths(counts);
  for (uint32_t least = 4; std::ranges::max(codes, {}, &Code::length).length > longest; least *= 2) {
    std::vector<uint32_t> raised(counts.begin(), counts.end());
    for (uint32_t& count : raised) count = count > 0 ? std::max(count, least) : 0;
    codes = huffman_lengths(raised);
  }
  unsigned next = 0;
  for (int length = 1; length <= longest; ++length, next *= 2) {
    for (Code& code : codes) {
      if (code.length == length) code.bits = reversed(next++, length);
    }
  }
  return codes;
}

}  // namespace dlvr
