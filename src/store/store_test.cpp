#include "store/store.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "base/fault.h"
#include "store/faulty_disk.h"
#include "store/sample_blocks.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

auto fails_with(const std::string& reason) { return testing::Throws<Fault>(testing::Field(&Fault::reason, reason)); }

void expect_whole(Store& store, const BlockKey& key, int variant = 0) {
  for (const Voxels& expected : sample_levels(key.block, variant)) {
    const Voxels voxels = store.read(key, expected.level);
    ASSERT_EQ(voxels.box, expected.box);
    ASSERT_EQ(voxels.values, expected.values);
  }
}

void drop(Store& store, const std::vector<BlockKey>& keys) {
  store.drop(std::vector<ItemKey>(keys.begin(), keys.end()));
}

class StoreTest : public testing::Test {
 protected:
  StoreTest() { spdlog::set_level(spdlog::level::err); }

  void restart(uint64_t limit_bytes = 0) { store = std::make_unique<Store>(disk, limit_bytes); }

  FaultyDisk::Bytes& only_pack() {
    EXPECT_EQ(disk->names.size(), 2);
    return std::ranges::find_if(disk->names, [](auto& file) { return is_pack_name(file.first); })->second->seen;
  }

  std::shared_ptr<FaultyDisk> disk = std::make_shared<FaultyDisk>();
  std::unique_ptr<Store> store = std::make_unique<Store>(disk, 0);
};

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
  EXPECT_EQ(store->usage().block_bytes, first.voxels.size() + second.voxels.size());
  EXPECT_THAT([&] { store->read(BlockKey{kSampleTimestep, 1, 2}, 0); }, fails_with("absent"));
}

TEST_F(StoreTest, ARepeatedPutWritesNothingUnlessTheCopyIsDamaged) {
  const SampleBatch batch({7, 7});
  batch.put_in(*store);
  batch.put_in(*store);
  EXPECT_EQ(store->usage().block_bytes, batch.voxels.size() / 2);
  only_pack()[1000] ^= std::byte{1};
  batch.put_in(*store);
  expect_whole(*store, batch.keys[0]);
}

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

TEST_F(StoreTest, StartsWithoutOpeningAPackOfOneItem) {
  const SampleBatch batch({4});
  batch.put_in(*store);
  const FaultyDisk::Bytes contents = std::exchange(only_pack(), {});
  restart();
  only_pack() = contents;
  expect_whole(*store, batch.keys[0]);
}

TEST_F(StoreTest, RefusesCleanlyAtItsLimitAndOnAFullDisk) {
  const SampleBatch first({0}), second({1});
  restart(first.voxels.size() + 100);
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
  restart(region.voxels.size() * 1.05);
  EXPECT_THAT([&] { region.put_in(*store); }, fails_with("disk_full"));
  restart(region.voxels.size() * 1.15);
  region.put_in(*store);
  restart();
  EXPECT_THAT(store->regions(), ElementsAre(region.key));
}

