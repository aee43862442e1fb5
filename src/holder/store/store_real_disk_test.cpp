// A store on a real file system, and under several threads.
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <thread>

#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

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
  EXPECT_LT(allocated_bytes(), on_disk(other) + 16384);
}

// The kernel cuts a write short at the limit, and fails the next.
TEST_F(RealDiskTest, APartialWriteIsRefusedAndLeavesNothing) {
  const SampleBatch batch({35});
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit tight{on_disk(batch) + 80, usual.rlim_max};  // Inside the last level.
  std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &tight);
  EXPECT_THAT([&] { batch.put_in(store); }, fails_with("disk_failed"));
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_THAT(store.blocks(), IsEmpty());
  EXPECT_LE(allocated_bytes(), 4096);
  batch.put_in(store);
  expect_whole(store, batch.keys[0]);
}

TEST_F(RealDiskTest, AReadThatAConversionOvertakesFindsTheNewCopy) {
  std::vector<BlockKey> keys;
  const auto disk = open_disk(dir / "old");
  for (BlockId block = 0; block < 24; block += 2)
    std::ranges::copy(write_raw_pack(*disk, {block, block + 1}), std::back_inserter(keys));
  Store old(disk, 0);
  const std::jthread converter([&] { convert_all(old); });
  for (auto packs = old.old_items(); !packs.empty(); packs = old.old_items()) expect_whole(old, packs[0][0].as_block());
  EXPECT_EQ(old.blocks(), keys);
  EXPECT_EQ(old.usage().damaged_copies, 0);
}

TEST_F(RealDiskTest, AcknowledgesNothingOnceAnotherFolderHasItsPathButStillReads) {
  const SampleBatch before({1, 2}), after({3});
  Store hidden(StoreOptions{dir / "data"});
  before.put_in(hidden);
  std::filesystem::rename(dir / "data", dir / "hidden");
  EXPECT_EQ(hidden.disk().path_state(), PathState::gone);
  std::filesystem::create_directory(dir / "data");
  EXPECT_EQ(hidden.disk().path_state(), PathState::replaced);
  EXPECT_THAT([&] { after.put_in(hidden); }, fails_with("disk_failed"));
  for (const BlockKey& key : before.keys) expect_whole(hidden, key);
}

TEST_F(RealDiskTest, AcknowledgesNothingUntilItsMountsAreNoted) {
  const SampleBatch batch({1});
  Store noted(StoreOptions{.dir = dir / "data", .mount_note = dir / "etc" / "note"});
  std::filesystem::create_symlink("nowhere", dir / "etc");
  EXPECT_THAT([&] { batch.put_in(noted); }, fails_with("disk_failed"));
  std::filesystem::remove(dir / "etc");
  batch.put_in(noted);
  EXPECT_TRUE(std::filesystem::exists(dir / "etc" / "note"));
}

TEST_F(RealDiskTest, NotesTheMountsOfBlocksThatHaveNoNote) {
  {
    Store earlier(StoreOptions{dir / "data"});
    SampleBatch({1}).put_in(earlier);
  }
  const Store later(StoreOptions{.dir = dir / "data", .mount_note = dir / "note"});
  EXPECT_TRUE(std::filesystem::exists(dir / "note"));
}

TEST_F(RealDiskTest, BlamesTheDiskOnlyIfMostFilesCannotBeOpened) {
  for (const BlockId block : {1, 2, 3}) SampleBatch({block}).put_in(store);
  std::vector<std::string> packs = store.disk().list();
  std::erase_if(packs, [](const std::string& name) { return !is_pack_name(name); });
  const auto spoil = [&](const std::string& name) {
    std::filesystem::remove(dir / name);
    std::filesystem::create_symlink(name, dir / name);  // A loop, which not even root can open.
  };
  spoil(packs[0]);
  for (int turn = 0; turn < 3; ++turn) store.check_files();
  EXPECT_EQ(store.blocks().size(), 2);
  spoil(packs[1]);
  spoil(packs[2]);
  EXPECT_THROW(store.check_files(), std::system_error);
  EXPECT_EQ(store.blocks().size(), 2);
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
