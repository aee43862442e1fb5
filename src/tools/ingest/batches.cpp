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

IndexBox blocks_around(const Geometry& geometry, std::span<const BlockId> blocks) {
  IndexBox around = IndexBox::of(geometry.block_at(blocks.front()));
  for (const BlockId block : blocks) {
    const Index3 at = geometry.block_at(block);
    for (int axis = 0; axis < 3; ++axis) {
      around.low[axis] = std::min(around.low[axis], at[axis]);
      around.high[axis] = std::max(around.high[axis], at[axis] + 1);
    }
  }
  return around;
}

}  // namespace

std::vector<BlockId> blocks_of_share(const Geometry& geometry, int cube_edge, JobShare share) {
  IndexBox cubes = geometry.grid();
  for (int32_t& size : cubes.high) size = (size + cube_edge - 1) / cube_edge;
  std::vector<BlockId> blocks;
  for (BlockId block = 0; block < geometry.block_count(); ++block) {
    const auto [x, y, z] = geometry.block_at(block);
    const int64_t cube = cubes.offset({x / cube_edge, y / cube_edge, z / cube_edge});
    if (cube * share.count / cubes.count() == share.index) blocks.push_back(block);
  }
  return blocks;
}

std::vector<Clump> clump(const Geometry& geometry, std::span<const BlockId> blocks) {
  const int edge = std::max(1, kClumpSide / geometry.block);
  std::map<BlockId, Clump> by_corner;
  for (const BlockId block : blocks) {
    by_corner[geometry.block_id(geometry.cell_around(geometry.block_at(block), edge).low)].push_back(block);
  }
  std::vector<Clump> clumps;
  clumps.reserve(by_corner.size());
  for (auto& [corner, members] : by_corner) clumps.push_back(std::move(members));
  return clumps;
}

IndexBox upload_box(const Geometry& geometry, std::span<const BlockId> blocks) {
  return geometry.voxels_of(blocks_around(geometry, blocks), 0, kUploadMargin);
}

std::vector<UploadBatch> make_batches(const Geometry& geometry, std::span<const Destination> destinations) {
  using Key = std::tuple<std::array<HolderId, kCopies>, std::vector<HolderId>, int>;
  std::map<Key, std::vector<BlockId>> by_replicas_and_slab;
  for (auto [block, replicas, have_it] : destinations) {
    std::ranges::sort(replicas);
    by_replicas_and_slab[{replicas, have_it, geometry.block_at(block)[2] * geometry.block / kSlabDepth}].push_back(
        block);
  }
  std::vector<UploadBatch> batches;
  for (const auto& [key, blocks] : by_replicas_and_slab) {
    const UploadBatch empty{.replicas = std::get<0>(key), .have_it = std::get<1>(key)};
    batches.push_back(empty);
    size_t count = 0;
    for (Clump& members : clump(geometry, blocks)) {
      if (batches.back().bytes >= kBatchBytes || count + members.size() > kBatchBlocks) {
        batches.push_back(empty);
        count = 0;
      }
      count += members.size();
      for (const BlockId block : members) {
        batches.back().bytes += stored_bytes(geometry, IndexBox::of(geometry.block_at(block)));
      }
      batches.back().clumps.push_back(std::move(members));
    }
  }
  std::ranges::sort(batches, {}, [](const UploadBatch& batch) { return batch.clumps.front().front(); });
  return batches;
}

}  // namespace dlvr
