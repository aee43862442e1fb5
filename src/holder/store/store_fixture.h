// For tests: a store on a disk in memory that can fail.
#pragma once

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include <cstring>

#include "common/base/fault.h"
#include "holder/store/faulty_disk.h"
#include "holder/store/sample_blocks.h"
#include "holder/store/store.h"

namespace dlvr {

inline auto fails_with(const std::string& reason) {
  return testing::Throws<Fault>(testing::Field(&Fault::reason, reason));
}

inline void expect_whole(Store& store, const BlockKey& key, int variant = 0) {
  for (const Voxels& expected : sample_levels(key.block, variant)) {
    const Voxels voxels = store.read(key, expected.level);
    ASSERT_EQ(voxels.box, expected.box);
    ASSERT_EQ(voxels.values, expected.values);
  }
}

inline void drop(Store& store, const std::vector<BlockKey>& keys) {
  store.drop(std::vector<ItemKey>(keys.begin(), keys.end()));
}

template <class Sample>
uint64_t on_disk(const Sample& sample) {
  Store store(std::make_shared<FaultyDisk>(), 0);
  sample.put_in(store);
  return store.usage().block_bytes + store.usage().region_bytes;
}

// As releases up to 0.2.0 wrote it.
inline std::vector<BlockKey> write_raw_pack(Disk& disk, const std::vector<BlockId>& blocks) {
  PackTable table{kSampleTimestep, kSampleGeometry, {}, false};
  std::vector<BlockKey> keys;
  FaultyDisk::Bytes voxels;
  for (const BlockId block : blocks) {
    PackItem& item = table.items.emplace_back(block);
    for (const Voxels& level : sample_levels(block)) {
      const auto bytes = std::as_bytes(std::span(level.values));
      item.checksums[level.level] = checksum(bytes);
      voxels.insert(voxels.end(), bytes.begin(), bytes.end());
    }
    keys.push_back(ItemKey(table.of, item).as_block());
  }
  const auto file = disk.open(pack_name("old-" + std::to_string(blocks[0]), table), OpenMode::create);
  file->write(0, encode(table));
  file->write(table.voxels_offset(), voxels);
  file->sync();
  disk.sync_names();
  return keys;
}

inline void convert_all(Store& store, const Pace& pace = [] {}) {
  for (const std::vector<ItemKey>& keys : store.old_items()) store.convert(keys, pace);
}

class StoreTest : public testing::Test {
 protected:
  StoreTest() { spdlog::set_level(spdlog::level::err); }

  void restart(uint64_t limit_bytes = 0) { store = std::make_unique<Store>(disk, limit_bytes); }

  FaultyDisk::Bytes& only_pack() {
    EXPECT_EQ(disk->names.size(), 2);
    return std::ranges::find_if(disk->names, [](auto& file) { return is_pack_name(file.first); })->second->seen;
  }

  void set_store_version(uint8_t version) {
    FaultyDisk::Bytes& identity = disk->names["identity"]->seen;
    identity[4] = std::byte{version};
    const uint64_t sum = checksum(std::span(identity).first(16));
    std::memcpy(&identity[16], &sum, sizeof sum);
  }

  std::shared_ptr<FaultyDisk> disk = std::make_shared<FaultyDisk>();
  std::unique_ptr<Store> store = std::make_unique<Store>(disk, 0);
};

}  // namespace dlvr
