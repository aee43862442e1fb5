#include "holder/bricks.h"

#include <spdlog/spdlog.h>

#include "base/fault.h"
#include "render/brick.h"

namespace dlvr {
namespace {

// Two of the largest bricks, and a few others.
constexpr size_t kMostSpareBytes = 160 << 20;

// A large brick's memory, which goes to the spares once the read is given up or the brick is gone.
struct LargeRead {
  std::shared_ptr<SpareBuffers> spares;
  PartialRead partial;
  std::optional<Brick> brick;

  // A brick grows by a voxel at each face of the volume.
  LargeRead(std::shared_ptr<SpareBuffers> from, const Fetch& fetch) : spares(std::move(from)) {
    const size_t full_bytes = full_brick_bytes(fetch.geometry, fetch.key.region, fetch.key.level);
    partial.values = spares->take(std::min(full_bytes, fetch.bytes + fetch.bytes / 16) / sizeof(float));
  }
  LargeRead(const LargeRead&) = delete;
  LargeRead& operator=(const LargeRead&) = delete;
  ~LargeRead() { spares->give(std::move(brick ? brick->voxels.values : partial.values)); }
};

ItemKey item_of(const BrickKey& key) {
  if (key.region) return RegionKey{key.of, key.region, key.corner, key.fingerprint};
  return BlockKey{key.of, key.corner, key.fingerprint};
}

Loaded loaded(std::shared_ptr<const Brick> brick) {
  const size_t bytes = memory_bytes(*brick);
  return {std::move(brick), bytes};
}

}  // namespace

BrickReader::BrickReader(Store& store, Shelf& shelf)
    : store_(store),
      shelf_(shelf),
      spares_(std::make_shared<SpareBuffers>(std::min(kMostSpareBytes, shelf.limit_bytes() / 2))) {
  store.listen([&shelf](const StoreChange& change) {
    for (const BlockKey& block : change.blocks_removed) shelf.forget(brick_of(block, 0));
    for (const RegionKey& region : change.regions_removed) shelf.forget(brick_of(region, 0));
  });
}

Scene BrickReader::scene_for(const Job& job) {
  const auto read = [&](const BrickKey& key) {
    return loaded(make_brick(job.subject->geometry, store_.read(item_of(key), key.level)));
  };
  return {job.task.blocks, gather_bricks(job, shelf_, read)};
}

void BrickReader::read(ReadStep& step) {
  Fetch& fetch = *step.fetch;
  if (!fetch.workspace) fetch.workspace = std::make_shared<LargeRead>(spares_, fetch);
  auto& read = *static_cast<LargeRead*>(fetch.workspace.get());
  try {
    if (std::optional<Voxels> voxels = store_.read_more(item_of(fetch.key), fetch.key.level, step.bytes, read.partial))
      step.loaded = loaded({fetch.workspace, &read.brick.emplace(fetch.geometry, std::move(*voxels))});
  } catch (const Fault& fault) {
    spdlog::debug("cannot read: {}", fault.what());
    step.absent = true;
  }
  // A task's geometry may not be the one that the copy was cut from.
  step.absent = step.absent || (!step.loaded && fetch.bytes_read + step.bytes == fetch.bytes);
}

}  // namespace dlvr
