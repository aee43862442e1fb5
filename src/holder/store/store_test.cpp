// Putting, listing and dropping blocks.
#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(StoreTest, KeepsRacingUploadsApartAcrossARestart) {
  const SampleBatch first({0, 5, 35}), second({5}, 1);
  first.put_in(*store);
  second.put_in(*store);
  const uint64_t store_id = store->store_id(), boot_id = store->boot_id();
  restart();
  EXPECT_EQ(store->store_id(), store_id);
  EXPECT_NE(store->boot_id(), boot_id);
  for (const BlockKey& key : first.keys) expect_whole(*store, key);
  expect_whole(*store, second.keys[0], 1);
  EXPECT_EQ(store->usage().block_bytes, on_disk(first) + on_disk(second));
  EXPECT_THAT([&] { store->read(BlockKey{kSampleTimestep, 1, 2}, 0); }, fails_with("absent"));
}

TEST_F(StoreTest, ARepeatedPutWritesNothingUnlessTheCopyIsDamaged) {
  const SampleBatch batch({7, 7});
  batch.put_in(*store);
  batch.put_in(*store);
  EXPECT_EQ(store->usage().block_bytes, on_disk(SampleBatch({7})));
  only_pack()[1000] ^= std::byte{1};
  batch.put_in(*store);
  expect_whole(*store, batch.keys[0]);
}

TEST_F(StoreTest, StartsWithoutOpeningAPackOfOneItem) {
  const SampleBatch batch({4});
  batch.put_in(*store);
  const FaultyDisk::Bytes contents = std::exchange(only_pack(), {});
  restart();
  only_pack() = contents;
  expect_whole(*store, batch.keys[0]);
}

TEST_F(StoreTest, StartsWithoutOpeningListedPacks) {
  const SampleBatch batch({4, 5, 6});
  batch.put_in(*store);
  drop(*store, {batch.keys[1]});
  FaultyDisk::Bytes& pack = only_pack();
  store->update_listing(1);
  const FaultyDisk::Bytes contents = std::exchange(pack, {});
  restart();
  EXPECT_THAT(store->blocks(), ElementsAre(batch.keys[0], batch.keys[2]));
  pack = contents;
  expect_whole(*store, batch.keys[0]);
  disk->names.at("listing")->seen.back() ^= std::byte{0xFF};
  restart();
  EXPECT_THAT(store->blocks(), ElementsAre(batch.keys[0], batch.keys[2]));
}

TEST_F(StoreTest, RefusesCleanlyAtItsLimitAndOnAFullDisk) {
  const SampleBatch first({0}), second({1});
  restart(on_disk(first) + 100);
  first.put_in(*store);
  EXPECT_EQ(store->room_bytes(), 100);
  EXPECT_THAT([&] { second.put_in(*store); }, fails_with("disk_full"));
  restart();
  disk->fail_after(2, ENOSPC);
  EXPECT_THAT([&] { second.put_in(*store); }, fails_with("disk_full"));
  EXPECT_EQ(disk->names.size(), 2);
  disk->reported_free_bytes = 1 << 20;
  EXPECT_THAT([&] { second.put_in(*store); }, fails_with("disk_full"));
  first.put_in(*store);
  EXPECT_THAT(store->blocks(), ElementsAre(first.keys[0]));
}

TEST_F(StoreTest, ADropSparesWhatWasClaimedSinceItsStamp) {
  const SampleBatch batch({0, 1, 2}), again({2});
  batch.put_in(*store);
  wire::DropData request;
  *request.add_blocks() = batch.set();
  *request.mutable_unless_since() = take_inventory(*store, {}).stamp();
  EXPECT_TRUE(store->confirm(batch.keys[1], kSampleGeometry, Clock::now()));
  again.put_in(*store);
  drop_data(*store, request);
  EXPECT_THAT(store->blocks(), ElementsAre(batch.keys[1], batch.keys[2]));
  restart();
  request.mutable_unless_since()->set_tick(INT64_MAX);
  drop_data(*store, request);
  EXPECT_EQ(store->blocks().size(), 2);
}

TEST_F(StoreTest, DoesNotVouchForABlockCutFromAnotherGeometry) {
  SampleBatch batch({0});
  batch.put_in(*store);
  EXPECT_FALSE(store->confirm(batch.keys[0], Geometry{{91, 40, 21}, 16}, Clock::now()));
  batch.message.mutable_geometry()->set_shape(0, 91);
  EXPECT_THAT([&] { batch.put_in(*store); }, fails_with("other_geometry"));
}

TEST_F(StoreTest, RefusesABatchThatIsDamagedShortOrLong) {
  const std::vector<std::function<void(SampleBatch&)>> spoilers{
      [](SampleBatch& batch) { batch.voxels.back() ^= 1; },
      [](SampleBatch& batch) { batch.voxels.pop_back(); },
      [](SampleBatch& batch) { batch.voxels += 'x'; },
      [](SampleBatch& batch) { batch.message.mutable_copies(1)->set_block(36); },
      [](SampleBatch& batch) { batch.message.mutable_copies(1)->clear_checksums(); },
      [](SampleBatch& batch) { batch.message.mutable_geometry()->set_block(0); }};
  for (const auto& spoil : spoilers) {
    SampleBatch batch({0, 1});
    spoil(batch);
    EXPECT_THROW(batch.put_in(*store), Fault);
  }
  EXPECT_THAT(store->blocks(), IsEmpty());
}

}  // namespace
}  // namespace dlvr
