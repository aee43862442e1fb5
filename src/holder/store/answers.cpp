#include "holder/store/answers.h"

#include "common/base/fault.h"
#include "common/base/huge_pages.h"
#include "common/protocol/convert.h"

namespace dlvr {
namespace {

constexpr size_t kMaxAnswerBytes = 128 << 20;
static_assert(kMaxAnswerBytes < kMaxMessageBytes);

// Paces once a megabyte, since pacing reads the thread's CPU clock.
class BytePace {
 public:
  explicit BytePace(const Pace& pace) : pace_(pace) {}
  void reached(size_t bytes) {
    if (bytes < next_bytes_) return;
    next_bytes_ = bytes + kStepBytes;
    pace_();
  }

 private:
  static constexpr size_t kStepBytes = 1 << 20;
  const Pace& pace_;
  size_t next_bytes_ = kStepBytes;
};

template <class Copy>
void describe(const PackItem& item, Copy& copy) {
  copy.mutable_checksums()->Add(item.checksums.begin(), item.checksums.end());
  copy.mutable_coded_bytes()->Add(item.coded_bytes.begin(), item.coded_bytes.end());
}

Time spare_from(const Store& store, const wire::DropData& request) {
  if (!request.has_unless_since()) return Time::max();
  if (request.unless_since().boot_id() != store.boot_id()) return Time::min();
  return Time(Duration(request.unless_since().tick()));
}

}  // namespace

wire::Lacking confirm_blocks(Store& store, const wire::ConfirmBlocks& request) {
  const BlockTree tree = tree_from_wire(request.geometry());
  const Time now = Clock::now();
  wire::Lacking lacking;
  for (const BlockKey& key : from_wire(request.blocks())) {
    if (!store.confirm(key, tree, now)) lacking.add_blocks(key.block);
  }
  return lacking;
}

wire::Lacking read_back_blocks(Store& store, const wire::ReadBackBlocks& request, const Pace& pace) {
  const BlockTree tree = tree_from_wire(request.confirm().geometry());
  const std::vector<BlockKey> keys = from_wire(request.confirm().blocks());
  const std::set<BlockKey> whole = store.find_whole(keys, pace);
  const auto reads_back = [&](const BlockKey& key) {
    try {
      return store.confirm(key, tree, Clock::now()) && (whole.contains(key) || store.verify(key, pace));
    } catch (const Fault&) {
      return false;
    }
  };
  wire::Lacking lacking;
  for (const BlockKey& key : keys) {
    if (!reads_back(key)) lacking.add_blocks(key.block);
  }
  return lacking;
}

void put_blocks(Store& store, const wire::PutBlocks& request, std::span<const std::byte> voxels, const Pace& pace) {
  const BlockTree tree = tree_from_wire(request.geometry());
  const size_t total_bytes = voxels.size();
  BytePace progress(pace);
  std::vector<NewItem> items;
  Voxels decoded;
  for (const wire::BlockCopy& copy : request.copies()) {
    require_wire(copy.block() < tree.leaf_count(), "block");
    const CodedCopy coded(tree, tree.leaf(copy.block()), copy, 0, kCoarsest, voxels);
    for (Level level = 0; level < kLevels; ++level) coded.decode(level, decoded);
    items.push_back({{copy.block(), 0, coded.checksums()}, coded.levels(), true});
    progress.reached(total_bytes - voxels.size());
  }
  require_wire(voxels.empty(), "attachment");
  store.put(from_wire(request.of()), tree, items, Clock::now(), pace);
}

size_t bytes_to_read(const Store& store, const wire::ReadBlocks& request) {
  require_wire(0 <= request.finest() && request.finest() <= request.coarsest() && request.coarsest() <= kCoarsest,
               "range of levels");
  size_t bytes = 0;
  for (const BlockKey& key : from_wire(request.blocks()))
    bytes += store.bytes_of(key, request.finest(), request.coarsest());
  if (bytes > kMaxAnswerBytes) throw Fault(FaultKind::too_large, "too_large", "too many blocks for one read");
  return bytes;
}

Parcel<wire::BlockCopies> read_blocks(Store& store, const wire::ReadBlocks& request, const Pace& pace) {
  wire::BlockCopies answer;
  std::string voxels;
  reserve_huge(voxels, bytes_to_read(store, request));
  BytePace progress(pace);
  for (const BlockKey& key : from_wire(request.blocks())) {
    const auto item = store.append_coded(key, request.finest(), request.coarsest(), voxels);
    if (!item) continue;
    wire::BlockCopy& copy = *answer.add_copies();
    copy.set_block(key.block);
    describe(*item, copy);
    progress.reached(voxels.size());
  }
  return {std::move(answer), Attachment::of(std::move(voxels))};
}

Parcel<wire::RegionCopy> read_region(Store& store, const wire::ReadRegion& request) {
  const RegionKey region = from_wire(request.region());
  std::string voxels;
  reserve_huge(voxels, store.bytes_of(region, region.finest, kCoarsest));
  const auto item = store.append_coded(region, region.finest, kCoarsest, voxels);
  if (!item) throw Fault(FaultKind::not_found, "absent", "the holder has no such region");
  wire::RegionCopy answer;
  describe(*item, answer);
  return {std::move(answer), Attachment::of(std::move(voxels))};
}

wire::Inventory take_inventory(const Store& store, const wire::TakeInventory& request) {
  wire::Inventory inventory;
  inventory.mutable_stamp()->set_boot_id(store.boot_id());
  inventory.mutable_stamp()->set_tick(Clock::now().time_since_epoch().count());
  inventory.set_room_bytes(store.room_bytes());
  const StoreUsage usage = store.usage();
  inventory.set_block_bytes(usage.block_bytes);
  inventory.set_region_bytes(usage.region_bytes);
  inventory.set_part_bytes(usage.part_bytes);
  inventory.mutable_dataset_bytes()->insert(usage.dataset_bytes.begin(), usage.dataset_bytes.end());
  // They count for no bytes, but must go when their dataset is deleted.
  for (const DatasetId dataset : store.datasets_with_damage()) inventory.mutable_dataset_bytes()->insert({dataset, 0});
  for (const TreeKey& tree : store.trees().list()) {
    inventory.mutable_dataset_bytes()->insert({tree.of.dataset, 0});
    if (!request.only_bytes()) *inventory.add_trees() = to_wire(tree);
  }

  if (request.only_bytes()) return inventory;
  std::map<TimestepKey, wire::BlockSet*> lists;
  for (const wire::TimestepKey& of : request.list()) {
    wire::BlockSet* list = lists[from_wire(of)] = inventory.add_listed();
    *list->mutable_of() = of;
  }
  wire::TimestepDigest* digest = nullptr;
  for (const BlockKey& key : store.blocks()) {
    if (!digest || from_wire(digest->of()) != key.of) {
      digest = inventory.add_digests();
      *digest->mutable_of() = to_wire(key.of);
      digest->set_tree(store.tree_of(key));
    }
    digest->set_count(digest->count() + 1);
    digest->set_digest(digest->digest() + digest_term(key.block, key.fingerprint));
    if (const auto list = lists.find(key.of); list != lists.end()) add_key(*list->second, key);
  }
  return inventory;
}

void drop_data(Store& store, const wire::DropData& request) {
  std::vector<ItemKey> blocks, regions;
  std::ranges::copy(from_wire(request.blocks()), std::back_inserter(blocks));
  std::ranges::copy(from_wire(request.regions()), std::back_inserter(regions));
  store.drop(blocks, spare_from(store, request));
  store.drop(regions);
  for (const DatasetId dataset : request.datasets()) store.drop_dataset(dataset);
}

}  // namespace dlvr
