#include "catalog/records/block_table.h"

#include <gmock/gmock.h>
#include <malloc.h>

namespace dlvr {
namespace {

Geometry row_of(int blocks) { return {.shape = {16 * blocks, 1, 1}, .block = 16}; }

// Gives each block its id and 1 as its fingerprint.
void save(BlockTable& table, uint32_t page_number, std::initializer_list<BlockId> blocks, Revision revision) {
  ReplicasPage page = ReplicasPage::decode("", page_size(table.geometry().block_count(), page_number));
  for (const BlockId block : blocks) {
    page.fingerprints[block % kPageBlocks] = block + 1;
    page.replicas[block % kPageBlocks] = {1, 2, 3};
  }
  table.merge(page_number, page.encode(), revision);
}

std::vector<BlockId> saved_in(const BlockTable& table) {
  std::vector<BlockId> blocks;
  for (const BlockId block : table.saved_blocks()) blocks.push_back(block);
  return blocks;
}

size_t heap_bytes() { return mallinfo2().uordblks + mallinfo2().hblkhd; }

TEST(BlockTable, TakesMemoryOnlyForWhatIsSaved) {
  const Geometry largest{.shape = {8192, 8192, 1}, .block = 16};
  const size_t before = heap_bytes();
  std::vector<BlockTable> tables;
  for (uint32_t timestep = 0; timestep < 100; ++timestep) {
    save(tables.emplace_back(TimestepKey{1, timestep}, largest, 1), 0, {0}, 1);
  }
  EXPECT_LT(heap_bytes(), before + tables.size() * 10'000);
}

TEST(BlockTable, AnUnprovenBlockKeepsItIncompleteUntilItHasThreeCopies) {
  BlockTable table({1, 0}, row_of(2), 1);
  ReplicasPage page = ReplicasPage::decode("", 2);
  std::string summaries;
  Revision revision = 0;
  const auto write = [&](const BlockChange& change) {
    EXPECT_EQ(apply(change, {}, false, page, summaries), ChangeOutcome::done);
    table.merge(0, page.encode(), ++revision);
  };
  const Replicas one{4, kNoHolder, kNoHolder}, two{4, 5, kNoHolder};
  write({.block = 0, .fingerprint = 7, .replicas = one, .summary = Summary()});
  write({.block = 1, .fingerprint = 8, .replicas = one, .summary = Summary(), .is_unproven = true});
  write({.block = 1, .fingerprint = 8, .replicas = two, .from = one});
  const BlockTable earlier = table;
  write({.block = 1, .fingerprint = 8, .replicas = {4, 5, 6}, .from = two});
  EXPECT_FALSE(earlier.is_complete());
  EXPECT_TRUE(earlier.is_unproven(1));
  ASSERT_TRUE(table.is_complete());
  EXPECT_EQ(table.content(), content_of(page.fingerprints));
  EXPECT_THAT(*table.shared_replicas(), testing::ElementsAre(Replicas{4, 4, 4}, Replicas{4, 5, 6}));
}

TEST(BlockTable, TakesPagesInAnyOrderAndLeavesItsCopiesAlone) {
  BlockTable table({1, 0}, row_of(400), 1);
  save(table, 3, {399}, 5);
  const BlockTable earlier = table;
  save(table, 0, {7}, 6);
  save(table, 2, {300}, 7);
  save(table, 2, {256, 300}, 9);
  save(table, 2, {300}, 8);
  EXPECT_THAT(saved_in(table), testing::ElementsAre(7, 256, 300, 399));
  EXPECT_THAT(saved_in(earlier), testing::ElementsAre(399));
  EXPECT_EQ(table.saved_count(), 4);
  for (BlockId block = 0; block < 400; ++block) {
    EXPECT_EQ(table.fingerprints()[block], is_saved(table.replicas()[block]) ? block + 1 : 0);
  }
}

}  // namespace
}  // namespace dlvr
