#include "tools/source/source.h"

#include "common/base/check.h"
#include "common/base/huge_pages.h"

namespace dlvr {

void VolumeSource::read_tier(int tier, const IndexBox& box, std::span<float> values) const {
  DLVR_CHECK(tier == 0);
  read(box, values);
}

Voxels read_voxels(const VolumeSource& source, const IndexBox& box, int tier) {
  Voxels voxels{.box = box};
  reserve_huge(voxels.values, box.count());
  voxels.values.resize(box.count());
  source.read_tier(tier, box, voxels.values);
  return voxels;
}

BlockLevels read_levels(const VolumeSource& source, const Geometry& geometry, BlockId block) {
  const IndexBox box = geometry.voxels_of(IndexBox::of(geometry.block_at(block)), 0, kUploadMargin);
  return make_levels(geometry, block, read_voxels(source, box).values);
}

}  // namespace dlvr
