#include "holder/owner/limits.h"

#include <gtest/gtest.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

NodeConfig::Holder limited(const OwnerLimits& limits, NodeConfig::Holder holder = {}) {
  NodeConfig config;
  config.holder = std::move(holder);
  limits.apply_to(config);
  return config.holder;
}

TEST(OwnerLimits, LowerTheConfigsOwnAndNeverRaiseThem) {
  const OwnerLimits limits{.memory = "1 gb", .disk = "1.5TB", .bandwidth = "1Gbit"};
  const NodeConfig::Holder open = limited(limits);
  EXPECT_LT(open.cache_mb + open.drawing_mb, 700);
  EXPECT_GT(open.drawing_mb, 0);
  EXPECT_EQ(open.disk_mb, 1'430'511);
  EXPECT_EQ(open.link_mbit, 1000);
  const NodeConfig::Holder tight = limited(limits, {.cache_mb = 10, .disk_mb = 20, .link_mbit = 30});
  EXPECT_EQ(std::tuple(tight.cache_mb, tight.disk_mb, tight.link_mbit), std::tuple(10, 20, 30));
}

TEST(OwnerLimits, HoursMakeAHolderPartTimeAndAPauseDoesNot) {
  EXPECT_TRUE(limited({.hours = "Sat"}).part_time);
  EXPECT_FALSE(limited({.paused_until = OwnerLimits::kForever}).part_time);
}

TEST(OwnerLimits, NeedTheirUnits) {
  for (const char* size : {"8", "8G", "GB", "-8GB", "0GB", "nanGB", "infGB", "1e30TB", "8GB more"}) {
    EXPECT_THROW(limited({.memory = size}), Fault) << size;
    EXPECT_THROW(limited({.disk = size}), Fault) << size;
  }
  EXPECT_THROW(limited({.memory = "499MB"}), Fault);
  EXPECT_THROW(limited({.bandwidth = "50MB"}), Fault);
  for (const char* count : {"0", "1.5", "-1", "two", "50%"})
    EXPECT_THROW(OwnerLimits{.cores = count}.most_cores(), Fault) << count;
  EXPECT_THROW(parse_pause_s("2"), Fault);
  EXPECT_EQ(parse_pause_s("1.5h"), 5400);
}

TEST(OwnerLimits, APauseEndsByItself) {
  const OwnerLimits limits{.paused_until = 1000};
  EXPECT_FALSE(limits.allow_work_at(999));
  EXPECT_TRUE(limits.allow_work_at(1000));
}

}  // namespace
}  // namespace dlvr
