#include "common/volume/leaf_cut.h"

#include <cmath>
#include <cstring>

namespace dlvr {
namespace {

struct Mean {
  void add(float value, double volume) {
    if (!std::isfinite(value)) return;
    sum += value * volume;
    weight += volume;
  }
  float value() const { return weight > 0 ? static_cast<float>(sum / weight) : NAN; }

  double sum = 0, weight = 0;
};
constexpr size_t kFloatsPerMean = sizeof(Mean) / sizeof(float);

// One for each cube of 2^shift voxels that `part` meets. `values` fill `box`.
std::vector<Mean> means_of(const IndexBox& box, std::span<const float> values, const IndexBox& part, int shift,
                           double volume) {
  const IndexBox cubes = rescaled(part, -shift);
  std::vector<Mean> means(cubes.count());
  for (int32_t z = part.low[2]; z < part.high[2]; ++z) {
    for (int32_t y = part.low[1]; y < part.high[1]; ++y) {
      const float* value = &values[box.offset({part.low[0], y, z})];
      Mean* const row = &means[cubes.offset({cubes.low[0], y >> shift, z >> shift})];
      for (int32_t x = part.low[0]; x < part.high[0]; ++x) row[(x >> shift) - cubes.low[0]].add(*value++, volume);
    }
  }
  return means;
}

std::vector<float> rounded(std::span<const Mean> means) {
  std::vector<float> values(means.size());
  std::ranges::transform(means, values.begin(), &Mean::value);
  return values;
}

}  // namespace

std::vector<BlockId> leaves_meeting(const BlockTree& tree, const LevelBox& box) {
  std::vector<BlockId> leaves;
  tree.for_each_leaf_in(box.tier, box.blocks(tree.geometry()), [&](BlockId id, const TreeBox& leaf) {
    if (leaf.tier <= box.tier || !is_empty(LeafCut(tree, id, box).source())) leaves.push_back(id);
  });
  return leaves;
}

LeafCut::LeafCut(const BlockTree& tree, BlockId leaf, const LevelBox& box) : box_level_(box.level) {
  const TreeBox block = tree.leaf(leaf);
  finer_by_ = block.tier - box.tier;
  if (finer_by_ <= 0) level_ = static_cast<Level>(std::max(box.level + finer_by_, 0));
  const int shift = finer_by_ + box.level - level_;  // From the box's voxels to those that are read.
  const IndexBox own = tree.voxels_of(block, level_);
  leaf_bytes_ = own.count() * sizeof(float);
  target_ = overlap(rescaled(own, -shift), box.voxels);
  if (!is_empty(target_)) source_ = overlap(rescaled(target_, shift), own);
  voxel_share_ = voxel_share(tree.geometry(), block.tier);
  is_fragment_ = finer_by_ > 0 && (int64_t{1} << shift) > tree.geometry().block;
}

size_t LeafCut::bytes() const {
  if (is_empty(source_)) return 0;
  if (is_fragment_) return rescaled(source_, -finer_by_).count() * sizeof(Mean);
  return (finer_by_ > 0 ? target_ : source_).count() * sizeof(float);
}

void LeafCut::append(const Voxels& stored, std::vector<float>& cuts) const {
  const size_t start = cuts.size();
  cuts.resize(start + bytes() / sizeof(float));
  const std::span cut = std::span(cuts).subspan(start);
  if (finer_by_ <= 0 || cut.empty()) return copy_overlap(stored.box, stored.values, source_, cut);
  const std::vector<Mean> means = means_of(stored.box, stored.values, source_, finer_by_, voxel_share_);
  if (is_fragment_) {
    std::memcpy(cut.data(), means.data(), cut.size_bytes());
    return;
  }
  const IndexBox of_tier = rescaled(source_, -finer_by_);
  std::ranges::copy(rounded(means_of(of_tier, rounded(means), of_tier, box_level_, 1)), cut.begin());
}

void BoxPaste::add(BlockId leaf, std::span<const float>& cuts) {
  const LeafCut cut(tree_, leaf, box_);
  const std::span values = cuts.first(cut.bytes() / sizeof(float));
  cuts = cuts.subspan(values.size());
  if (cut.is_fragment_) {
    const std::scoped_lock lock(mutex_);
    fragments_[leaf].assign(values.begin(), values.end());
    return;
  }
  const int shift = -(cut.finer_by_ + box_.level);
  const IndexBox& target = cut.target_;
  if (shift <= 0) return copy_overlap(target, values, box_.voxels, values_);
  for (int32_t z = target.low[2]; z < target.high[2]; ++z) {
    for (int32_t y = target.low[1]; y < target.high[1]; ++y) {
      const float* const row = &values[cut.source_.offset({cut.source_.low[0], y >> shift, z >> shift})];
      float* to = &values_[box_.voxels.offset({target.low[0], y, z})];
      for (int32_t x = target.low[0]; x < target.high[0]; ++x) *to++ = row[(x >> shift) - cut.source_.low[0]];
    }
  }
}

void BoxPaste::finish() {
  std::map<Index3, Mean> of_tier, of_box;
  for (const auto& [leaf, floats] : fragments_) {
    const LeafCut cut(tree_, leaf, box_);
    const IndexBox met = rescaled(cut.source_, -cut.finer_by_);
    for (int64_t n = 0; n < met.count(); ++n) {
      std::array<float, kFloatsPerMean> bytes{};
      std::copy_n(&floats[n * kFloatsPerMean], kFloatsPerMean, bytes.begin());
      const auto more = std::bit_cast<Mean>(bytes);
      Mean& mean = of_tier[met.at(n)];
      mean = {mean.sum + more.sum, mean.weight + more.weight};
    }
  }
  for (const auto& [voxel, mean] : of_tier) of_box[rescaled(IndexBox::of(voxel), -box_.level).low].add(mean.value(), 1);
  for (const auto& [voxel, mean] : of_box) values_[box_.voxels.offset(voxel)] = mean.value();
}

}  // namespace dlvr
