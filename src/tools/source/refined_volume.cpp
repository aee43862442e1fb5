#include "tools/source/refined_volume.h"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <utility>

#include "common/volume/tree_box.h"

namespace dlvr {
namespace {

// Fills the voxels of `wanted` from those of a leaf that is so many tiers coarser.
void repeat(const Voxels& coarse, int tiers, const IndexBox& wanted, const IndexBox& box, std::span<float> values) {
  for (int32_t z = wanted.low[2]; z < wanted.high[2]; ++z) {
    for (int32_t y = wanted.low[1]; y < wanted.high[1]; ++y) {
      const int64_t from = coarse.box.offset({0, y >> tiers, z >> tiers}), to = box.offset({0, y, z});
      for (int32_t x = wanted.low[0]; x < wanted.high[0]; ++x) values[to + x] = coarse.values[from + (x >> tiers)];
    }
  }
}

// Threads that need the same split block begin with different children, and so share the work.
int first_octant_of_this_thread() {
  static std::atomic<int> threads = 0;
  thread_local const int first = threads++ % 8;
  return first;
}

}  // namespace

RefinedVolume::RefinedVolume(LeafTree tree, ReadLeaf read_leaf, double memory_bytes)
    : tree_(std::move(tree)), read_leaf_(std::move(read_leaf)), memory_bytes_(memory_bytes) {}

void RefinedVolume::read_tier(int tier, const IndexBox& box, std::span<float> values) const {
  const int edge = tree_.geometry().block;
  IndexBox blocks;
  for (int axis = 0; axis < 3; ++axis)
    blocks.low[axis] = box.low[axis] / edge, blocks.high[axis] = (box.high[axis] - 1) / edge + 1;
  for (int64_t n = 0; n < blocks.count(); ++n) {
    const TierBlock wanted{tier, blocks.at(n)};
    TierBlock place = wanted;
    while (!tree_.has(place)) place = place.parent();
    const Shared block = get(place);
    if (place.tier == tier) {
      copy_overlap(block->voxels.box, block->voxels.values, box, values);
    } else {
      repeat(block->voxels, tier - place.tier, overlap(tree_.voxels_of(wanted), box), box, values);
    }
  }
}

void RefinedVolume::forget_what_was_read() const {
  const std::scoped_lock lock(mutex_);
  by_place_.clear();
  kept_.clear();
  bytes_ = 0;
}

RefinedVolume::Shared RefinedVolume::get(const TierBlock& place) const {
  if (const auto kept = find(place, nullptr); kept.valid()) return kept.get();
  if (const std::optional<BlockId> id = tree_.id_of(place)) {
    const auto read_it = [this, place, id = *id] {
      const IndexBox box = tree_.voxels_of(place);
      Block leaf{{0, box, std::vector<float>(box.count())}};
      read_leaf_(id, tree_, leaf.voxels.values);
      return std::make_shared<const Block>(std::move(leaf));
    };
    return find(place, read_it).get();
  }
  std::array<Shared, 8> children;
  for (int n = 0; n < 8; ++n) {
    const int octant = (first_octant_of_this_thread() + n) % 8;
    if (tree_.is_in_volume(place.child(octant))) children[octant] = get(place.child(octant));
  }
  // The kept future outlives its making, and must not hold on to the children.
  auto average = [this, place, children = std::move(children)]() mutable {
    return std::make_shared<const Block>(mean_of(place, std::exchange(children, {})));
  };
  return find(place, std::move(average)).get();
}

// The first thread to get the result makes it, and the others wait. Without `make`, it is only looked up.
std::shared_future<RefinedVolume::Shared> RefinedVolume::find(const TierBlock& place,
                                                              std::function<Shared()> make) const {
  const std::scoped_lock lock(mutex_);
  if (const auto found = by_place_.find(place); found != by_place_.end()) {
    kept_.splice(kept_.begin(), kept_, found->second);
    return found->second->block;
  }
  if (!make) return {};
  while (!kept_.empty() && static_cast<double>(bytes_) > memory_bytes_) {
    bytes_ -= kept_.back().bytes;
    by_place_.erase(kept_.back().place);
    kept_.pop_back();
  }
  const size_t bytes = tree_.voxels_of(place).count() * (sizeof(float) + (tree_.id_of(place) ? 0 : 2 * sizeof(double)));
  kept_.push_front({place, std::async(std::launch::deferred, std::move(make)).share(), bytes});
  by_place_[place] = kept_.begin();
  bytes_ += bytes;
  return kept_.front().block;
}

RefinedVolume::Block RefinedVolume::mean_of(const TierBlock& place, std::span<const Shared> children) const {
  const IndexBox box = tree_.voxels_of(place);
  const auto count = static_cast<size_t>(box.count());
  Block mean{{0, box, std::vector<float>(count)}, std::vector<double>(count), std::vector<double>(count)};
  const double volume = 0.125 * (1 << std::ranges::count(shape(), 1));  // Of a child's voxel.
  for (const Shared& child : children) {
    if (!child) continue;
    const IndexBox& fine = child->voxels.box;
    const bool is_leaf = child->shares.empty();
    size_t from = 0;
    for (int32_t z = fine.low[2]; z < fine.high[2]; ++z) {
      for (int32_t y = fine.low[1]; y < fine.high[1]; ++y) {
        const int64_t row = box.offset({0, y / 2, z / 2});
        for (int32_t x = fine.low[0]; x < fine.high[0]; ++x, ++from) {
          const float value = child->voxels.values[from];
          if (!std::isfinite(value)) continue;
          mean.shares[row + x / 2] += volume * (is_leaf ? 1 : child->shares[from]);
          mean.sums[row + x / 2] += volume * (is_leaf ? value : child->sums[from]);
        }
      }
    }
  }
  for (size_t n = 0; n < count; ++n)
    mean.voxels.values[n] = mean.shares[n] > 0 ? static_cast<float>(mean.sums[n] / mean.shares[n]) : NAN;
  return mean;
}

}  // namespace dlvr
