#include "gateway/api/strangers.h"

#include <gmock/gmock.h>

#include "gateway/api/limits.h"

namespace dlvr {
namespace {

class StrangersTest : public testing::Test {
 protected:
  void admit(const std::string& address, bool gateway_is_full = false) {
    places_.push_back(
        strangers_.admit(address, gateway_is_full, [this, n = places_.size()] { dropped_.push_back(n); }));
  }

  Strangers strangers_;
  std::vector<Strangers::Place> places_;
  std::vector<size_t> dropped_;
};

TEST_F(StrangersTest, OneAddressCannotFillAGatewayWithoutAToken) {
  admit("other");
  for (int n = 0; n < kMaxStrangers; ++n) admit("one");
  for (int n = 0; n < 3 * kMaxConnections; ++n) admit(std::to_string(n));
  EXPECT_THAT(dropped_, testing::IsEmpty());
  admit("one");
  admit("one");
  EXPECT_THAT(dropped_, testing::ElementsAre(1, 2));
}

TEST_F(StrangersTest, AtAFullGatewayTheOldestThatHasShownNoTokenGivesWay) {
  for (const char* address : {"a", "b", "c"}) admit(address);
  places_[0] = nullptr;
  admit("d", true);
  EXPECT_THAT(dropped_, testing::ElementsAre(1));
}

}  // namespace
}  // namespace dlvr
