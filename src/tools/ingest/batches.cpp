#include "tools/ingest/batches.h"

#include <algorithm>
#include <map>
#include <tuple>

#include "common/protocol/copy.h"

namespace dlvr {
namespace {

// Both in voxels. A batch's blocks lie within one slab across z.
constexpr int kClumpSide = 64;
constexpr int kSlabDepth = 128;
constexpr int kLeavesLikeASlab = 4096;  // Leaves that are near in the list are near in space.

int slab_of(const BlockTree& tree, BlockId block) {
  if (!tree.is_uniform()) return static_cast<int>(block / kLeavesLikeASlab);
  return tree.leaf(block).at[2] * tree.geometry().block / kSlabDepth;
}

IndexBox blocks_around(const BlockTree& tree, std::span<const BlockId> blocks) {
  IndexBox around = IndexBox::of(tree.leaf(blocks.front()).at);
  for (const BlockId block : blocks) {
    const Index3 at = tree.leaf(block).at;
    for (int axis = 0; axis < 3; ++axis) {
      around.low[axis] = std::min(around.low[axis], at[axis]);
      around.high[axis] = std::max(around.high[axis], at[axis] + 1);
    }
  }
  return around;
}

}  // namespace

std::vector<BlockId> blocks_of_share(const BlockTree& tree, int cube_edge, JobShare share) {
  IndexBox cubes = tree.geometry().grid();
  for (int32_t& size : cubes.high) size = (size + cube_edge - 1) / cube_edge;
  const int64_t count = tree.is_uniform() ? cubes.count() : tree.leaf_count();
  std::vector<BlockId> blocks;
  tree.for_each_leaf([&](BlockId block, const TreeBox& leaf) {
    const auto [x, y, z] = leaf.at;
    const int64_t place = tree.is_uniform() ? cubes.offset({x / cube_edge, y / cube_edge, z / cube_edge}) : block;
    if (place * share.count / count == share.index) blocks.push_back(block);
  });
  return blocks;
}

std::vector<Clump> clump(const BlockTree& tree, std::span<const BlockId> blocks, int length) {
  const int edge = std::max(1, kClumpSide / tree.geometry().block);
  std::map<std::pair<BlockId, int>, Clump> by_corner_and_tier;
  for (const BlockId block : blocks) {
    const TreeBox group = tree.leaf(block).group(edge);
    by_corner_and_tier[{tree.id_of(group), group.tier}].push_back(block);
  }
  std::vector<Clump> clumps;
  clumps.reserve(by_corner_and_tier.size());
  int joined = 0;
  BlockId next_in_row = 0;
  for (auto& [key, members] : by_corner_and_tier) {
    const bool follows = tree.is_uniform() && key.first == next_in_row && tree.leaf(key.first).at[0] >= edge;
    if (!follows || joined == length) {
      clumps.emplace_back();
      joined = 0;
    }
    clumps.back().insert(clumps.back().end(), members.begin(), members.end());
    ++joined;
    next_in_row = key.first + edge;
  }
  return clumps;
}

IndexBox upload_box(const BlockTree& tree, std::span<const BlockId> blocks) {
  return tree.geometry(tree.leaf(blocks.front()).tier).voxels_of(blocks_around(tree, blocks), 0, kUploadMargin);
}

std::vector<UploadBatch> make_batches(const BlockTree& tree, std::span<const Destination> destinations) {
  using Key = std::tuple<std::array<HolderId, kCopies>, std::vector<HolderId>, int>;
  std::map<Key, std::vector<BlockId>> by_replicas_and_slab;
  for (auto [block, replicas, have_it] : destinations) {
    std::ranges::sort(replicas);
    by_replicas_and_slab[{replicas, have_it, slab_of(tree, block)}].push_back(block);
  }
  std::vector<UploadBatch> batches;
  for (const auto& [key, blocks] : by_replicas_and_slab) {
    const UploadBatch empty{.replicas = std::get<0>(key), .have_it = std::get<1>(key)};
    batches.push_back(empty);
    size_t count = 0;
    for (Clump& members : clump(tree, blocks)) {
      if (batches.back().bytes >= kBatchBytes || count + members.size() > kBatchBlocks) {
        batches.push_back(empty);
        count = 0;
      }
      count += members.size();
      for (const BlockId block : members) {
        const TreeBox leaf = tree.leaf(block);
        batches.back().bytes += stored_bytes(tree.geometry(leaf.tier), IndexBox::of(leaf.at));
      }
      batches.back().clumps.push_back(std::move(members));
    }
  }
  std::ranges::sort(batches, {}, [](const UploadBatch& batch) { return batch.clumps.front().front(); });
  return batches;
}

}  // namespace dlvr
