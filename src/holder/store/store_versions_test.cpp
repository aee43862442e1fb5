// Folders and packs of other versions.
#include "common/base/text_file.h"
#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Release 0.5.0 wrote both. The three blocks of the usual one have tiles with and without layers and shifts, both
// signs, and no data.
void write_dithered_pack(Disk& disk, const std::string& name = "0.5.0", size_t flipped = SIZE_MAX) {
  std::string bytes = read_text(DLVR_TEST_DATA "/" + name + ".blocks");
  if (flipped < bytes.size()) bytes[flipped] ^= 1;
  const auto file = disk.open("old.blocks", OpenMode::create);
  file->write(0, std::as_bytes(std::span(bytes)));
  file->sync();
  disk.sync_names();
}

// Of all blocks and levels, checked against their fingerprints.
std::string all_floats(Store& store) {
  std::string floats;
  for (const BlockKey& key : store.blocks()) store.append(key, 0, kCoarsest, floats);
  return floats;
}

TEST_F(StoreTest, AFramesReadOfAnOldLevelIsPacedWhileItDecodesAndWhileItCodes) {
  write_dithered_pack(*disk);
  restart();
  size_t paces = 0;
  store->pace_recoding_with([&] { ++paces; });
  const TileSet tiles = store->open_tiles(*store->blocks().begin(), 0);
  EXPECT_EQ(paces, 2 * tiles.index().grid().size());
}

TEST_F(StoreTest, ConvertsDitheredPacksAndLosesNothingWhereverItIsCutShort) {
  write_dithered_pack(*disk);
  restart();
  const std::string floats = all_floats(*store);
  ASSERT_EQ(store->blocks().size(), 3);
  for (const int error : {0, EIO, ENOSPC}) {
    for (int calls = 0; calls < 24; ++calls) {
      SCOPED_TRACE(testing::Message() << "error " << error << " after " << calls);
      disk = std::make_shared<FaultyDisk>(calls);
      write_dithered_pack(*disk);
      restart();
      disk->fail_after(calls, error);
      try {
        convert_all(*store);
      } catch (const Fault&) {
        EXPECT_TRUE(all_floats(*store) == floats);
      } catch (const PowerCut&) {
        EXPECT_EQ(error, 0);
      }
      disk->restart_after_power_cut();
      restart();
      convert_all(*store);
      EXPECT_TRUE(all_floats(*store) == floats);
      EXPECT_THAT(store->old_items(), IsEmpty());
      EXPECT_THAT(disk->list(), testing::Not(testing::Contains("old.blocks")));
      EXPECT_EQ(store->usage().damaged_copies, 0);
    }
  }
}

TEST_F(StoreTest, KeepsTheBytesOfADitheredCopyThatIsDamaged) {
  write_dithered_pack(*disk, "0.5.0", 5000);
  restart();
  convert_all(*store);
  restart();
  EXPECT_EQ(store->blocks().size(), 2);
  EXPECT_THAT(disk->list(), testing::Contains("old.blocks"));
}

TEST_F(StoreTest, ServesAPackUnconvertedIfItWouldGrowPastTheLimit) {
  write_dithered_pack(*disk, "0.5.0-smooth");
  restart();
  const std::string floats = all_floats(*store);
  restart(store->usage().block_bytes);
  EXPECT_THAT([&] { convert_all(*store); }, fails_with("disk_full"));
  EXPECT_TRUE(all_floats(*store) == floats);
  EXPECT_TRUE(store->verify(store->blocks().front(), [] {}));
  restart(2 * store->usage().block_bytes);
  convert_all(*store);
  EXPECT_THAT(store->old_items(), IsEmpty());
}

TEST_F(StoreTest, RefusesAFolderOfAnotherVersionAndLeavesItAlone) {
  SampleBatch({0}).put_in(*store);
  set_store_version(5);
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
  EXPECT_EQ(disk->names.at("identity")->seen[4], std::byte{4});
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
      EXPECT_THAT(store->old_items(), IsEmpty());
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
  EXPECT_EQ(disk->names["identity"]->seen[4], std::byte{4});
}

}  // namespace
}  // namespace dlvr
