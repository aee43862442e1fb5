#include "gateway/api/fair_share.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;

class FairShareTest : public testing::Test {
 protected:
  void claim(const std::string& name, size_t amount, Time deadline = Time::max()) {
    spawn(loop, take(name, amount, deadline));
    settle();
  }
  void release(const std::string& name) {
    shares.erase(name);
    settle();
  }

  asio::io_context loop;
  FairShare pool{[] { return 100; }, [](size_t held, size_t left) { return held <= left; }};
  std::map<std::string, FairShare::Share> shares;
  std::vector<std::string> granted;

 private:
  // A claim's user is the first letter of its name.
  Async<> take(std::string name, size_t amount, Time deadline) {
    FairShare::Share share = co_await pool.take(name.substr(0, 1), amount, deadline);
    if (!share) co_return;
    granted.push_back(name);
    shares[name] = std::move(share);
  }
  void settle() {
    loop.restart();
    loop.poll();
  }
};

TEST_F(FairShareTest, AUserLeavesRoomForOthersAndIsServedInOrder) {
  for (const char* name : {"a1", "a2", "a3", "a4", "b1"}) claim(name, 20);
  EXPECT_THAT(granted, ElementsAre("a1", "a2", "b1"));
  EXPECT_TRUE(pool.others_wait("b"));
  EXPECT_FALSE(pool.others_wait("a"));
  release("a2");
  EXPECT_EQ(granted.back(), "a3");
  EXPECT_EQ(pool.held(), 60);
}

TEST_F(FairShareTest, ALargeClaimIsNotStarvedBySmallOnes) {
  claim("a1", 10);
  claim("b1", 500);
  claim("c1", 10);
  EXPECT_THAT(granted, ElementsAre("a1"));
  release("a1");
  release("b1");
  EXPECT_THAT(granted, ElementsAre("a1", "b1", "c1"));
}

TEST_F(FairShareTest, AClaimThatGivesUpHoldsNobodyBack) {
  claim("a1", 10);
  claim("b1", 500, Clock::now());
  claim("c1", 10);
  EXPECT_THAT(granted, ElementsAre("a1", "c1"));
  EXPECT_EQ(pool.held(), 20);
}

}  // namespace
}  // namespace dlvr
