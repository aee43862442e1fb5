// Regions in a store, which are only a cache.
#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct SampleRegion {
  void put_in(Store& store) const {
    const NewItem item{PackItem::of_region(key, {0, 0, 0, checksum(voxels)}), {{{}, {}, {}, voxels}}};
    store.put(kSampleTimestep, kSampleGeometry, {&item, 1}, Clock::now(), [] {});
  }

  RegionKey key{kSampleTimestep, 3, 0, 42};
  std::vector<std::byte> voxels{stored_bytes(kSampleGeometry, blocks_of(kSampleGeometry, key), 3), std::byte{}};
};

TEST_F(StoreTest, RegionsLeaveTheLastTenthOfTheRoomToBlocks) {
  const SampleRegion region;
  restart(on_disk(region) * 1.05);
  EXPECT_THAT([&] { region.put_in(*store); }, fails_with("disk_full"));
  restart(on_disk(region) * 1.15);
  region.put_in(*store);
  restart();
  EXPECT_THAT(store->regions(), ElementsAre(region.key));
}

TEST_F(StoreTest, RegionsMakeWayForBlocksThatThenFit) {
  const SampleRegion region;
  const SampleBatch fitting({0}), too_large({0, 1});
  restart(on_disk(fitting));
  region.put_in(*store);
  EXPECT_EQ(store->room_bytes(), on_disk(fitting));
  EXPECT_THAT([&] { too_large.put_in(*store); }, fails_with("disk_full"));
  EXPECT_THAT(store->regions(), ElementsAre(region.key));
  fitting.put_in(*store);
  EXPECT_THAT(store->regions(), IsEmpty());
}

TEST_F(StoreTest, AStorePastItsLimitHasNoRoomAndKeepsItsRegions) {
  SampleBatch({7, 8}).put_in(*store);
  SampleRegion().put_in(*store);
  restart(store->usage().block_bytes / 2);
  EXPECT_EQ(store->room_bytes(), 0);
  EXPECT_THAT([&] { SampleBatch({0}).put_in(*store); }, fails_with("disk_full"));
  EXPECT_EQ(store->regions().size(), 1);
}

TEST_F(StoreTest, AWithdrawnRegionIsNotListedButCanBeRead) {
  const SampleRegion region;
  region.put_in(*store);
  store->withdraw({&region.key, 1});
  EXPECT_THAT(store->regions(), IsEmpty());
  EXPECT_EQ(store->read(region.key, 3).values.size() * sizeof(float), region.voxels.size());
}

TEST_F(StoreTest, OpensAVersion1RegionAsOneOfNoContent) {
  const SampleRegion region{.key = {kSampleTimestep, 3, 0, 0}};
  const PackItem item = PackItem::of_region(region.key, {0, 0, 0, checksum(region.voxels)});
  FaultyDisk::Bytes pack = encode({kSampleTimestep, kSampleGeometry, {item}, false});
  pack.emplace_back();
  pack.insert(pack.end(), region.voxels.begin(), region.voxels.end());
  pack[12] = std::byte{1};
  const uint64_t sum = checksum(std::span(pack).first(*table_size(pack)).subspan(sizeof sum));
  std::memcpy(pack.data(), &sum, sizeof sum);
  disk->open("old.region", OpenMode::create)->write(0, pack);
  restart();
  EXPECT_THAT(store->regions(), ElementsAre(region.key));
  EXPECT_TRUE(store->verify(region.key, [] {}));
  EXPECT_EQ(store->usage().damaged_copies, 0);
}

}  // namespace
}  // namespace dlvr
