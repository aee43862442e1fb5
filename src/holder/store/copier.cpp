#include "holder/store/copier.h"

#include <spdlog/spdlog.h>

#include <set>

#include "common/base/fault.h"
#include "common/net/parallel.h"
#include "common/net/source.h"
#include "common/net/stoppable_calls.h"
#include "common/protocol/convert.h"
#include "common/protocol/voxel_hash.h"
#include "common/tiles/coded_level.h"
#include "holder/store/answers.h"
#include "holder/store/assembly.h"
#include "image/packing/block_packer.h"

namespace dlvr {
namespace {

constexpr uint64_t kBytesInFlight = 64 << 20;
constexpr uint64_t kMostCallsInFlight = 256;  // Small reads mostly wait, on sources that are busy.

// A source puts frames first, on its processor and its link, so it may be silent for this long.
Duration patience_for(uint64_t bytes) { return from_seconds(15 + bytes / 500e3); }

// An upper bound, for any block of the dataset.
uint64_t block_bytes(const Geometry& geometry, Level finest) {
  const int edge = geometry.block;
  return stored_bytes({.shape = {3 * edge, 3 * edge, 3 * edge}, .block = edge}, IndexBox::of({1, 1, 1}), finest);
}

size_t blocks_per_batch(const Geometry& geometry, Level finest) {
  return std::clamp<size_t>(kBatchBytes / block_bytes(geometry, finest), 1, kMaxPackItems);
}

size_t calls_in_flight(const Geometry& geometry, Level finest,
                       const google::protobuf::RepeatedPtrField<wire::SourcedBlocks>& sets) {
  size_t largest = 1;
  for (const auto& set : sets) largest = std::max<size_t>(largest, set.blocks().blocks_size());
  const uint64_t bytes = std::min(largest, blocks_per_batch(geometry, finest)) * block_bytes(geometry, finest);
  return std::clamp<uint64_t>(kBytesInFlight / bytes, 2, kMostCallsInFlight);
}

std::vector<BlockKey> keys_within(const wire::BlockSet& set, const TimestepKey& of, const BlockTree& tree) {
  std::vector<BlockKey> keys = from_wire(set);
  for (const BlockKey& key : keys) require_wire(key.of == of && key.block < tree.leaf_count(), "block");
  return keys;
}

void require_each_block_once(const wire::BuildRegion& order, const Geometry& geometry, const RegionKey& region) {
  const IndexBox blocks = blocks_of(geometry, region);
  std::set<BlockId> seen;
  for (const auto& part : order.parts()) {
    for (const BlockKey& key : keys_within(part.blocks(), region.of, geometry)) {
      require_wire(blocks.contains(IndexBox::of(geometry.block_at(key.block))) && seen.insert(key.block).second,
                   "part of a region");
    }
  }
  require_wire(std::ssize(seen) == blocks.count(), "list of parts");
}

// The fingerprint does not cover the index, and a new copy will outlast its source.
void check_index(const CodedCopy& coded, const Voxels& level, const Pace& pace) {
  check_ranges(level.box, coded.checksums()[level.level], coded.levels()[level.level], level.values, pace);
}

void hash_level(std::span<const float> values, VoxelHasher& hasher, const Pace& pace) {
  for (; std::ssize(values) > kPacedVoxels; values = values.subspan(kPacedVoxels), pace())
    hasher.add_level(values.first(kPacedVoxels));
  hasher.add_level(values);
}

}  // namespace

Fault Copier::no_source() {
  return {FaultKind::unavailable, "no_source", "no holder could give the blocks that it needs"};
}

Async<wire::Lacking> Copier::fetch(const wire::FetchBlocks& order, std::stop_token stop, const Upload* upload) {
  wire::Lacking lacking;
  if (order.wanted().empty()) co_return lacking;
  const TimestepKey of = from_wire(order.wanted(0).blocks().of());
  const BlockTree tree = tree_from_wire(order.geometry());
  Store& store = workers_.store;
  const auto save = [&](std::span<const NewItem> items) {
    if (upload) require_not_stopped(stop);
    store.put(of, tree, items, Clock::now(), workers_.pace);
  };
  const auto check = [&](const CodedCopy& coded, BlockId, const Voxels& level) {
    check_index(coded, level, workers_.pace);
  };
  const Gathering gathering{tree, 0, order.grant(), stop, check, save, order.hashes(), upload};
  const auto fetch_set = [&](size_t n) -> Async<> {
    const wire::SourcedBlocks& set = order.wanted(n);
    std::vector<BlockKey> keys = keys_within(set.blocks(), of, tree);
    const auto leave_out_held = [&] {
      const std::set<BlockKey> whole = store.find_whole(keys, workers_.pace);
      std::erase_if(keys, [&](const BlockKey& key) {
        return store.confirm(key, tree, Clock::now()) && (whole.contains(key) || store.verify(key, workers_.pace));
      });
    };
    co_await workers_.read(leave_out_held);
    keys = co_await gather(gathering, std::move(keys), set.sources());
    for (const BlockKey& key : keys) lacking.add_blocks(key.block);
  };
  co_await for_each_index(order.wanted_size(), calls_in_flight(tree.geometry(), 0, order.wanted()), fetch_set);
  co_return lacking;
}

Async<wire::MadeBlocks> Copier::duplicate(const wire::CopyBlocks& order, std::stop_token stop) {
  // If all orders began at once, none would end before the gateway took this holder for stuck.
  constexpr size_t kOrdersAtOnce = 2;
  const std::shared_ptr<void> turn = co_await duplicating_.take(0, kOrdersAtOnce);
  const BlockTree tree = tree_from_wire(order.geometry());
  BlockLevels levels;
  std::map<BlockId, PackedBlock> described;
  const auto describe = [&](const CodedCopy& coded, BlockId block, const Voxels& level) {
    check_index(coded, level, workers_.pace);
    levels[level.level] = level;
    if (level.level < kCoarsest) return;
    PackedBlock packed = describe_block(tree, block, std::exchange(levels, {}));
    packed.fingerprint = fingerprint_of(coded.checksums());
    const auto hash = order.hashes().find(block);
    require_wire(hash == order.hashes().end() || voxel_hash_from_wire(hash->second) == packed.hash,
                 "copy, with forged voxels");
    described[block] = packed;
  };
  const auto save = [&](std::span<const NewItem> items) {
    workers_.store.put(from_wire(order.to()), tree, items, Clock::now(), workers_.pace);
  };
  const Gathering gathering{tree, 0, order.from().grant(), stop, describe, save};
  for (const wire::SourcedBlocks& set : order.from().blocks()) {
    Sources sources;
    sources.Add()->set_name(endpoint_.identity().name);
    for (const wire::Source& source : set.sources()) {
      if (source.name() != endpoint_.identity().name) *sources.Add() = source;
    }
    std::vector<BlockKey> keys = keys_within(set.blocks(), from_wire(set.blocks().of()), tree);
    keys = co_await gather(gathering, std::move(keys), sources);
    if (!keys.empty()) throw no_source();
  }
  wire::MadeBlocks made;
  for (const auto& [block, packed] : described) *made.add_blocks() = to_wire(packed);
  made.set_room_bytes(workers_.store.room_bytes());
  co_return made;
}

Async<> Copier::build(const wire::BuildRegion& order, std::stop_token stop) {
  const RegionKey region = from_wire(order.region());
  if (region.is_bundle()) co_return co_await build_bundle(order, stop);
  const Geometry geometry = from_wire(order.geometry());
  validate(geometry, region);
  if (workers_.store.has(region)) co_return;

  std::optional<RegionAssembly> assembly;
  const auto begin = [&] {
    require_each_block_once(order, geometry, region);
    assembly.emplace(geometry, region);
  };
  co_await workers_.write(begin);

  const auto add = [&](const CodedCopy&, BlockId block, const Voxels& level) { assembly->add(block, level); };
  const Gathering gathering{geometry, region.finest, order.grant(), stop, add, [](std::span<const NewItem>) {}};
  const auto gather_part = [&](size_t n) -> Async<> {
    const wire::SourcedBlocks& part = order.parts(n);
    const auto lacking = co_await gather(gathering, from_wire(part.blocks()), part.sources());
    if (!lacking.empty()) throw no_source();
  };
  co_await for_each_index(order.parts_size(), calls_in_flight(geometry, region.finest, order.parts()), gather_part);

  const auto save = [&] {
    workers_.store.put(region.of, geometry, std::array{assembly->finish()}, Clock::now(), workers_.pace);
  };
  co_await workers_.write(save);
}

Async<> Copier::copy(const wire::CopyRegion& order, std::stop_token stop) {
  const RegionKey region = from_wire(order.region());
  if (region.is_bundle()) co_return co_await copy_bundle(order, stop);
  const Geometry geometry = from_wire(order.geometry());
  validate(geometry, region);
  const IndexBox blocks = blocks_of(geometry, region);
  wire::ReadRegion request;
  *request.mutable_region() = order.region();
  request.set_grant(order.grant());

  for (const wire::Source& source : order.sources()) {
    if (workers_.store.has(region)) break;
    const uint64_t bytes = stored_bytes(geometry, blocks, region.finest);
    const auto room = co_await memory_.take(bytes);
    require_not_stopped(stop);
    const auto answer = co_await ask<wire::RegionCopy>(source, request, bytes);
    if (!answer) continue;
    const auto save = [&] {
      auto voxels = answer->attachment.bytes();
      const CodedCopy coded(geometry, blocks, answer->message, region.finest, kCoarsest, voxels);
      for (Level level = region.finest; level < kLevels; ++level) coded.check_tiles(level);
      const NewItem item{PackItem::of_region(region, coded.checksums()), coded.levels(), true};
      workers_.store.put(region.of, geometry, {&item, 1}, Clock::now(), workers_.pace);
    };
    co_await workers_.write(save);
  }
  if (!workers_.store.has(region)) throw no_source();
}

void Copier::take_wanted(const Gathering& gathering, const Parcel<wire::BlockCopies>& answer,
                         std::vector<BlockKey>& keys) {
  const BlockTree& tree = gathering.tree;
  std::vector<NewItem> items;
  auto voxels = answer.attachment.bytes();
  Voxels decoded;
  int64_t unpaced = 0;
  try {
    for (const wire::BlockCopy& copy : answer.message.copies()) {
      const auto key = std::ranges::find(keys, copy.block(), &BlockKey::block);
      require_wire(key != keys.end(), "block");
      const CodedCopy coded(tree, tree.leaf(key->block), copy, gathering.finest, kCoarsest, voxels);
      require_wire(key->fingerprint == fingerprint_of(coded.checksums()), "fingerprint");
      const auto hash = gathering.hashes.find(key->block);
      VoxelHasher hasher;
      for (Level level = gathering.finest; level < kLevels; ++level) {
        coded.decode(level, decoded, workers_.pace);
        gathering.take_level(coded, key->block, decoded);
        if (hash != gathering.hashes.end()) hash_level(decoded.values, hasher, workers_.pace);
        unpaced += std::ssize(decoded.values);
      }
      if (hash != gathering.hashes.end()) hasher.require(voxel_hash_from_wire(hash->second));
      items.push_back({{key->block, 0, coded.checksums()}, coded.levels(), true});
      keys.erase(key);
      if (unpaced < kPacedVoxels) continue;
      unpaced = 0;
      workers_.pace();
    }
  } catch (const Fault& fault) {
    spdlog::warn("another holder sent a bad copy: {}", fault.what());
  }
  gathering.take_batch(items);
}

Async<std::vector<BlockKey>> Copier::gather(const Gathering& gathering, std::vector<BlockKey> keys,
                                            const Sources& sources) {
  const size_t batch_size = blocks_per_batch(gathering.tree.geometry(), gathering.finest);
  std::vector<BlockKey> lacking;
  int first_source = 0;  // The last one that gave all it was asked for, so that a dead one is waited for only once.
  for (size_t first = 0; first < keys.size(); first += batch_size) {
    std::vector<BlockKey> batch(keys.begin() + first, keys.begin() + std::min(first + batch_size, keys.size()));
    for (int tries = 0; tries < sources.size() && !batch.empty(); ++tries) {
      const int source = (first_source + tries) % sources.size();
      batch = co_await gather_batch(gathering, std::move(batch), sources[source]);
      if (batch.empty()) first_source = source;
    }
    lacking.insert(lacking.end(), batch.begin(), batch.end());
  }
  co_return lacking;
}

Async<std::vector<BlockKey>> Copier::gather_batch(const Gathering& gathering, std::vector<BlockKey> keys,
                                                  const wire::Source& source) {
  wire::ReadBlocks request;
  for (const BlockKey& key : keys) add_key(*request.mutable_blocks(), key);
  request.set_finest(gathering.finest);
  request.set_coarsest(kCoarsest);
  request.set_grant(gathering.grant);
  if (gathering.upload) request.set_pass(gathering.upload->pass);
  const uint64_t bytes = keys.size() * block_bytes(gathering.tree.geometry(), gathering.finest);
  const uint64_t peak_bytes = bytes + bytes / keys.size();  // One at a time is decoded.
  const auto room = co_await memory_.take(peak_bytes);
  require_not_stopped(gathering.stop);
  const auto answer = co_await read(source, request, bytes, gathering.upload);
  if (!answer) co_return keys;
  const auto excess = co_await memory_.take_excess(peak_bytes);
  const auto take = [&] { take_wanted(gathering, *answer, keys); };
  co_await workers_.write(take);
  co_return keys;
}

Async<std::optional<Parcel<wire::BlockCopies>>> Copier::read(const wire::Source& source,
                                                             const wire::ReadBlocks& request, uint64_t bytes,
                                                             const Upload* upload) {
  if (source.name() != endpoint_.identity().name)
    co_return co_await ask<wire::BlockCopies>(source, request, bytes, upload);
  try {
    const auto read_own = [&] { return read_blocks(workers_.store, request, workers_.pace); };
    co_return co_await workers_.read(read_own);
  } catch (const Fault& fault) {
    spdlog::info("could not copy from this holder's own disk: {}", fault.what());
    co_return std::nullopt;
  }
}

template <class Reply>
Async<std::optional<Parcel<Reply>>> Copier::ask(const wire::Source& source, const Protobuf& request, uint64_t bytes,
                                                const Upload* upload) {
  try {
    const ConnectionPtr connection = co_await dial_source(endpoint_, source);
    const std::shared_ptr<void> watched = upload ? upload->watch(connection, bytes) : nullptr;
    co_return co_await connection->scavenge<Reply>(request, patience_for(bytes));
  } catch (const Fault& fault) {
    spdlog::info("could not copy from {}: {}", source.name(), fault.what());
    co_return std::nullopt;
  }
}

template Async<std::optional<Parcel<wire::PartCopies>>> Copier::ask(const wire::Source&, const Protobuf&, uint64_t,
                                                                    const Upload*);

}  // namespace dlvr
