#include "tools/ingest/upload_queue.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;

constexpr uint64_t kBytes = 80 << 20;

// Their ids count from 1.
UploadQueue queue_of(uint64_t memory_bytes, const std::vector<std::vector<HolderId>>& batches) {
  UploadQueue queue(memory_bytes);
  for (const auto& holders : batches) queue.add(holders, kBytes);
  return queue;
}

std::vector<UploadQueue::BatchId> make_all(UploadQueue& queue, uint64_t coded_bytes = kBytes) {
  std::vector<UploadQueue::BatchId> taken;
  while (const auto batch = queue.take()) {
    queue.made(*batch, coded_bytes);
    taken.push_back(*batch);
  }
  return taken;
}

TEST(UploadQueue, AHolderThatIsFarBehindHoldsUpNoOthers) {
  UploadQueue queue = queue_of(100 * kBytes, {{0, 1}, {0, 2}, {0, 3}, {0, 4}, {0, 5}, {0, 6}, {0, 7}, {8, 9}});
  EXPECT_THAT(make_all(queue), ElementsAre(1, 2, 3, 4, 5, 6, 8));
  queue.answered(1, 0);
  EXPECT_THAT(make_all(queue), ElementsAre(7));
}

TEST(UploadQueue, ABatchWaitsUntilOneOfItsHoldersNeedsIt) {
  UploadQueue queue = queue_of(100 * kBytes, {{0, 1, 2}, {0, 1, 2}, {0, 1, 2}});
  EXPECT_THAT(make_all(queue), ElementsAre(1, 2));
  queue.answered(1, 2);
  EXPECT_THAT(make_all(queue), ElementsAre(3));
}

TEST(UploadQueue, MemoryIsHeldUntilTheLastHolderAnswers) {
  UploadQueue queue = queue_of(5 * kBytes, {{0, 1, 2}, {3, 4, 5}, {6, 7, 8}});
  EXPECT_THAT(make_all(queue), ElementsAre(1, 2));
  EXPECT_FALSE(queue.answered(1, 0));
  EXPECT_FALSE(queue.answered(1, 1));
  EXPECT_THAT(make_all(queue), ElementsAre());
  EXPECT_TRUE(queue.answered(1, 2));
  EXPECT_THAT(make_all(queue), ElementsAre(3));
}

TEST(UploadQueue, ABatchThatIsBeingPassedOnTakesNoMemory) {
  UploadQueue queue = queue_of(5 * kBytes, {{0, 1, 2}, {3, 4, 5}, {6, 7, 8}});
  EXPECT_THAT(make_all(queue), ElementsAre(1, 2));
  queue.sent(1);
  EXPECT_THAT(make_all(queue), ElementsAre(3));
}

TEST(UploadQueue, CodingMakesRoomForMore) {
  UploadQueue queue = queue_of(5 * kBytes, {{0, 1, 2}, {3, 4, 5}, {6, 7, 8}, {9, 10, 11}});
  EXPECT_THAT(make_all(queue, kBytes / 2), ElementsAre(1, 2, 3));
}

TEST(UploadQueue, AFailedHoldersWaitingBatchesAreDropped) {
  UploadQueue queue = queue_of(/*memory_bytes=*/1, {{0, 1, 2}, {0, 3, 4}, {1, 2, 3}});
  EXPECT_THAT(make_all(queue), ElementsAre(1));
  EXPECT_THAT(queue.drop_waiting(0), ElementsAre(2));
  for (const HolderId holder : {0, 1, 2}) EXPECT_EQ(queue.answered(1, holder), holder == 2);
  EXPECT_THAT(make_all(queue), ElementsAre(3));
}

}  // namespace
}  // namespace dlvr
