#include "gateway/blocks/layouts.h"

#include "catalog/records/keys.h"
#include "gateway/placement/region_tiers.h"

namespace dlvr {
namespace {

constexpr size_t kMaxKnownLayouts = 256;

// Of a holder's room. Regions add a quarter to the blocks, and a holder that is nine tenths full takes none. Without
// this, tight disks leave the fastest holders with no regions, and so with no part in any overview.
constexpr double kRoomForBlocks = 0.9 / (1 + kRegionAllowance);

// Empty if the record is absent.
Layout decode(const std::vector<KeyValue>& found) {
  record::Layout record;
  if (!found.empty()) parse_record(found[0].value, record);
  Layout layout{std::vector<Replicas>(record.replicas_size() / kCopies)};
  for (size_t i = 0; i < layout.triples.size() * kCopies; ++i)
    layout.triples[i / kCopies][i % kCopies] = record.replicas(i);
  return layout;
}

std::string encode(const Layout& layout) {
  record::Layout record;
  for (const Replicas& triple : layout.triples) record.mutable_replicas()->Add(triple.begin(), triple.end());
  return record.SerializeAsString();
}

}  // namespace

Replicas Layout::wished_replicas(const BlockTable& block_table, const Cubes& cubes, CubeId cube) const {
  for (const BlockId block : cubes.blocks_of(cube)) {
    if (is_saved(block_table.replicas()[block])) return block_table.replicas()[block];
  }
  return triples[cube % triples.size()];
}

Async<std::shared_ptr<const Layout>> Layouts::get(DatasetPtr dataset, uint32_t timestep) {
  context_.room.claim(0);  // Every upload asks for its layout before it stores anything.
  const TimestepKey key{dataset->id, timestep};
  const std::function fetch = [&]() -> Async<> {
    Layout layout = co_await read_or_create(dataset, key);
    if (known_.size() >= kMaxKnownLayouts) known_.clear();
    known_[key] = std::make_shared<const Layout>(std::move(layout));
  };
  while (!known_.contains(key)) co_await fetching_.run_or_join(key, fetch);
  co_return known_.at(key);
}

Async<Layout> Layouts::read_or_create(DatasetPtr dataset, TimestepKey key) {
  const std::string dataset_key = keys::kDatasets + dataset->description.name;
  const std::string layout_key = keys::of(keys::kLayouts, key);
  const std::vector<KeyRange> wanted = {
      {dataset_key}, {layout_key}, {keys::of(keys::kLayouts, TimestepKey{key.dataset, key.timestep - 1})}};
  while (true) {
    const Snapshot snapshot = co_await context_.etcd.read(wanted);
    const std::vector<KeyValue>& record = snapshot.ranges.at(0);
    if (record.empty() || !dataset->is_continued_by(record[0])) throw no_such_dataset(dataset->description.name);
    Layout layout = decode(snapshot.ranges.at(1));
    if (!layout.triples.empty()) co_return layout;

    layout = co_await create(dataset, key, decode(snapshot.ranges.at(2)));
    Txn txn{.unchanged = {{dataset_key, record[0].revision}, {layout_key, 0}}, .puts = {{layout_key, encode(layout)}}};
    const std::optional<Revision> written = co_await context_.catalog.commit(std::move(txn));
    if (written) co_return layout;
  }
}

Async<Layout> Layouts::create(DatasetPtr dataset, TimestepKey key, Layout previous) {
  const Geometry& geometry = dataset->description.geometry;
  const Cubes cubes(geometry, dataset->cluster_edge);
  std::vector<Candidate> candidates = co_await context_.roster.await_candidates(block_bytes(geometry));
  // The later timesteps need their part of each holder's room too.
  const double blocks_for_each_cube = static_cast<double>(geometry.block_count()) / cubes.count();
  for (Candidate& holder : candidates) {
    holder.room *= kRoomForBlocks / (blocks_for_each_cube * (dataset->description.timesteps - key.timestep));
  }
  const auto make = [&] { return Layout{make_layout(cubes.grid(), candidates, previous.triples, seed_of(key, 0))}; };
  co_return co_await run_on(context_.workers, make);
}

}  // namespace dlvr
