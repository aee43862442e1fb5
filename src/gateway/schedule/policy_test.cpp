#include "gateway/schedule/policy.h"

#include <gmock/gmock.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

TEST(ParsePolicy, CombinesWords) {
  EXPECT_TRUE(parse_policy("default").hedges);
  EXPECT_EQ(parse_policy("level:2").one_level, 2);
  EXPECT_EQ(parse_policy("grid:3").one_grid, 3);
  EXPECT_EQ(parse_policy("bits:5").one_bits, 5);
  const SchedulePolicy policy = parse_policy("no-hedging+steepness:40");
  EXPECT_FALSE(policy.hedges);
  EXPECT_EQ(policy.tuning.steepness, 40);
}

TEST(ParsePolicy, ARefusalNamesTheWord) {
  for (const std::string word :
       {"fast", "level:4", "grid:9", "bits:1", "bits:24", "level:", "steepness:-1", "steepness:nan"}) {
    EXPECT_THAT([&] { parse_policy("default+" + word); }, testing::ThrowsMessage<Fault>(testing::HasSubstr(word)));
  }
}

}  // namespace
}  // namespace dlvr
