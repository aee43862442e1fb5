// For tests: a block that is large and rough enough for its rounded parts to be far smaller.
#pragma once

#include <cmath>

#include "holder/store/part_copies.h"
#include "holder/store/sample_blocks.h"

namespace dlvr {

// It has two parts, of which the second is cut short.
struct RoughBlock {
  // Its values lie within `spread` of 1.25, but for a few with no data.
  explicit RoughBlock(float spread) {
    std::vector<float> values(geometry.voxels_of(geometry.grid()).count());
    for (size_t n = 0; n < values.size(); ++n) values[n] = 1.25F + spread * (scramble(n) % (1 << 24)) / (1 << 24);
    if (spread > 0) values[7] = NAN, values[8] = -INFINITY, values[9] = -1e-40F, values[10] = -3.3F;
    levels = make_levels(geometry, 0, values);
    *batch.mutable_of() = to_wire(kSampleTimestep);
    *batch.mutable_geometry() = to_wire(geometry);
    key = {kSampleTimestep, 0, add_block(batch, coded, 0, levels)};
  }

  void put_in(Store& store) const {
    put_blocks(store, batch, std::as_bytes(std::span(coded)), [] {});
  }

  wire::CutPart cut(int octant, int bits) const {
    wire::CutPart request;
    add_key(*request.mutable_block(), key);
    *request.mutable_geometry() = to_wire(geometry);
    request.set_octant(octant);
    request.set_bits(bits);
    return request;
  }

  Geometry geometry{{112, 64, 32}, 128};
  BlockLevels levels;
  wire::PutBlocks batch;
  std::string coded;
  BlockKey key;
};

}  // namespace dlvr
