#include "ingest/upload_queue.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;

constexpr uint64_t kBytes = 80 << 20;

std::vector<UploadBatch> batches_to(const std::vector<std::array<HolderId, kCopies>>& homes) {
  std::vector<UploadBatch> batches;
  batches.reserve(homes.size());
  for (const auto& three : homes) batches.push_back({.homes = three, .bytes = kBytes});
  return batches;
}

std::vector<size_t> make_all(UploadQueue& queue) {
  std::vector<size_t> taken;
  while (const auto batch = queue.take()) {
    queue.made(*batch);
    taken.push_back(*batch);
  }
  return taken;
}

TEST(UploadQueue, AHolderThatIsBehindHoldsUpNoOthers) {
  const auto batches = batches_to({{0, 1, 2}, {0, 3, 4}, {0, 5, 6}, {7, 8, 9}});
  UploadQueue queue(batches, 100 * kBytes);
  EXPECT_THAT(make_all(queue), ElementsAre(0, 1, 3));
  queue.answered(0, 0, true);
  EXPECT_THAT(make_all(queue), ElementsAre(2));
}

TEST(UploadQueue, MemoryIsHeldUntilTheLastHolderAnswers) {
  const auto batches = batches_to({{0, 1, 2}, {3, 4, 5}, {6, 7, 8}});
  UploadQueue queue(batches, 5 * kBytes);
  EXPECT_THAT(make_all(queue), ElementsAre(0, 1));
  EXPECT_FALSE(queue.answered(0, 0, true));
  EXPECT_FALSE(queue.answered(0, 1, true));
  EXPECT_THAT(make_all(queue), ElementsAre());
  EXPECT_TRUE(queue.answered(0, 2, true));
  EXPECT_THAT(make_all(queue), ElementsAre(2));
}

TEST(UploadQueue, AFailedHoldersBatchesAreNeitherCompleteNorSentAgain) {
  const auto batches = batches_to({{0, 1, 2}, {0, 3, 4}, {1, 2, 3}});
  UploadQueue queue(batches, /*memory_bytes=*/1);
  EXPECT_THAT(make_all(queue), ElementsAre(0));
  for (const HolderId holder : {0, 1, 2}) EXPECT_FALSE(queue.answered(0, holder, holder != 0));
  EXPECT_THAT(make_all(queue), ElementsAre(2));
  EXPECT_FALSE(queue.finished());
  for (const HolderId holder : {1, 2, 3}) EXPECT_EQ(queue.answered(2, holder, true), holder == 3);
  EXPECT_TRUE(queue.finished());
}

}  // namespace
}  // namespace dlvr
