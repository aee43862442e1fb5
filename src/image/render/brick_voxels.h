// A brick's voxels in memory: floats, or half-words where that loses nothing.
#pragma once

#include <bit>
#include <cstring>

#include "common/base/page_pool.h"
#include "common/volume/voxels.h"

namespace dlvr {

// The upper half of a float whose lower half is zero.
using HalfWord = uint16_t;

// Reads either kind, one at a time and with no branch.
class VoxelPointer {
 public:
  VoxelPointer(const std::byte* first, bool has_half_words)
      : word_(has_half_words ? first - sizeof(HalfWord) : first),
        stride_(has_half_words ? sizeof(HalfWord) : sizeof(float)),
        mask_(has_half_words ? 0xFFFF'0000 : 0xFFFF'FFFF) {}

  float operator[](int64_t offset) const {
    uint32_t word = 0;
    std::memcpy(&word, word_ + offset * stride_, sizeof word);
    return std::bit_cast<float>(word & mask_);
  }

 private:
  const std::byte* word_;  // The first voxel ends this little-endian word.
  int64_t stride_;
  uint32_t mask_;
};

// A box of one level's voxels, x fastest.
class BrickVoxels {
 public:
  // They have any values.
  BrickVoxels(Level of_level, const IndexBox& in_box, bool as_half_words)
      : level(of_level), box(in_box), has_half_words(as_half_words), memory_(bytes() + 2 * kPadding) {}

  size_t voxel_bytes() const { return has_half_words ? sizeof(HalfWord) : sizeof(float); }
  size_t bytes() const { return voxel_bytes() * box.count(); }

  // A vector can be read from any of them.
  const std::byte* data() const { return memory_.data() + kPadding; }
  std::byte* data() { return memory_.data() + kPadding; }

  VoxelPointer values() const { return {data(), has_half_words}; }
  float at(const Index3& voxel) const { return values()[box.offset(voxel)]; }

  const Level level;
  const IndexBox box;  // In that level's voxels, counted from the volume's corner.
  const bool has_half_words;

 private:
  static constexpr size_t kPadding = 64;

  PooledVector<std::byte> memory_;
};

}  // namespace dlvr
