#include "common/http/headers.h"

#include <gtest/gtest.h>

#include <vector>

#include "common/base/fault.h"

namespace dlvr {
namespace {

TEST(Headers, ATokenComesFromEitherHeader) {
  EXPECT_EQ(token_of("bearer  abc", ""), "abc");
  EXPECT_EQ(token_of("", "dlvr, abc"), "abc");
  EXPECT_EQ(chosen_subprotocol("dlvr, abc"), "dlvr");
  EXPECT_THROW(token_of("Basic abc", ""), Fault);
  EXPECT_THROW(token_of("Bearer ", ""), Fault);
}

TEST(Headers, OnlyGatewaysAreOrigins) {
  const std::vector<std::string> gateways = {"https://A.example.org:443/", "http://127.0.0.1:4000"};
  for (const char* origin : {"https://a.example.org", "http://127.0.0.1:4000", "http://localhost:5000"}) {
    EXPECT_TRUE(is_gateway_origin(origin, "localhost:5000", gateways)) << origin;
  }
  for (const char* origin :
       {"null", "http://a.example.org:443", "https://a.example.org.test", "http://127.0.0.1:400"}) {
    EXPECT_FALSE(is_gateway_origin(origin, "localhost:5000", gateways)) << origin;
  }
}

}  // namespace
}  // namespace dlvr
