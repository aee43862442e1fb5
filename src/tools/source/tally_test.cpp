#include "tools/source/tally.h"

#include <gtest/gtest.h>

#include <cmath>

namespace dlvr {
namespace {

// A tenth of it is zero, and a twentieth has no data.
class Layers final : public VolumeSource {
 public:
  Index3 shape() const override { return {10, 70, 100}; }
  void read(const IndexBox& box, std::span<float> values) const override {
    for (int64_t n = 0; n < box.count(); ++n) {
      const auto [x, y, z] = box.at(n);
      values[n] = z / 10 == 6 ? 0.0F : 1.0F;
      if (z < 25 && y < 14) values[n] = x % 2 == 0 ? NAN : INFINITY;
    }
  }
};

TEST(VoxelTally, CountsEachVoxelOnceHoweverOftenItIsRead) {
  const Geometry geometry{.shape = Layers().shape(), .block = 16};
  const auto tally = std::make_shared<VoxelTally>(geometry);
  const auto source = tallied(std::make_unique<Layers>(), tally);
  read_levels(*source, geometry, 0);
  EXPECT_EQ(tally->shares(), "0% of the voxels are zero, and 87.5% have no data");
  for (BlockId block = 0; block < geometry.block_count(); ++block) read_levels(*source, geometry, block);
  read_voxels(*source, {{}, geometry.shape});
  EXPECT_EQ(tally->shares(), "10% of the voxels are zero, and 5% have no data");
}

}  // namespace
}  // namespace dlvr
