// A store under flipped bits, read errors and crashes.
#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(StoreTest, NoFlippedBitIsEverReturned) {
  const SampleBatch batch({35, 17});
  batch.put_in(*store);
  const FaultyDisk::Bytes good = only_pack();
  const FaultyDisk::Names names = disk->names;
  for (size_t n = 0; n < good.size(); n += n < 200 ? 1 : 37) {
    disk->names = names;
    only_pack() = good;
    restart();
    only_pack()[n] ^= std::byte{1} << (n % 8);
    if (n % 2 == 0) restart();
    int lost = 0;
    for (const BlockKey& key : batch.keys) {
      if (store->verify(key, [] {})) expect_whole(*store, key);
      lost += !store->has(key);
    }
    ASSERT_GT(lost, 0) << "byte " << n;
  }
}

TEST_F(StoreTest, ReportsADamagedCopyOnceAndKeepsItsNeighbours) {
  const SampleBatch batch({1, 2});
  batch.put_in(*store);
  std::vector<StoreChange> changes;
  store->listen([&](const StoreChange& change) { changes.push_back(change); });
  only_pack().pop_back();
  EXPECT_THAT([&] { store->read(batch.keys[1], 3); }, fails_with("damaged"));
  EXPECT_THAT([&] { store->read(batch.keys[1], 0); }, fails_with("absent"));
  ASSERT_EQ(changes.size(), 1);
  EXPECT_TRUE(changes[0].damage);
  EXPECT_THAT(changes[0].blocks_removed, ElementsAre(batch.keys[1]));
  EXPECT_EQ(store->usage().damaged_copies, 1);
  restart();
  EXPECT_THAT(store->blocks(), ElementsAre(batch.keys[0]));
  expect_whole(*store, batch.keys[0]);
}

TEST_F(StoreTest, TheListingNeverBringsBackACopyThatHasAHole) {
  const SampleBatch batch({4, 5, 6});
  for (int seed = 0; seed < 120; ++seed) {
    disk = std::make_shared<FaultyDisk>(seed);
    restart();
    batch.put_in(*store);
    store->update_listing(1);
    disk->fail_after(seed % 20, seed < 60 ? 0 : EIO);
    try {
      drop(*store, {batch.keys[0]});
      store->update_listing(1);
      drop(*store, {batch.keys[1]});
    } catch (const Fault&) {
      EXPECT_GE(seed, 60);
    } catch (const PowerCut&) {
      EXPECT_LT(seed, 60);
    }
    disk->restart_after_power_cut();
    restart();
    EXPECT_TRUE(store->has(batch.keys[2]));
    for (const BlockKey& key : store->blocks()) ASSERT_TRUE(store->verify(key, [] {})) << "seed " << seed;
  }
}

TEST_F(StoreTest, APassingErrorDestroysNothingAndIsNotCalledAbsence) {
  const SampleBatch batch({1, 2});
  batch.put_in(*store);
  const uint64_t store_id = store->store_id();
  for (const int error : {0, EIO, EMFILE}) {
    disk->fail_reads(1, error);
    expect_whole(*store, batch.keys[0]);
    disk->fail_reads(1, error);
    restart();
  }
  for (const int error : {EIO, EMFILE, ENOMEM}) {
    disk->fail_reads(100, error);
    for (int n = 0; n < 5; ++n) EXPECT_THAT([&] { store->read(batch.keys[0], 0); }, fails_with("disk_failed"));
    EXPECT_THAT([&] { store->verify(batch.keys[0], [] {}); }, fails_with("disk_failed"));
    EXPECT_THROW(Store(disk, 0), std::system_error);
    disk->fail_reads(0, 0);
    EXPECT_TRUE(store->verify(batch.keys[0], [] {}));
  }
  EXPECT_THAT(store->doubtful(), IsEmpty());
  EXPECT_EQ(store->usage().damaged_copies, 0);
  restart();
  EXPECT_EQ(store->store_id(), store_id);
  for (const BlockKey& key : batch.keys) expect_whole(*store, key);
}

TEST_F(StoreTest, ALastingReadErrorHasTheCopyRepairedButKeepsItsBytes) {
  const SampleBatch batch({1});
  batch.put_in(*store);
  disk->fail_reads(100, EIO);
  EXPECT_THROW(store->read(batch.keys[0], 0), Fault);
  EXPECT_THAT(store->doubtful(), ElementsAre(batch.keys[0]));
  for (int n = 0; n < 2; ++n) EXPECT_THROW(store->verify(batch.keys[0], [] {}), Fault);
  EXPECT_FALSE(store->verify(batch.keys[0], [] {}));
  EXPECT_THAT(store->blocks(), IsEmpty());
  disk->fail_reads(0, 0);
  restart();
  expect_whole(*store, batch.keys[0]);
}

