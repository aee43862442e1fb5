// Folders and packs of other versions.
#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(StoreTest, RefusesAFolderOfAnotherVersionAndLeavesItAlone) {
  SampleBatch({0}).put_in(*store);
  set_store_version(4);
  EXPECT_THAT([&] { restart(); }, fails_with("store_version"));
  EXPECT_EQ(disk->names.size(), 2);
}

TEST_F(StoreTest, RaisesAFolderOfVersion1SoThatOlderProgramsRefuseIt) {
  const SampleBatch batch({0});
  batch.put_in(*store);
  const uint64_t store_id = store->store_id();
  set_store_version(1);
  disk->fail_after(2, EIO);
  EXPECT_THROW(restart(), std::system_error);
  EXPECT_EQ(disk->names.at("identity")->seen[4], std::byte{1});
  restart();
  EXPECT_EQ(disk->names.at("identity")->seen[4], std::byte{3});
  EXPECT_EQ(store->store_id(), store_id);
  expect_whole(*store, batch.keys[0]);
}

TEST_F(StoreTest, ConvertsRawPacksAndLosesNothingWhereverItIsCutShort) {
  for (const int error : {0, EIO, ENOSPC}) {
    for (int calls = 0; calls < 40; ++calls) {
      SCOPED_TRACE(testing::Message() << "error " << error << " after " << calls);
      disk = std::make_shared<FaultyDisk>(calls);
      std::vector<BlockKey> keys = write_raw_pack(*disk, {1, 2, 35});
      keys.push_back(write_raw_pack(*disk, {7}).front());
      restart();
      const uint64_t raw_bytes = store->usage().block_bytes;
      disk->fail_after(calls, error);
      try {
        convert_all(*store);
      } catch (const Fault&) {
        for (const BlockKey& key : keys) expect_whole(*store, key);
      } catch (const PowerCut&) {
        EXPECT_EQ(error, 0);
      }
      disk->restart_after_power_cut();
      restart();
      for (const BlockKey& key : keys) expect_whole(*store, key);
      convert_all(*store);
      for (const BlockKey& key : keys) expect_whole(*store, key);
      EXPECT_THAT(store->raw_items(), IsEmpty());
      EXPECT_EQ(disk->names.size(), 3);
      EXPECT_LT(store->usage().block_bytes, raw_bytes / 2);
      EXPECT_EQ(store->usage().damaged_copies, 0);
    }
  }
}

TEST_F(StoreTest, AConversionIsSilentAndNeitherRevivesADroppedCopyNorDeletesADamagedOne) {
  const std::vector<BlockKey> keys = write_raw_pack(*disk, {1, 2, 3});
  only_pack().back() ^= std::byte{1};
  const std::string raw_name = disk->list().back();
  restart();
  std::vector<BlockKey> removed;
  store->listen(
      [&](const StoreChange& change) { std::ranges::copy(change.blocks_removed, std::back_inserter(removed)); });
  convert_all(*store, [&] { drop(*store, {keys[0]}); });
  EXPECT_THAT(removed, ElementsAre(keys[0], keys[2]));
  restart();
  EXPECT_THAT(store->blocks(), ElementsAre(keys[1]));
  EXPECT_TRUE(disk->names.contains(raw_name));
}

TEST_F(StoreTest, GivesTheSameCodedBytesBeforeAndAfterAConversion) {
  const BlockKey key = write_raw_pack(*disk, {8}).front();
  restart();
  std::string before, after;
  const auto item = store->append_coded(key, 0, kCoarsest, before);
  convert_all(*store);
  EXPECT_EQ(store->append_coded(key, 0, kCoarsest, after), item);
  EXPECT_EQ(before, after);
  EXPECT_EQ(after.size(), store->bytes_of(key, 0, kCoarsest));
}

TEST_F(StoreTest, AnOldFolderOnAFullDiskIsServedAndRaisedBeforeItsFirstNewPack) {
  const std::vector<BlockKey> keys = write_raw_pack(*disk, {1});
  set_store_version(1);
  disk->fail_after(0, ENOSPC);
  restart();
  expect_whole(*store, keys[0]);
  EXPECT_EQ(disk->names["identity"]->seen[4], std::byte{1});
  SampleBatch({2}).put_in(*store);
  EXPECT_EQ(disk->names["identity"]->seen[4], std::byte{3});
}

}  // namespace
}  // namespace dlvr
