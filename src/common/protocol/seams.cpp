#include "common/protocol/seams.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "common/base/hash.h"
#include "common/protocol/convert.h"
#include "common/protocol/seams.pb.h"
#include "common/volume/block_tree.h"

namespace dlvr {
namespace {

// The root mean square by which rounded margins may differ, in steps of float32.
constexpr double kRoundingSteps = 4;

// Its place among all floats, so that faint values count as much as bright ones. All kinds of "no data" are alike.
uint64_t steps_from_zero(float value) {
  if (!std::isfinite(value)) return uint64_t{1} << 32;
  const uint64_t steps = std::bit_cast<uint32_t>(std::abs(value));
  return value < 0 ? -steps : steps;
}

// `pair` is the same for both blocks, and `is_lower` is not.
void add_shared(const Voxels& own, const IndexBox& other, uint64_t pair, bool is_lower, SeamSums& seams) {
  const IndexBox both = overlap(own.box, other);
  uint64_t counter = scramble(pair * kLevels + own.level);
  for (int z = both.low[2]; z < both.high[2]; ++z) {
    for (int y = both.low[1]; y < both.high[1]; ++y) {
      for (const float value : std::span(own.values).subspan(own.box.offset({both.low[0], y, z}), both.size(0))) {
        const uint64_t steps = is_lower ? steps_from_zero(value) : -steps_from_zero(value);
        const uint64_t signs = scramble(counter++);
        for (size_t n = 0; n < seams.sums.size(); ++n) seams.sums[n] += (2 * (signs >> n & 1) - 1) * steps;
        const uint64_t hash = scramble(signs + steps_from_zero(value));
        seams.digest += is_lower ? hash : -hash;
      }
    }
  }
}

// At level 0, across faces.
double shared_voxels(const Geometry& geometry) {
  const auto voxels = static_cast<double>(IndexBox{{}, geometry.shape}.count());
  double shared = 0;
  for (int axis = 0; axis < 3; ++axis)
    shared += 2 * kBorder * (geometry.grid().size(axis) - 1) * voxels / geometry.shape[axis];
  return shared;
}

}  // namespace

SeamSums& SeamSums::operator+=(const SeamSums& other) {
  for (size_t n = 0; n < sums.size(); ++n) sums[n] += other.sums[n];
  blocks += other.blocks;
  digest += other.digest;
  return *this;
}

SeamSums seam_sums(const BlockTree& tree, BlockId block, const BlockLevels& levels) {
  SeamSums seams{.blocks = 1};
  for (const BlockId other : tree.neighbours(block)) {
    if (tree.leaf(other).tier != tree.leaf(block).tier) continue;
    const uint64_t pair = uint64_t{std::min(block, other)} << 32 | std::max(block, other);
    for (Level level = 0; level < kLevels; ++level)
      add_shared(levels[level], tree.voxels_of(tree.leaf(other), level, kBorder), pair, block < other, seams);
  }
  return seams;
}

bool shows_seams(const BlockTree& tree, const SeamSums& all, Margins margins) {
  if (all.blocks != tree.leaf_count()) return false;
  if (margins == Margins::exact && all.digest != 0) return true;
  if (!tree.is_uniform()) return all.digest != 0;  // No release that kept only the sums had splits.
  double mean_square = 0;
  for (const uint64_t sum : all.sums)
    mean_square += std::pow(static_cast<double>(static_cast<int64_t>(sum)), 2) / static_cast<double>(all.sums.size());
  return mean_square > kRoundingSteps * kRoundingSteps * shared_voxels(tree.geometry());
}

wire::SeamSums to_wire(const SeamSums& seams) {
  wire::SeamSums message;
  message.mutable_sums()->Add(seams.sums.begin(), seams.sums.end());
  message.set_blocks(seams.blocks);
  message.set_digest(seams.digest);
  return message;
}

SeamSums from_wire(const wire::SeamSums& message) {
  SeamSums seams{.blocks = message.blocks(), .digest = message.digest()};
  if (seams.blocks == 0) return seams;
  require_wire(message.sums_size() == std::ssize(seams.sums), "sums of seams");
  std::ranges::copy(message.sums(), seams.sums.begin());
  return seams;
}

}  // namespace dlvr
