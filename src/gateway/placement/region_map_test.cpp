#include "gateway/placement/region_map.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RegionKey kFirst{{1, 0}, 2, 0}, kSecond{{1, 0}, 2, 8};

TEST(RegionMap, CountsEachCopyOnce) {
  RegionMap map;
  map.announce(4, {kFirst, kSecond}, {});
  map.announce(5, {kFirst, kFirst}, {kSecond});
  EXPECT_THAT(map.holders(kFirst), ElementsAre(4, 5));
  EXPECT_EQ(map.tiers().at({{1, 0}, 2}).copies, 3);
  map.announce(4, {}, {kFirst, kSecond});
  map.announce(5, {}, {kFirst});
  EXPECT_THAT(map.tiers(), IsEmpty());
}

TEST(RegionMap, KeepsAReturningHoldersRegionsUntilItHasListedThem) {
  RegionMap map;
  map.announce(4, {kFirst}, {});
  map.expect_everything(4);
  EXPECT_THAT(map.holders(kFirst), ElementsAre(4));
  map.announce(4, {kSecond}, {});
  EXPECT_THAT(map.holders(kFirst), IsEmpty());
  map.announce(4, {kFirst}, {});
  EXPECT_THAT(map.holders(kSecond), ElementsAre(4));
}

}  // namespace
}  // namespace dlvr
