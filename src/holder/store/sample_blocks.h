// For tests: blocks of a small volume with partial blocks at its far faces.
#pragma once

#include "common/protocol/convert.h"
#include "holder/store/answers.h"

namespace dlvr {

inline const Geometry kSampleGeometry{{90, 40, 21}, 16};
constexpr TimestepKey kSampleTimestep{77, 3};

// Different variants have different voxels, as racing uploads do.
inline float sample_value(const Index3& at, int variant) {
  return at[0] + 100.F * at[1] + 1e4F * at[2] + 0.5F * variant;
}

inline BlockLevels sample_levels(BlockId block, int variant = 0) {
  const IndexBox box = kSampleGeometry.voxels_of(IndexBox::of(kSampleGeometry.block_at(block)), 0, kUploadMargin);
  std::vector<float> upload(box.count());
  for (int64_t n = 0; n < box.count(); ++n) upload[n] = sample_value(box.at(n), variant);
  return make_levels(kSampleGeometry, block, upload);
}

struct SampleBatch {
  explicit SampleBatch(const std::vector<BlockId>& blocks, int variant = 0, TimestepKey of = kSampleTimestep) {
    *message.mutable_of() = to_wire(of);
    *message.mutable_geometry() = to_wire(kSampleGeometry);
    for (const BlockId block : blocks) {
      keys.push_back({of, block, add_block(message, voxels, block, sample_levels(block, variant))});
    }
  }

  void put_in(Store& store) const {
    put_blocks(store, message, std::as_bytes(std::span(voxels)), [] {});
  }

  wire::BlockSet set() const {
    wire::BlockSet set;
    for (const BlockKey& key : keys) add_key(set, key);
    return set;
  }

  wire::PutBlocks message;
  std::string voxels;
  std::vector<BlockKey> keys;
};

}  // namespace dlvr