TEST_F(StoreTest, RegionsMakeWayForBlocksThatThenFit) {
  const SampleRegion region;
  const SampleBatch fitting({0}), too_large({0, 1});
  restart(fitting.voxels.size());
  region.put_in(*store);
  EXPECT_EQ(store->room_bytes(), fitting.voxels.size());
  EXPECT_THAT([&] { too_large.put_in(*store); }, fails_with("disk_full"));
  EXPECT_THAT(store->regions(), ElementsAre(region.key));
  fitting.put_in(*store);
  EXPECT_THAT(store->regions(), IsEmpty());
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
  region.put_in(*store);
  FaultyDisk::Bytes pack = only_pack();
  store->drop(std::array{ItemKey(region.key)});
  pack[12] = std::byte{1};
  const uint64_t sum = checksum(std::span(pack).first(*table_size(pack)).subspan(sizeof sum));
  std::memcpy(pack.data(), &sum, sizeof sum);
  disk->open("old.region", OpenMode::create)->write(0, pack);
  restart();
  EXPECT_THAT(store->regions(), ElementsAre(region.key));
  EXPECT_EQ(store->usage().damaged_copies, 0);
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
  EXPECT_FALSE(store->confirm(batch.keys[0], {{91, 40, 21}, 16}, Clock::now()));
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

TEST_F(StoreTest, RefusesAFolderOfAnotherVersionAndLeavesItAlone) {
  SampleBatch({0}).put_in(*store);
  FaultyDisk::Bytes& identity = disk->names["identity"]->seen;
  identity[4] = std::byte{2};
  const uint64_t sum = checksum(std::span(identity).first(16));
  std::memcpy(&identity[16], &sum, sizeof sum);
  EXPECT_THAT([&] { restart(); }, fails_with("store_version"));
  EXPECT_EQ(disk->names.size(), 2);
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

class RealDiskTest : public testing::Test {
 protected:
  ~RealDiskTest() override { std::filesystem::remove_all(dir); }

  uint64_t allocated_bytes() const {
    uint64_t bytes = 0;
    for (const auto& entry : std::filesystem::directory_iterator(dir)) {
      struct stat status{};
      EXPECT_EQ(stat(entry.path().c_str(), &status), 0);
      bytes += status.st_blocks * 512;
    }
    return bytes;
  }

  const std::filesystem::path dir = testing::TempDir() + "dlvr-store-" + std::to_string(getpid());
  Store store{StoreOptions{dir}};
};

TEST_F(RealDiskTest, GivesSpaceBack) {
  const SampleBatch batch({0, 1, 2, 3, 4, 7, 8, 9}), other({0}, 0, {78, 0});
  batch.put_in(store);
  other.put_in(store);
  const uint64_t before = allocated_bytes();
  drop(store, {batch.keys.begin() + 1, batch.keys.end() - 1});
  EXPECT_LT(allocated_bytes(), before / 2);
  expect_whole(store, batch.keys.front());
  expect_whole(store, batch.keys.back());
  store.drop_dataset(kSampleTimestep.dataset);
  EXPECT_THAT(store.blocks(), ElementsAre(other.keys[0]));
  EXPECT_LT(allocated_bytes(), other.voxels.size() + 16384);
}

// The kernel cuts a write short at the limit, and fails the next.
TEST_F(RealDiskTest, APartialWriteIsRefusedAndLeavesNothing) {
  const SampleBatch batch({35});
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{batch.voxels.size() + 80, usual.rlim_max};  // Inside the last level.
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  EXPECT_THAT([&] { batch.put_in(store); }, fails_with("disk_failed"));
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_THAT(store.blocks(), IsEmpty());
  EXPECT_LE(allocated_bytes(), 4096);
  batch.put_in(store);
  expect_whole(store, batch.keys[0]);
}

TEST_F(RealDiskTest, IsLockedAgainstASecondStore) { EXPECT_THROW(Store{StoreOptions{dir}}, std::system_error); }

TEST_F(RealDiskTest, ThreadsThatPutDropAndReadTheSameBlocksSeeNoDamage) {
  const SampleBatch batch({30, 31, 32});
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (size_t thread = 0; thread < 4; ++thread) {
    threads.emplace_back([&, thread] {
      for (size_t turn = thread; turn < thread + 30; ++turn) {
        batch.put_in(store);
        drop(store, {batch.keys[turn % 3]});
        for (const BlockKey& key : batch.keys) store.verify(key, [] {});
      }
    });
  }
  threads.clear();
  EXPECT_EQ(store.usage().damaged_copies, 0);
  store.drop_dataset(kSampleTimestep.dataset);
  EXPECT_EQ(store.usage().block_bytes, 0);
  EXPECT_LE(allocated_bytes(), 4096);
}

}  // namespace
}  // namespace dlvr
