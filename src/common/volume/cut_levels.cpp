#include "common/volume/cut_levels.h"

#include <algorithm>
#include <bit>

#include "common/base/check.h"
#include "common/base/clones.h"
#include "common/base/huge_pages.h"
#include "common/volume/tree_box.h"

namespace dlvr {
namespace {

// Sums and counts of finite voxels. Coarser means come from these, so that no rounded value is averaged again.
struct Sums {
  IndexBox box;
  std::vector<double> total;
  std::vector<int32_t> count;
};

// So many planes at a time, whose sums stay in the cache.
constexpr int kSlabDepth = 1 << kCoarsest;

// Adds cells 2x and 2x + 1 to sums[x], in that order. Fingerprints depend on the order.
template <class Sum, class Cell>
[[gnu::always_inline]] inline void add_pairs(Sum* __restrict sums, int cells, Cell cell) {
  for (ptrdiff_t x = 0; x < cells / 2; ++x) sums[x] = sums[x] + cell(2 * x) + cell(2 * x + 1);
  if (cells % 2 == 1) sums[cells / 2] += cell(cells - 1);
}

// All ones, or zero.
int32_t finite_mask(float value) {
  constexpr int32_t kExponent = 0x7F80'0000;
  return (std::bit_cast<int32_t>(value) & kExponent) != kExponent ? -1 : 0;
}

DLVR_ALSO_FOR("avx2") void add_voxels(const float* row, int size, double* totals, int32_t* counts) {
  add_pairs(totals, size,
            [row](ptrdiff_t x) { return std::bit_cast<float>(std::bit_cast<int32_t>(row[x]) & finite_mask(row[x])); });
  add_pairs(counts, size, [row](ptrdiff_t x) { return -finite_mask(row[x]); });
}

DLVR_ALSO_FOR("avx2") void add_sums(const Sums& sums, int64_t start, double* totals, int32_t* counts) {
  add_pairs(totals, sums.box.size(0), [row = &sums.total[start]](ptrdiff_t x) { return row[x]; });
  add_pairs(counts, sums.box.size(0), [row = &sums.count[start]](ptrdiff_t x) { return row[x]; });
}

// Sums each 2x2x2 cube of `box`, whose low corner is even. add_row(first, totals, counts) adds one of its rows.
template <class AddRow>
void halve(const IndexBox& box, Sums& half, AddRow add_row) {
  for (int axis = 0; axis < 3; ++axis) {
    half.box.low[axis] = box.low[axis] / 2;
    half.box.high[axis] = (box.high[axis] + 1) / 2;
  }
  half.total.resize(half.box.count());
  half.count.resize(half.box.count());
  for (int z = box.low[2]; z < box.high[2]; z += 2) {
    for (int y = box.low[1]; y < box.high[1]; y += 2) {
      const int64_t to = half.box.offset({half.box.low[0], y / 2, z / 2});
      std::fill_n(&half.total[to], half.box.size(0), 0);
      std::fill_n(&half.count[to], half.box.size(0), 0);
      for (int row = 0; row < 4; ++row) {
        const Index3 first{box.low[0], y + row % 2, z + row / 2};
        if (first[1] < box.high[1] && first[2] < box.high[2]) add_row(first, &half.total[to], &half.count[to]);
      }
    }
  }
}

DLVR_ALSO_FOR("avx2") void find_means(const Sums& sums, std::vector<float>& means) {
  means.resize(sums.total.size());
  for (size_t n = 0; n < means.size(); ++n) {
    const auto mean = static_cast<float>(sums.total[n] / std::max(sums.count[n], 1));
    means[n] = sums.count[n] > 0 ? mean : NAN;
  }
}

// Adds what the level has of a slab. That lies in `box`, which `values` fills.
void append(const IndexBox& slab, const IndexBox& box, std::span<const float> values, Voxels& level) {
  const IndexBox both = overlap(slab, level.box);
  if (is_empty(both)) return;
  for (int z = both.low[2]; z < both.high[2]; ++z) {
    for (int y = both.low[1]; y < both.high[1]; ++y) {
      const auto row = values.subspan(box.offset({both.low[0], y, z}), both.size(0));
      level.values.insert(level.values.end(), row.begin(), row.end());
    }
  }
}

}  // namespace

BlockLevels cut_levels(const BlockTree& tree, BlockId block, const IndexBox& box, std::span<const float> values) {
  const IndexBox upload = tree.voxels_of(tree.leaf(block), 0, kUploadMargin);
  DLVR_CHECK(box.contains(upload) && std::ssize(values) == box.count());
  BlockLevels levels;
  for (Level level = 0; level < kLevels; ++level) {
    levels[level] = {level, tree.voxels_of(tree.leaf(block), level, kBorder), {}};
    reserve_huge(levels[level].values, levels[level].box.count());
  }
  std::array<Sums, kLevels> sums;
  std::vector<float> means;
  for (IndexBox slab = upload; slab.low[2] < upload.high[2]; slab.low[2] += kSlabDepth) {
    slab.high[2] = std::min(slab.low[2] + kSlabDepth, upload.high[2]);
    append(slab, box, values, levels[0]);
    halve(slab, sums[1], [&](const Index3& first, double* totals, int32_t* counts) {
      add_voxels(&values[box.offset(first)], slab.size(0), totals, counts);
    });
    for (Level level = 1; level < kLevels; ++level) {
      const Sums& made = sums[level];
      find_means(made, means);
      append(made.box, made.box, means, levels[level]);
      if (level == kCoarsest) break;
      halve(made.box, sums[level + 1], [&](const Index3& first, double* totals, int32_t* counts) {
        add_sums(made, made.box.offset(first), totals, counts);
      });
    }
  }
  for (const Voxels& level : levels) DLVR_CHECK(std::ssize(level.values) == level.box.count());
  return levels;
}

}  // namespace dlvr
