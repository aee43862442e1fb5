#include "common/protocol/voxel_hash.h"

#include <openssl/evp.h>

#include <algorithm>

#include "common/base/check.h"
#include "common/protocol/convert.h"

namespace dlvr {

VoxelHash voxel_hash_from_wire(std::string_view bytes) {
  VoxelHash hash{};
  require_wire(bytes.empty() || bytes.size() == hash.size(), "hash");
  std::ranges::copy(bytes, hash.begin());
  return hash;
}

VoxelHasher::VoxelHasher() : state_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  const int status = EVP_DigestInit(state_.get(), EVP_sha256());
  DLVR_CHECK(status == 1);
}

void VoxelHasher::add_level(std::span<const float> values) {
  EVP_DigestUpdate(state_.get(), values.data(), values.size_bytes());
}

VoxelHash VoxelHasher::finish() {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  EVP_DigestFinal(state_.get(), digest.data(), nullptr);
  return voxel_hash_from_wire({reinterpret_cast<const char*>(digest.data()), sizeof(VoxelHash)});
}

void VoxelHasher::require(const VoxelHash& expected) { require_wire(finish() == expected, "copy, with forged voxels"); }

}  // namespace dlvr
