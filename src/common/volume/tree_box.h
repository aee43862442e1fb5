#pragma once

#include <algorithm>
#include <bit>

#include "common/volume/geometry.h"

namespace dlvr {

// No side of a tier may pass 2^30 voxels, so a side of 2 can be refined this often. Parts lie one step deeper.
constexpr int kMaxTier = 29, kMaxDepth = kMaxTier + 1;

// A cube of the octree that runs through a dataset's blocks, and the tier whose voxels fill it. Tier k has voxels 2^k
// times as fine as the dataset's own. The cube is
//   a block of that tier                if depth == tier,
//   a part (an eighth) of such a block  if depth == tier + 1,
//   a group of them, such as a region   if depth < tier.
// It may reach past the volume. A BlockTree gives its voxels, its bounds and its id.
struct TreeBox {
  static TreeBox block(const Index3& at, int tier = 0) {
    return {at, static_cast<int16_t>(tier), static_cast<int16_t>(tier)};
  }

  bool is_part() const { return depth > tier; }
  // Which octant of the next larger cube it is: px + 2 py + 4 pz.
  int octant_number() const { return (at[0] & 1) | (at[1] & 1) << 1 | (at[2] & 1) << 2; }

  // An eighth of it, with the same voxels. A block's octants are its parts.
  TreeBox octant(int number) const {
    return {{2 * at[0] + (number & 1), 2 * at[1] + (number >> 1 & 1), 2 * at[2] + (number >> 2)},
            static_cast<int16_t>(depth + 1),
            tier};
  }
  // The block of the next tier that fills an octant of this block.
  TreeBox child(int number) const { return block(octant(number).at, tier + 1); }

  // The cube that holds it at a depth that is no greater than its own.
  TreeBox ancestor(int at_depth) const {
    const int up = std::min(depth - at_depth, kMaxDepth);
    return {{at[0] >> up, at[1] >> up, at[2] >> up}, static_cast<int16_t>(at_depth), tier};
  }
  // The aligned cube of `edge` blocks that holds it. `edge` is a power of two, and 1 gives a part's block.
  TreeBox group(int edge) const { return ancestor(tier - std::countr_zero(static_cast<unsigned>(edge))); }
  // The smallest cube that holds both. It has this one's tier.
  TreeBox joined_with(const TreeBox& other) const {
    const int shared = std::min(depth, other.depth);
    const Index3 a = ancestor(shared).at, b = other.ancestor(shared).at;
    return ancestor(shared - std::bit_width(static_cast<unsigned>((a[0] ^ b[0]) | (a[1] ^ b[1]) | (a[2] ^ b[2]))));
  }
  // In space, whatever their tiers.
  bool contains(const TreeBox& other) const { return other.depth >= depth && other.ancestor(depth).at == at; }

  // The places of the cubes at any depth that it meets, inside the volume or not.
  IndexBox places_at(int at_depth) const {
    if (at_depth == depth) return IndexBox::of(at);
    if (at_depth < depth) return IndexBox::of(ancestor(at_depth).at);
    // A large group can reach past all numbers, though no volume does.
    const auto scaled = [&](int64_t place) {
      return static_cast<int32_t>(std::min(place << (at_depth - depth), int64_t{1} << kMaxDepth));
    };
    return {{scaled(at[0]), scaled(at[1]), scaled(at[2])}, {scaled(at[0] + 1), scaled(at[1] + 1), scaled(at[2] + 1)}};
  }

  Index3 at{};        // Among the cubes of its depth, from the volume's low corner.
  int16_t depth = 0;  // Its edge is 2^-depth times that of a block of tier 0.
  int16_t tier = 0;
  bool operator==(const TreeBox&) const = default;
};

// Which octant of a block: px + 2 py + 4 pz, where each is 1 for the upper half.
using Part = int8_t;
constexpr Part kWholeBlock = -1;
constexpr int kLeastBlockWithParts = 32;

inline Part part_of(const TreeBox& box) { return box.is_part() ? static_cast<Part>(box.octant_number()) : kWholeBlock; }

// Blocks of one tier that lie side by side, or parts of such blocks.
struct TreeRange {
  static TreeRange of(const TreeBox& box) { return {IndexBox::of(box.at), box.depth, box.tier}; }

  bool is_of_parts() const { return depth > tier; }
  TreeBox box_at(const Index3& place) const { return {place, depth, tier}; }
  TreeBox first() const { return box_at(places.low); }

  IndexBox places;
  int16_t depth = 0, tier = 0;  // As in TreeBox.
  bool operator==(const TreeRange&) const = default;
};

inline IndexBox overlap(IndexBox box, const IndexBox& other) {
#pragma GCC unroll 3
  for (int axis = 0; axis < 3; ++axis) {
    box.low[axis] = std::max(box.low[axis], other.low[axis]);
    box.high[axis] = std::max(box.low[axis], std::min(box.high[axis], other.high[axis]));
  }
  return box;
}

inline bool is_empty(const IndexBox& box) { return box.size(0) <= 0 || box.size(1) <= 0 || box.size(2) <= 0; }

}  // namespace dlvr
