#include "keeper/saving.h"

#include <fmt/format.h>

#include "keeper/recording.h"
#include "keeper/spreader.h"
#include "net/parallel.h"
#include "protocol/convert.h"
#include "store/copy.h"
#include "volume/cut_levels.h"

namespace dlvr {
namespace {

// As much as the largest single block with its margin.
constexpr int64_t kMaxUploadVoxels = int64_t{272} * 272 * 272;
constexpr int64_t kMaxUploadBlocks = 512;

// The blocks of an upload that lie in one placement cube, and so share their homes.
struct PreparedBlocks {
  CubeId cube = 0;
  wire::PutBlocks put;
  Attachment voxels;
  std::vector<BlockChange> changes;
};

IndexBox blocks_between(const Geometry& geometry, BlockId first, BlockId last) {
  require_block(geometry, first);
  require_block(geometry, last);
  const IndexBox blocks{geometry.block_at(first), IndexBox::of(geometry.block_at(last)).high};
  if (std::min({blocks.size(0), blocks.size(1), blocks.size(2)}) < 1) {
    throw Fault(FaultKind::bad_input, "bad_block", "a box runs from its lowest block to its highest, along each axis");
  }
  if (blocks.count() > kMaxUploadBlocks || geometry.voxels_of(blocks, 0, kUploadMargin).count() > kMaxUploadVoxels) {
    throw Fault(
        FaultKind::too_large, "too_large",
        fmt::format("a box may have {} blocks, and {} voxels with its margin", kMaxUploadBlocks, kMaxUploadVoxels));
  }
  return blocks;
}

std::vector<PreparedBlocks> prepare(const TimestepKey& timestep, const Geometry& geometry, const Cubes& cubes,
                                    const IndexBox& blocks, const std::string& upload) {
  std::map<CubeId, std::vector<BlockId>> by_cube;
  for (int64_t n = 0; n < blocks.count(); ++n) {
    const BlockId block = geometry.block_id(blocks.at(n));
    by_cube[cubes.of(block)].push_back(block);
  }
  const std::span values(reinterpret_cast<const float*>(upload.data()), upload.size() / sizeof(float));
  std::vector<PreparedBlocks> all;
  for (const auto& [cube, members] : by_cube) {
    PreparedBlocks& prepared = all.emplace_back(PreparedBlocks{.cube = cube});
    *prepared.put.mutable_of() = to_wire(timestep);
    *prepared.put.mutable_geometry() = to_wire(geometry);
    std::string voxels;
    for (const BlockId block : members) {
      const BlockLevels levels = cut_levels(geometry, block, geometry.voxels_of(blocks, 0, kUploadMargin), values);
      prepared.changes.push_back({.block = block,
                                  .fingerprint = add_block(prepared.put, voxels, block, levels),
                                  .summary = summarize(geometry, block, levels)});
    }
    prepared.voxels = Attachment::of(std::move(voxels));
  }
  return all;
}

Fault other_content(BlockId block) {
  return {FaultKind::conflict, "other_content", fmt::format("block {} is already saved with other content", block)};
}

// Throws if a block is saved with other content.
void leave_out_saved(const Ledger& ledger, std::vector<BlockChange>& changes) {
  std::erase_if(changes, [&](const BlockChange& change) {
    if (!is_saved(ledger.homes()[change.block])) return false;
    if (ledger.fingerprints()[change.block] != change.fingerprint) throw other_content(change.block);
    return true;
  });
}

Async<> save_cube(Context& context, DatasetPtr dataset, uint32_t timestep, PreparedBlocks prepared, Homes wished) {
  std::vector<BlockChange> changes = std::move(prepared.changes);
  const uint64_t seed = seed_of({dataset->id, timestep}, prepared.cube);
  const auto spreader = std::make_shared<Spreader>(context, std::move(prepared.put), prepared.voxels, wished, seed);
  while (!changes.empty()) {
    const Homes homes = co_await spreader->spread();
    for (BlockChange& change : changes) change.homes = homes;
    const std::vector<Recorded> results = co_await confirm_and_record(context, dataset, timestep, changes);
    std::vector<BlockChange> unrecorded;
    for (size_t n = 0; n < changes.size(); ++n) {
      if (results[n].conflict) throw other_content(changes[n].block);
      if (!results[n].done()) unrecorded.push_back(changes[n]);
      for (const HolderId holder : results[n].unconfirmed) spreader->reject(holder);
    }
    changes = std::move(unrecorded);
  }
}

}  // namespace

size_t upload_bytes(const Geometry& geometry, BlockId first, BlockId last) {
  return geometry.voxels_of(blocks_between(geometry, first, last), 0, kUploadMargin).count() * sizeof(float);
}

Async<> save_blocks(Context& context, Layouts& layouts, DatasetPtr dataset, uint32_t timestep, BlockId first,
                    BlockId last, std::string upload) {
  const Geometry& geometry = dataset->description.geometry;
  if (const size_t expected = upload_bytes(geometry, first, last); upload.size() != expected) {
    throw Fault(FaultKind::bad_input, "bad_input",
                fmt::format("body: this block with its margin has {} bytes, not {}", expected, upload.size()));
  }
  const Cubes cubes(geometry, dataset->cluster_edge);
  const IndexBox blocks = blocks_between(geometry, first, last);
  const auto work = [&] {
    return prepare({dataset->id, timestep}, geometry, cubes, blocks, std::exchange(upload, {}));
  };
  std::vector<PreparedBlocks> prepared = co_await run_on(context.workers, work);

  const Ledger ledger = co_await context.ledger(dataset, timestep);
  for (PreparedBlocks& cube : prepared) leave_out_saved(ledger, cube.changes);
  std::erase_if(prepared, [](const PreparedBlocks& cube) { return cube.changes.empty(); });
  if (prepared.empty()) co_return;
  const std::shared_ptr<const Layout> layout = co_await layouts.get(dataset, timestep);
  const std::function save = [&](size_t n) -> Async<> {
    const Homes wished = layout->wished_homes(ledger, cubes, prepared[n].cube);
    co_await save_cube(context, dataset, timestep, std::move(prepared[n]), wished);
  };
  co_await for_each_index(prepared.size(), prepared.size(), save);
}

}  // namespace dlvr
