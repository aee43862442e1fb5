#pragma once

#include <array>
#include <map>
#include <vector>

#include "common/protocol/frame.h"

namespace dlvr {

// What a picture is drawn with: a level or kMissing for each block, or for each of its parts, and the voxels' bits.
class Detail {
 public:
  // Of whole blocks, by their ids.
  Detail(std::vector<Level> levels, int bits = kEveryBit) : levels_(std::move(levels)), bits_(bits) {}

  // What is not listed is missing. The manifest has passed check_listing().
  Detail(const Manifest& manifest, BlockId block_count) : levels_(block_count, kMissing), bits_(manifest.bits) {
    for (size_t row = 0; row < manifest.ids.size(); ++row)
      set(manifest.ids[row], manifest.part(row), manifest.levels[row]);
  }

  // With any part but kWholeBlock, the block is from then on drawn in parts, of which the others begin as missing.
  void set(BlockId block, Part part, Level level) {
    if (part == kWholeBlock) {
      levels_[block] = level;
      return;
    }
    const auto [found, is_new] = parts_.try_emplace(block);
    if (is_new) found->second.fill(kMissing);
    found->second[part] = level;
  }

  size_t block_count() const { return levels_.size(); }
  bool is_in_parts(BlockId block) const { return parts_.contains(block); }
  Level level(BlockId block, Part part) const { return part == kWholeBlock ? levels_[block] : parts_.at(block)[part]; }
  int bits() const { return bits_; }
  bool operator==(const Detail&) const = default;

 private:
  std::vector<Level> levels_;
  std::map<BlockId, std::array<Level, 8>> parts_;
  int bits_;
};

}  // namespace dlvr
