// What a store makes of a device that is damaged below the page cache, or read-only.
#include <linux/magic.h>
#include <sys/resource.h>
#include <sys/vfs.h>

#include "common/protocol/convert.h"
#include "holder/store/answers.h"
#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

class DeviceTest : public StoreTest {
 protected:
  DeviceTest() { batch.put_in(*store); }

  void damage_device() {
    for (const auto& [name, inode] : disk->names) inode->is_damaged_on_device = is_pack_name(name);
  }

  const SampleBatch batch{{1}};
  const BlockKey key = batch.keys[0];
};

TEST_F(DeviceTest, VerifyingFindsDamageThatThePageCacheHides) {
  damage_device();
  expect_whole(*store, key);
  EXPECT_FALSE(store->verify(key, [] {}));
  EXPECT_FALSE(store->has(key));
}

TEST_F(DeviceTest, ARepeatedPutReplacesACopyThatOnlyThePageCacheHasWhole) {
  damage_device();
  batch.put_in(*store);
  EXPECT_EQ(store->usage().damaged_copies, 1);
  EXPECT_TRUE(store->verify(key, [] {}));
}

TEST_F(DeviceTest, ReadingBackOpensEachPackOnceAndMissesNoDamage) {
  damage_device();
  const SampleBatch sound({2, 3, 4, 7, 8, 9});
  sound.put_in(*store);
  wire::ReadBackBlocks request;
  *request.mutable_confirm()->mutable_geometry() = to_wire(kSampleGeometry);
  for (const BlockKey& block : sound.keys) add_key(*request.mutable_confirm()->mutable_blocks(), block);
  const int opened = disk->files_opened;
  EXPECT_THAT(read_back_blocks(*store, request, [] {}).blocks(), testing::IsEmpty());
  EXPECT_EQ(disk->files_opened, opened + 1);
  add_key(*request.mutable_confirm()->mutable_blocks(), key);
  EXPECT_THAT(read_back_blocks(*store, request, [] {}).blocks(), testing::ElementsAre(key.block));
}

TEST_F(DeviceTest, TheInventoryNamesADatasetThatHasOnlyDamagedCopies) {
  damage_device();
  ASSERT_FALSE(store->verify(key, [] {}));
  restart();
  EXPECT_TRUE(take_inventory(*store, {}).dataset_bytes().contains(key.of.dataset));
}

TEST_F(DeviceTest, ADiskThatRefusesSyncsIsReadButPromisesNothing) {
  disk->fail_after(0, EROFS);
  restart();
  expect_whole(*store, key);
  EXPECT_EQ(store->room_bytes(), 0);
  EXPECT_TRUE(store->refuses_writes());
  EXPECT_THAT([&] { batch.put_in(*store); }, fails_with("disk_failed"));
}

// In the build's folder, since the temporary one is often in memory.
class DirectReadTest : public testing::Test {
 protected:
  ~DirectReadTest() override { std::filesystem::remove_all(dir); }

  const std::filesystem::path dir =
      std::filesystem::read_symlink("/proc/self/exe").concat(".data-" + std::to_string(getpid()));
  const std::shared_ptr<Disk> disk = open_disk(dir);
};

TEST_F(DirectReadTest, GivesAnyRangeOfAFile) {
  std::minstd_rand random;
  std::vector<std::byte> content((5 << 20) + 77);
  std::ranges::generate(content, [&] { return static_cast<std::byte>(random()); });
  disk->open("file", OpenMode::create)->write(0, content);
  const auto file = disk->open("file", OpenMode::read_direct);
  for (const size_t offset : {size_t{0}, size_t{65535}, size_t{65536}, content.size() - 1, size_t{3}}) {
    for (const size_t size : {size_t{1}, content.size() - offset}) {
      std::vector<std::byte> bytes(size);
      ASSERT_TRUE(file->read(offset, bytes));
      EXPECT_TRUE(std::ranges::equal(bytes, std::span(content).subspan(offset, size)));
      EXPECT_FALSE(file->read(content.size() - size + 1, bytes));
    }
  }
}

TEST_F(DirectReadTest, VerifyingACachedCopyReadsTheDevice) {
  struct statfs system{};
  ASSERT_EQ(statfs(dir.c_str(), &system), 0);
  if (system.f_type != EXT4_SUPER_MAGIC && system.f_type != XFS_SUPER_MAGIC) GTEST_SKIP() << "no known block device";
  const auto bytes_from_devices = [] {
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return static_cast<uint64_t>(usage.ru_inblock) * 512;
  };
  Store store(disk, 0);
  const SampleBatch batch({35});
  batch.put_in(store);
  ASSERT_TRUE(store.verify(batch.keys[0], [] {}));
  const uint64_t before = bytes_from_devices();
  ASSERT_TRUE(store.verify(batch.keys[0], [] {}));
  EXPECT_GE(bytes_from_devices() - before, store.usage().block_bytes);
}

}  // namespace
}  // namespace dlvr
