#include "api/quotas.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/fault.h"

namespace dlvr {
namespace {

int frames_allowed(Quotas& quotas, const std::string& user, double at_s) {
  int allowed = 0;
  try {
    for (; allowed < 10'000; ++allowed) quotas.count_frame(user, Time() + from_seconds(at_s));
  } catch (const Fault& fault) {
    EXPECT_EQ(fault.kind, FaultKind::over_limit);
  }
  return allowed;
}

TEST(Quotas, ARateHasABurstAndRefills) {
  Quotas quotas;
  EXPECT_EQ(frames_allowed(quotas, "ada", 100), 120);
  EXPECT_EQ(frames_allowed(quotas, "ada", 100.5), 30);
  EXPECT_EQ(frames_allowed(quotas, "bob", 100.5), 120);
  EXPECT_EQ(frames_allowed(quotas, "", 100.5), 10'000);
}

TEST(Quotas, AClosedStreamMakesRoom) {
  Quotas quotas;
  std::vector<Tally> streams(kMaxUserStreams);
  for (Tally& stream : streams) stream = quotas.open_stream("ada");
  EXPECT_THROW((void)quotas.open_stream("ada"), Fault);
  EXPECT_NO_THROW((void)quotas.open_stream("bob"));
  streams.pop_back();
  EXPECT_NO_THROW((void)quotas.open_stream("ada"));
}

TEST(Quotas, OneAddressCannotFillAGatewayWithoutAToken) {
  Quotas quotas;
  std::vector<Tally> idle(kMaxStrangers);
  for (Tally& connection : idle) connection = quotas.open_stranger("one");
  for (int n = 0; n < 3 * kMaxConnections; ++n) EXPECT_NO_THROW((void)quotas.open_stranger(std::to_string(n)));
  EXPECT_THROW((void)quotas.open_stranger("one"), Fault);
}

}  // namespace
}  // namespace dlvr
