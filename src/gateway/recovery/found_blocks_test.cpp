#include "gateway/recovery/found_blocks.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;

constexpr TimestepKey kKey{7, 0};

BlockTable three_blocks() { return {kKey, Geometry{.shape = {48, 16, 16}, .block = 16}, 1}; }

TEST(FoundBlocks, OneCopyIsEnoughAndTheRecordStands) {
  BlockTable table = three_blocks();
  table.merge(0, ReplicasPage{{0, 0, 30}, {{}, {}, {0, 1, 2}}}.encode(), 1);
  const FoundBlocks found =
      choose_blocks(table, {{0, 10, 4}, {1, 20, 3}, {0, 10, 2}, {2, 31, 5}, {3, 40, 1}, {0, 10, 0}}, {});
  EXPECT_THAT(found.clear, ElementsAre(FoundBlock{0, 10, {0, 2, 4}}, FoundBlock{1, 20, {3}}));
  EXPECT_THAT(found.disputed, ElementsAre());
}

TEST(FoundBlocks, TheLoserOfARaceNeverComesBackAndNumbersDecideNothing) {
  const FoundBlocks found = choose_blocks(
      three_blocks(),
      {{0, 10, 0}, {0, 10, 1}, {0, 10, 2}, {0, 11, 0}, {1, 20, 0}, {1, 20, 1}, {1, 20, 2}, {1, 21, 0}, {2, 30, 0}},
      {{kKey, 0, 10}, {kKey, 2, 30}});
  EXPECT_THAT(found.clear, ElementsAre(FoundBlock{0, 11, {0}}));
  EXPECT_THAT(found.disputed, ElementsAre(1, 2));
}

TEST(FoundBlocks, WhatWasRefusedComesBackOnlyIfItWasSavedSince) {
  const FoundBlocks found =
      choose_blocks(three_blocks(), {{0, 10, 0}, {1, 20, 0}, {1, 20, 1, true}}, {}, {{kKey, 0, 10}, {kKey, 1, 20}});
  EXPECT_THAT(found.clear, ElementsAre(FoundBlock{1, 20, {0, 1}, true}));
  EXPECT_THAT(found.disputed, ElementsAre());
}

TEST(FoundBlocks, OneReceiptBeatsAnyNumberOfCopiesButNotAnotherReceipt) {
  const FoundBlocks found = choose_blocks(three_blocks(),
                                          {{0, 10, 0},
                                           {0, 10, 1},
                                           {0, 10, 2},
                                           {0, 11, 3, true},
                                           {0, 11, 4},
                                           {1, 20, 0, true},
                                           {1, 21, 1, true},
                                           {2, 30, 0, true},
                                           {2, 31, 1}},
                                          {{kKey, 2, 30}});
  EXPECT_THAT(found.clear, ElementsAre(FoundBlock{0, 11, {3, 4}, true}, FoundBlock{2, 30, {0}, true}));
  EXPECT_THAT(found.disputed, ElementsAre(1));
}

TEST(FoundBlocks, OnlyTheAdminChoosesBetweenTwoReceipts) {
  const std::vector<FoundCopy> copies = {{0, 10, 0, true}, {0, 11, 1, true}, {1, 20, 0, true}, {1, 21, 1}};
  const std::set<BlockKey> superseded = {{kKey, 0, 10}};
  EXPECT_THAT(choose_blocks(three_blocks(), copies, superseded).rivals,
              ElementsAre(FoundBlock{0, 10, {0}, true}, FoundBlock{0, 11, {1}, true}));
  EXPECT_THAT(choose_blocks(three_blocks(), copies, superseded, {}, 1).clear,
              ElementsAre(FoundBlock{0, 11, {1}, true}, FoundBlock{1, 20, {0}, true}));
}

TEST(FoundBlocks, ReplicasAreCopiesThatExistInDifferentGroups) {
  std::vector<HomeStanding> standings = {{0}, {0}, {1}, {2}, {2}, {3}};
  EXPECT_EQ(replicas_among({0, 1, 2, 4, 3, 5}, standings), (Replicas{0, 2, 4}));
  EXPECT_EQ(replicas_among({0, 1, 2}, standings), (Replicas{0, 2, kNoHolder}));
  EXPECT_EQ(replicas_among({0, 1}, standings), (Replicas{0, kNoHolder, kNoHolder}));
  EXPECT_TRUE(is_saved(replicas_among({0}, standings)));
  standings[0].draining = true;
  EXPECT_EQ(replicas_among({0, 1}, standings), (Replicas{1, kNoHolder, kNoHolder}));
}

}  // namespace
}  // namespace dlvr
