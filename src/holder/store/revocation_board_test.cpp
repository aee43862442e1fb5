#include "holder/store/revocation_board.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

Time at(double seconds) { return Time() + from_seconds(seconds); }

wire::RecentRevocations post(RevocationBoard& board, uint64_t id, double seconds) {
  wire::TradeRevocations request;
  request.add_post()->set_id(id);
  return board.trade(request, at(seconds));
}

wire::RecentRevocations ask(RevocationBoard& board, double newer_than_s, double seconds) {
  wire::TradeRevocations request;
  request.set_newer_than_s(newer_than_s);
  return board.trade(request, at(seconds));
}

TEST(RevocationBoard, GivesEachRecentRevocationOnce) {
  RevocationBoard board(at(10));
  post(board, 1, 11);
  EXPECT_EQ(post(board, 2, 12).each_kept_for_s(0), 0);
  EXPECT_EQ(post(board, 1, 18).each_kept_for_s(0), 7);
  EXPECT_EQ(ask(board, 100, 20).revocations_size(), 2);
  const wire::RecentRevocations recent = ask(board, 5, 20);
  ASSERT_EQ(recent.revocations_size(), 1);
  EXPECT_EQ(recent.revocations(0).id(), 1);
  EXPECT_EQ(recent.complete_for_s(), 10);
}

TEST(RevocationBoard, ANewRevocationDoesNotMakeOthersYoung) {
  RevocationBoard board(at(0));
  post(board, 1, 1);
  wire::TradeRevocations both;
  for (const uint64_t id : {1, 2}) both.add_post()->set_id(id);
  const wire::RecentRevocations answer = board.trade(both, at(5));
  EXPECT_EQ(std::vector(answer.each_kept_for_s().begin(), answer.each_kept_for_s().end()), (std::vector{4.0, 0.0}));
}

TEST(RevocationBoard, OwnsUpToWhatItHasForgotten) {
  RevocationBoard board(at(0));
  post(board, 0, 5);
  for (uint64_t id = 1; id <= RevocationBoard::kMostKept; ++id) post(board, id, 8);
  const wire::RecentRevocations recent = ask(board, 100, 9);
  EXPECT_EQ(recent.revocations_size(), RevocationBoard::kMostKept);
  EXPECT_EQ(recent.complete_for_s(), 4);
}

TEST(RevocationBoard, NamesTheSessionsThatHaveJustRenewed) {
  RevocationBoard board(at(0));
  wire::TradeRevocations renewal;
  renewal.set_renewing("alive");
  board.trade(renewal, at(1));
  const wire::RecentRevocations recent = ask(board, 0, 2);
  ASSERT_EQ(recent.renewing_size(), 1);
  EXPECT_EQ(recent.renewing(0), "alive");
  EXPECT_EQ(ask(board, 0, 5).renewing_size(), 0);
}

}  // namespace
}  // namespace dlvr
