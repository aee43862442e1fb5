#include "tools/source/tally.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "common/base/clones.h"

namespace dlvr {
namespace {

class TalliedSource final : public VolumeSource {
 public:
  TalliedSource(std::unique_ptr<VolumeSource> source, std::shared_ptr<VoxelTally> tally)
      : source_(std::move(source)), tally_(std::move(tally)) {}

  Index3 shape() const override { return source_->shape(); }
  bool is_formula() const override { return source_->is_formula(); }
  void forget_what_was_read() const override { source_->forget_what_was_read(); }
  void read(const IndexBox& box, std::span<float> values) const override {
    source_->read(box, values);
    tally_->add(box, values);
  }

 private:
  std::unique_ptr<VolumeSource> source_;
  std::shared_ptr<VoxelTally> tally_;
};

struct RowCounts {
  int zeros, with_data;
};

// It calls no constructor, since clang 19 leaves out those that only such a function needs.
DLVR_ALSO_FOR("avx2") RowCounts count_in(const float* row, int size) {
  int zeros = 0, with_data = 0;
  for (int n = 0; n < size; ++n) {
    zeros += row[n] == 0 ? 1 : 0;
    with_data += std::isfinite(row[n]) ? 1 : 0;
  }
  return {zeros, with_data};
}

}  // namespace

bool VoxelTally::claim(BlockId block) {
  const std::scoped_lock lock(counting_);
  if (is_counted_[block]) return false;
  is_counted_[block] = true;
  return true;
}

void VoxelTally::add(const IndexBox& box, std::span<const float> values) {
  IndexBox blocks;
  for (int axis = 0; axis < 3; ++axis) {
    blocks.low[axis] = box.low[axis] / geometry_.block;
    blocks.high[axis] = (box.high[axis] + geometry_.block - 1) / geometry_.block;
  }
  for (int64_t n = 0; n < blocks.count(); ++n) {
    const IndexBox block = IndexBox::of(blocks.at(n));
    if (!box.contains(geometry_.voxels_of(block, 0, kUploadMargin)) || !claim(geometry_.block_id(block.low))) continue;
    const IndexBox own = geometry_.voxels_of(block);
    int64_t zeros = 0, with_data = 0;
    for (int32_t z = own.low[2]; z < own.high[2]; ++z) {
      for (int32_t y = own.low[1]; y < own.high[1]; ++y) {
        const auto [row_zeros, row_with_data] = count_in(&values[box.offset({own.low[0], y, z})], own.size(0));
        zeros += row_zeros;
        with_data += row_with_data;
      }
    }
    const std::scoped_lock lock(counting_);
    voxels_ += own.count();
    zeros_ += zeros;
    without_data_ += own.count() - with_data;
  }
}

std::string VoxelTally::shares() const {
  const std::scoped_lock lock(counting_);
  const auto percent = [this](int64_t count) {
    return count == voxels_ ? 100 : std::min(100 * static_cast<double>(count) / static_cast<double>(voxels_), 99.9);
  };
  if (voxels_ == 0) return "no voxels were read";
  return fmt::format("{:.3g}% of the voxels are zero, and {:.3g}% have no data", percent(zeros_),
                     percent(without_data_));
}

std::unique_ptr<VolumeSource> tallied(std::unique_ptr<VolumeSource> source, std::shared_ptr<VoxelTally> tally) {
  return std::make_unique<TalliedSource>(std::move(source), std::move(tally));
}

}  // namespace dlvr
