#include "gateway/access/roll_call.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

const Time kStart = Time() + 1h;

Directory with_session(const Witnesses& witnesses) {
  Directory directory;
  directory.sessions["other"].mutable_witnesses()->Add(witnesses.begin(), witnesses.end());
  return directory;
}

TEST(RollCall, IsNotPutOffByFurtherChanges) {
  RollCall roll_call;
  roll_call.follow(with_session({0}), {0, 1}, kStart);
  roll_call.follow(with_session({0}), {0, 1, 2}, kStart + 9s);
  EXPECT_FALSE(roll_call.is_due(kStart + 9s));
  EXPECT_TRUE(roll_call.is_due("other", kStart + RollCall::kDelay));
}

TEST(RollCall, GivesAGatewayThatWasInStepTheWholeDelay) {
  RollCall roll_call;
  roll_call.follow(with_session({0}), {0}, kStart);
  roll_call.follow(with_session({0}), {0, 1}, kStart + 9s);
  EXPECT_FALSE(roll_call.is_due(kStart + RollCall::kDelay));
  EXPECT_TRUE(roll_call.is_due(kStart + 9s + RollCall::kDelay));
}

TEST(RollCall, IsHeldOnceThoughGatewaysDisagreeForGood) {
  RollCall roll_call;
  roll_call.follow(with_session({0}), {0, 1}, kStart);
  roll_call.note_held(kStart + RollCall::kDelay);
  roll_call.follow(with_session({0, 2}), {0, 1}, kStart + 1min);
  EXPECT_FALSE(roll_call.is_due(kStart + 1h));
}

TEST(RollCall, WaitsForALivingGatewayOnlyWhileAllItsWitnessesAreThere) {
  RollCall roll_call;
  roll_call.follow(with_session({0, 1}), {0, 1, 2}, kStart);
  EXPECT_EQ(roll_call.holders_to_ask(), (Witnesses{0, 1}));
  roll_call.note_alive("other", {0, 1}, kStart + 9s);
  EXPECT_FALSE(roll_call.is_due(kStart + 18s));

  roll_call.follow(with_session({0, 1}), {1, 2}, kStart + 10s);
  EXPECT_EQ(roll_call.holders_to_ask(), Witnesses());
  roll_call.note_alive("other", {1}, kStart + 18s);
  EXPECT_TRUE(roll_call.is_due("other", kStart + 9s + RollCall::kDelay));
}

TEST(RollCall, DoesNotWaitForAGatewayThatLacksAHolderToWhichBlocksMove) {
  RollCall roll_call;
  roll_call.follow(with_session({0, 1}), {0, 1, 2}, kStart);
  roll_call.note_alive("other", {0, 1, 2}, kStart + 9s);
  EXPECT_TRUE(roll_call.is_due("other", kStart + RollCall::kDelay));
}

}  // namespace
}  // namespace dlvr
