#include "store/recall_board.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

Time at(double seconds) { return Time() + from_seconds(seconds); }

wire::RecentRecalls post(RecallBoard& board, uint64_t id, double seconds) {
  wire::TradeRecalls request;
  request.add_post()->set_id(id);
  return board.trade(request, at(seconds));
}

wire::RecentRecalls ask(RecallBoard& board, double newer_than_s, double seconds) {
  wire::TradeRecalls request;
  request.set_newer_than_s(newer_than_s);
  return board.trade(request, at(seconds));
}

TEST(RecallBoard, GivesEachRecentRecallOnce) {
  RecallBoard board(at(10));
  post(board, 1, 11);
  EXPECT_EQ(post(board, 2, 12).kept_for_s(), 0);
  EXPECT_EQ(post(board, 1, 18).kept_for_s(), 7);
  EXPECT_EQ(ask(board, 100, 20).recalls_size(), 2);
  const wire::RecentRecalls recent = ask(board, 5, 20);
  ASSERT_EQ(recent.recalls_size(), 1);
  EXPECT_EQ(recent.recalls(0).id(), 1);
  EXPECT_EQ(recent.complete_for_s(), 10);
}

TEST(RecallBoard, OwnsUpToWhatItHasForgotten) {
  RecallBoard board(at(0));
  post(board, 0, 5);
  for (uint64_t id = 1; id <= RecallBoard::kMostKept; ++id) post(board, id, 8);
  const wire::RecentRecalls recent = ask(board, 100, 9);
  EXPECT_EQ(recent.recalls_size(), RecallBoard::kMostKept);
  EXPECT_EQ(recent.complete_for_s(), 4);
}

}  // namespace
}  // namespace dlvr