TEST_F(StoreTest, NeverDeletesAPackForDamageOrAnUnknownVersion) {
  const SampleBatch batch({1, 2});
  batch.put_in(*store);
  FaultyDisk::Bytes& pack = only_pack();
  const FaultyDisk::Bytes good = pack;
  const FaultyDisk::Names names = disk->names;
  const size_t version = 12, flag = *table_size(pack);
  for (const size_t at : {size_t{0}, version, flag, good.size() - 1}) {
    pack[at] ^= std::byte{0x10};
    restart();
    EXPECT_FALSE(store->verify(batch.keys[0], [] {}) && store->verify(batch.keys[1], [] {}));
    restart();
    EXPECT_LT(store->blocks().size(), 2);
    pack[at] ^= std::byte{0x10};
    ASSERT_EQ(pack, good) << "byte " << at;
    for (const auto& [name, inode] : names) ASSERT_TRUE(disk->names.contains(name));
  }
}

TEST_F(StoreTest, ADamagedCopyStaysUnlistedUntilAGoodOneReplacesIt) {
  const SampleBatch batch({1});
  batch.put_in(*store);
  only_pack().back() ^= std::byte{1};
  EXPECT_FALSE(store->verify(batch.keys[0], [] {}));
  restart();
  EXPECT_THAT(store->blocks(), IsEmpty());
  batch.put_in(*store);
  EXPECT_EQ(disk->names.size(), 2);
  restart();
  expect_whole(*store, batch.keys[0]);
}

// A disk that had turned read-only took no mark of the damage, and did not delete the damaged copy.
TEST_F(StoreTest, OfTwinsAStartKeepsOneThatIsWhole) {
  const SampleBatch batch({1, 2});
  for (const char* twins_start : {"0", "z"}) {
    disk = std::make_shared<FaultyDisk>();
    restart();
    batch.put_in(*store);
    const std::string name =
        std::ranges::find_if(disk->names, [](auto& file) { return is_pack_name(file.first); })->first;
    const auto twin = std::make_shared<FaultyDisk::Inode>(*disk->names[name]);
    twin->seen.back() ^= std::byte{1};
    disk->names[twins_start + ("000000000000000-9" + name.substr(name.find('.')))] = twin;
    for (int start = 0; start < 2; ++start) {
      restart();
      for (const BlockKey& key : batch.keys) expect_whole(*store, key);
    }
  }
}

TEST_F(StoreTest, FindsFilesThatHaveGoneWithoutReadingTheOthers) {
  const SampleBatch gone({1, 2}), kept({3});
  gone.put_in(*store);
  std::erase_if(disk->names, [](auto& file) { return is_pack_name(file.first); });
  kept.put_in(*store);
  store->check_files();
  EXPECT_EQ(store->blocks(), kept.keys);
  EXPECT_EQ(store->usage().damaged_copies, 2);
  EXPECT_EQ(store->bytes_read(), 0);
}

TEST_F(StoreTest, FindsFilesThatAreCutShortAndADiskThatOpensThemButReadsNone) {
  for (BlockId block = 0; block < 20; ++block) SampleBatch({block}).put_in(*store);
  disk->fail_reads(1000, EIO);
  EXPECT_THROW(store->check_files(), std::system_error);
  EXPECT_EQ(store->blocks().size(), 20);
  disk->fail_reads(0, 0);
  for (const auto& [name, inode] : disk->names) {
    if (is_pack_name(name)) inode->seen.pop_back();
  }
  store->check_files();
  EXPECT_THAT(store->blocks(), IsEmpty());
}

// Random puts and drops, cut short by power cuts, kills and disk errors. Whatever was acknowledged or listed must stay
// until it is dropped, and whatever is listed must be whole.
TEST_F(StoreTest, FollowsItsModelThroughCrashesAndErrors) {
  std::vector<SampleBatch> batches;
  for (BlockId first = 24; first < 34; ++first) batches.emplace_back(std::vector{first, first + 1, first + 2});
  int interrupted = 0;
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937_64 random(seed);
    disk = std::make_shared<FaultyDisk>(seed);
    restart();
    std::set<BlockKey> promised;
    for (int turn = 0; turn < 60; ++turn) {
      const SampleBatch& batch = batches[random() % batches.size()];
      disk->fail_after(random() % 24, std::array{0, 0, EIO, ENOSPC}[random() % 4]);
      bool crashed = random() % 4 == 0;
      try {
        if (random() % 2 == 0) {
          batch.put_in(*store);
          promised.insert(batch.keys.begin(), batch.keys.end());
        } else {
          for (const BlockKey& key : batch.keys) promised.erase(key);
          drop(*store, batch.keys);
        }
      } catch (const Fault&) {
        ++interrupted;
      } catch (const PowerCut&) {
        ++interrupted;
        crashed = true;
      }
      disk->stop_failing();
      if (crashed && random() % 3 > 0) disk->restart_after_power_cut();
      if (crashed) restart();
      for (const BlockKey& key : promised) ASSERT_TRUE(store->has(key)) << "turn " << turn;
      for (const BlockKey& key : store->blocks()) {
        ASSERT_TRUE(store->verify(key, [] {})) << "turn " << turn;
        promised.insert(key);
      }
    }
    store->drop_dataset(kSampleTimestep.dataset);
    restart();
    store->drop_dataset(kSampleTimestep.dataset);
    EXPECT_THAT(disk->list(), ElementsAre("identity"));
  }
  EXPECT_GT(interrupted, 200);
}

}  // namespace
}  // namespace dlvr
