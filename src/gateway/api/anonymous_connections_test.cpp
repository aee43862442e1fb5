#include "gateway/api/anonymous_connections.h"

#include <gmock/gmock.h>

#include "gateway/api/limits.h"

namespace dlvr {
namespace {

class AnonymousConnectionsTest : public testing::Test {
 protected:
  void admit(const std::string& address, bool gateway_is_full = false) {
    places_.push_back(
        anonymous_.admit(address, gateway_is_full, [this, n = places_.size()] { dropped_.push_back(n); }));
  }

  AnonymousConnections anonymous_;
  std::vector<AnonymousConnections::Slot> places_;
  std::vector<size_t> dropped_;
};

TEST_F(AnonymousConnectionsTest, OneAddressCannotFillAGatewayWithoutAToken) {
  admit("other");
  for (int n = 0; n < kMaxAnonymous; ++n) admit("one");
  for (int n = 0; n < 3 * kMaxConnections; ++n) admit(std::to_string(n));
  EXPECT_THAT(dropped_, testing::IsEmpty());
  admit("one");
  admit("one");
  EXPECT_THAT(dropped_, testing::ElementsAre(1, 2));
}

TEST_F(AnonymousConnectionsTest, AtAFullGatewayTheOldestThatHasShownNoTokenGivesWay) {
  for (const char* address : {"a", "b", "c"}) admit(address);
  places_[0] = nullptr;
  admit("d", true);
  EXPECT_THAT(dropped_, testing::ElementsAre(1));
}

}  // namespace
}  // namespace dlvr
