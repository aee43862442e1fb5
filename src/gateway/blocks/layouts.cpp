#include "gateway/blocks/layouts.h"

#include "catalog/records/families.h"
#include "catalog/records/keys.h"
#include "gateway/placement/region_sets.h"

namespace dlvr {
namespace {

constexpr size_t kMaxKnownLayouts = 256, kMostMembersAsked = 16;

// Of a holder's room. Regions add a quarter to the blocks, and a holder that is nine tenths full takes none. Without
// this, tight disks leave the fastest holders with no regions, and so with no part in any overview.
constexpr double kRoomForBlocks = 0.9 / (1 + kRegionAllowance);

// Empty if the record is absent.
std::vector<Replicas> decode(const std::vector<KeyValue>& found) {
  record::Layout record;
  if (!found.empty()) parse_record(found[0].value, record);
  std::vector<Replicas> triples(record.replicas_size() / kCopies);
  for (size_t i = 0; i < triples.size() * kCopies; ++i) triples[i / kCopies][i % kCopies] = record.replicas(i);
  return triples;
}

std::string encode(const std::vector<Replicas>& triples) {
  record::Layout record;
  for (const Replicas& triple : triples) record.mutable_replicas()->Add(triple.begin(), triple.end());
  return record.SerializeAsString();
}

}  // namespace

Replicas Layout::preferred_replicas(const BlockTable& block_table, const Cubes& cubes, CubeId cube) const {
  for (const BlockId block : cubes.blocks_of(cube)) {
    if (is_saved(block_table.replicas()[block])) return block_table.replicas()[block];
  }
  if (const BlockId first = cubes.blocks_of(cube).front(); lead && is_saved(lead->replicas()[first]))
    return lead->replicas()[first];
  return (*triples)[cube % triples->size()];
}

Async<std::shared_ptr<const Layout>> Layouts::get(DatasetPtr dataset, uint32_t timestep) {
  context_.room.claim(0);  // Every upload asks for its layout before it stores anything.
  const TimestepKey key{dataset->id, timestep};
  const std::function fetch = [&]() -> Async<> {
    Triples triples = co_await read_or_create(dataset, key);
    if (known_.size() >= kMaxKnownLayouts) known_.clear();
    known_[key] = std::make_shared<const Triples>(std::move(triples));
  };
  while (!known_.contains(key)) co_await fetching_.run_or_join(key, fetch);
  const BlockTable* lead = Families(context_.catalog.directory()).lead_of(key, context_.catalog.replica());
  co_return std::make_shared<const Layout>(known_.at(key), lead ? std::optional(*lead) : std::nullopt);
}

Async<Layouts::Triples> Layouts::read_or_create(DatasetPtr dataset, TimestepKey key) {
  const std::string dataset_key = keys::kDatasets + dataset->description.name;
  const std::string layout_key = keys::of(keys::kLayouts, key);
  std::vector<KeyRange> wanted = {
      {dataset_key}, {layout_key}, {keys::of(keys::kLayouts, TimestepKey{key.dataset, key.timestep - 1})}};
  const size_t first_of_family = wanted.size();
  const Replica& replica = context_.catalog.replica();
  const Families families(replica.directory());
  for (const DatasetId member : families.members_with(key.dataset) | std::views::take(kMostMembersAsked)) {
    const TimestepKey theirs{member, key.timestep};
    // A layout of another tree may have too few cubes to use every holder.
    if (member != key.dataset && replica.digest_of(theirs) == replica.digest_of(key))
      wanted.push_back({keys::of(keys::kLayouts, theirs)});
  }
  while (true) {
    const Snapshot snapshot = co_await context_.etcd.read(wanted);
    const std::vector<KeyValue>& record = snapshot.ranges.at(0);
    if (record.empty() || !dataset->is_continued_by(record[0])) throw no_such_dataset(dataset->description.name);
    Triples triples = decode(snapshot.ranges.at(1));
    if (!triples.empty()) co_return triples;

    Txn txn{.unchanged = {{dataset_key, record[0].revision}, {layout_key, 0}}};
    for (size_t n = first_of_family; n < wanted.size() && triples.empty(); ++n) {
      triples = decode(snapshot.ranges.at(n));
      if (triples.empty()) txn.unchanged.push_back({wanted[n].key, 0});
    }
    if (triples.empty()) triples = co_await create(dataset, key, decode(snapshot.ranges.at(2)));
    txn.puts.push_back({layout_key, encode(triples)});
    const std::optional<Revision> written = co_await context_.catalog.commit(std::move(txn));
    if (written) co_return triples;
  }
}

Async<Layouts::Triples> Layouts::create(DatasetPtr dataset, TimestepKey key, Triples previous) {
  const BlockTable table = context_.catalog.replica().block_table(*dataset, key.timestep);
  const Cubes cubes(table.tree(), table.cluster_edge());
  std::vector<Candidate> candidates = co_await context_.roster.await_candidates(block_bytes(table.tree()));
  // The later timesteps need their part of each holder's room too.
  const double blocks_for_each_cube = static_cast<double>(table.block_count()) / cubes.count();
  for (Candidate& holder : candidates) {
    holder.room *= kRoomForBlocks / (blocks_for_each_cube * (dataset->description.timesteps - key.timestep));
  }
  const auto make = [&] { return make_layout(cubes.grid(), candidates, previous, seed_of(key, 0)); };
  co_return co_await run_on(context_.workers, make);
}

}  // namespace dlvr
