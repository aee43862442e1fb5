#include "common/net/allowance.h"

#include <gmock/gmock.h>

#include <string>

namespace dlvr {
namespace {

class AllowanceTest : public testing::Test {
 protected:
  void want(Allowance::Claim& claim, size_t bytes, char name) {
    claim.add(bytes);
    claim.when_granted([this, name] { granted_ += name; });
  }

  Allowance allowance_{100};
  Allowance::Claim a_{allowance_, "a"}, b_{allowance_, "b"}, c_{allowance_, "c"};
  std::string granted_;
};

TEST_F(AllowanceTest, ASmallClaimDoesNotOvertakeALargeOne) {
  want(a_, 60, 'a');
  want(b_, 60, 'b');
  want(c_, 10, 'c');
  a_.remove(10);
  EXPECT_EQ(granted_, "a");
  a_.remove(20);
  EXPECT_EQ(granted_, "abc");
}

TEST_F(AllowanceTest, OneHostCannotTakeItAllOrHoldUpOthers) {
  Allowance::Claim second(allowance_, "a");
  want(a_, 60, 'a');
  want(second, 40, 'A');
  want(b_, 40, 'b');
  EXPECT_EQ(granted_, "ab");
  a_.remove(40);
  EXPECT_EQ(granted_, "ab");
  b_.remove(40);
  a_.remove(10);
  EXPECT_EQ(granted_, "abA");
}

TEST_F(AllowanceTest, WritersOnManyHostsLeaveRoomForAnother) {
  std::list<Allowance::Claim> stalled;
  for (int host = 0; host < 100; ++host) {
    stalled.emplace_back(allowance_, std::to_string(host)).belongs_to(host % 2 == 0 ? "ada" : "bo");
    want(stalled.back(), 2, '.');
  }
  a_.belongs_to("cy");
  want(a_, 10, 'a');
  EXPECT_EQ(granted_.back(), 'a');
}

TEST_F(AllowanceTest, WhoeverHasTheirBytesCarriesOnWhileOthersWait) {
  want(a_, 60, 'a');
  want(b_, 60, 'b');
  want(a_, 0, 'a');
  EXPECT_EQ(granted_, "aa");
}

TEST_F(AllowanceTest, AClearedClaimLeavesTheQueueAndReturnsOnlyWhatItHad) {
  want(a_, 60, 'a');
  want(b_, 60, 'b');
  want(c_, 40, 'c');
  b_.clear();
  b_.remove(60);
  EXPECT_EQ(granted_, "ac");
  want(b_, 1, 'b');
  EXPECT_EQ(granted_, "ac");
}

}  // namespace
}  // namespace dlvr
