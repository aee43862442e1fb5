// The field jumps where leaves of two tiers meet. docs/figures.md says how surfaces stay closed there.
#pragma once

#include "common/volume/block_tree.h"

namespace dlvr {

// What lies beyond each face of a leaf, or of a part of one.
struct TierFaces {
  enum Beyond : uint8_t { kAlike, kCoarser, kFiner };

  static TierFaces of(const BlockTree& tree, const TreeBox& box);

  Beyond beyond(int axis, bool is_high) const { return static_cast<Beyond>(bits >> shift(axis, is_high) & 3); }
  void set(int axis, bool is_high, Beyond what) {
    bits = static_cast<uint16_t>((bits & ~(3 << shift(axis, is_high))) | what << shift(axis, is_high));
  }

  uint16_t bits = 0;

 private:
  static int shift(int axis, bool is_high) { return 4 * axis + 2 * is_high; }
};

}  // namespace dlvr
