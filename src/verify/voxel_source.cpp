#include "verify/voxel_source.h"

#include <algorithm>

#include "base/check.h"

namespace dlvr {
namespace {

std::vector<float> tabulate(const IndexBox& box, const std::function<float(const Index3&)>& value_at) {
  std::vector<float> values(box.count());
  for (int64_t n = 0; n < box.count(); ++n) values[n] = value_at(box.at(n));
  return values;
}

}  // namespace

float finite_mean(std::span<const float> values) {
  double total = 0, count = 0;
  for (const float value : values) {
    if (!std::isfinite(value)) continue;
    total += value;
    ++count;
  }
  return count > 0 ? static_cast<float>(total / count) : NAN;
}

Pyramid::Pyramid(const IndexBox& box, std::vector<float> values) : boxes_{box}, values_{std::move(values)} {
  DLVR_CHECK(std::ssize(values_[0]) == box.count());
  for (Level level = 1; level < kLevels; ++level) reduce_to(level);
}

void Pyramid::reduce_to(Level level) {
  const int edge = 1 << level;
  const IndexBox& fine = boxes_[0];
  for (int axis = 0; axis < 3; ++axis) {
    boxes_[level].low[axis] = fine.low[axis] / edge;
    boxes_[level].high[axis] = (fine.high[axis] + edge - 1) / edge;
  }
  std::vector<float> cube;
  values_[level] = tabulate(boxes_[level], [&](const Index3& at) {
    cube.clear();
    const int x = at[0] * edge, row_length = std::min(edge, fine.high[0] - x);
    for (int z = at[2] * edge; z < std::min((at[2] + 1) * edge, fine.high[2]); ++z) {
      for (int y = at[1] * edge; y < std::min((at[1] + 1) * edge, fine.high[1]); ++y) {
        std::copy_n(&values_[0][fine.offset({x, y, z})], row_length, std::back_inserter(cube));
      }
    }
    return finite_mean(cube);
  });
}

WholeVolume::WholeVolume(const Geometry& geometry, std::vector<float> values)
    : VoxelSource(geometry), pyramid_({{}, geometry.shape}, std::move(values)) {}

WholeVolume::WholeVolume(const Geometry& geometry, const std::function<float(const Index3&)>& value_at)
    : WholeVolume(geometry, tabulate({{}, geometry.shape}, value_at)) {}

}  // namespace dlvr
