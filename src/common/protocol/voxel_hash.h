// A fingerprint finds damage, but other voxels can be made to match it. They cannot be made to match this.
#pragma once

#include <array>
#include <memory>
#include <span>
#include <string_view>

struct evp_md_ctx_st;

namespace dlvr {

// The first half of the SHA-256 of a block's four levels as floats, finest first.
using VoxelHash = std::array<char, 16>;
// Of a block that an earlier release saved, or that a recovery found on one holder, until two have read it.
constexpr VoxelHash kNoVoxelHash{};

// Empty bytes are kNoVoxelHash. Throws a Fault on any other wrong size.
VoxelHash voxel_hash_from_wire(std::string_view bytes);

class VoxelHasher {
 public:
  VoxelHasher();
  void add_level(std::span<const float> values);

  // Each ends its use. The second throws a Fault on a mismatch.
  VoxelHash finish();
  void require(const VoxelHash& expected);

 private:
  std::shared_ptr<evp_md_ctx_st> state_;
};

}  // namespace dlvr
