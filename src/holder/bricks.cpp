#include "holder/bricks.h"

#include <spdlog/spdlog.h>

#include "base/fault.h"

namespace dlvr {
namespace {

ItemKey item_of(const BrickKey& key) {
  if (key.region) return RegionKey{key.of, key.region, key.corner, key.fingerprint};
  return BlockKey{key.of, key.corner, key.fingerprint};
}

Loaded load(const Geometry& geometry, Voxels voxels) {
  std::shared_ptr<const Brick> brick = make_brick(geometry, std::move(voxels));
  const size_t bytes = memory_bytes(*brick);
  return {std::move(brick), bytes};
}

}  // namespace

BrickReader::BrickReader(Store& store, Shelf& shelf) : store_(store), shelf_(shelf) {
  store.listen([&shelf](const StoreChange& change) {
    for (const BlockKey& block : change.blocks_removed) shelf.forget(brick_of(block, 0));
    for (const RegionKey& region : change.regions_removed) shelf.forget(brick_of(region, 0));
  });
}

Scene BrickReader::scene_for(const Job& job) {
  const auto read = [&](const BrickKey& key) {
    return load(job.subject->geometry, store_.read(item_of(key), key.level));
  };
  return {job.task.blocks, gather_bricks(job, shelf_, read)};
}

void BrickReader::read(ReadStep& step) {
  Fetch& fetch = *step.fetch;
  if (!fetch.workspace) fetch.workspace = std::make_shared<PartialRead>();
  try {
    auto& partial = *static_cast<PartialRead*>(fetch.workspace.get());
    if (std::optional<Voxels> voxels = store_.read_more(item_of(fetch.key), fetch.key.level, step.bytes, partial))
      step.loaded = load(fetch.geometry, std::move(*voxels));
  } catch (const Fault& fault) {
    spdlog::debug("cannot read: {}", fault.what());
    step.absent = true;
  }
  // A task's geometry may not be the one that the copy was cut from.
  step.absent = step.absent || (!step.loaded && fetch.bytes_read + step.bytes == fetch.bytes);
}

}  // namespace dlvr
