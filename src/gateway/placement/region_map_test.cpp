#include "gateway/placement/region_map.h"

#include <gmock/gmock.h>

namespace dlvr {
namespace {

TEST(PresentPlacements, LeaveOutOtherHoldersAndCornersOfNoRegion) {
  const RegionSetKey set{{1, 0}, 2};
  RegionMap map;
  for (const HolderId holder : {6, 5, 4})
    map.announce(holder, std::vector{set.region(3), set.region(8), set.region(9)}, {});
  const std::vector<BlockId> corners{0, 8};
  const std::vector<RegionHost> hosts{{.id = 4}, {.id = 6}, {.id = 7}};
  const std::vector<RegionPlacement> placements = present_placements(map.snapshot(set), corners, hosts);
  ASSERT_EQ(placements.size(), 2);
  EXPECT_THAT(placements[0].have, testing::IsEmpty());
  EXPECT_THAT(placements[1].have, testing::ElementsAre(4, 6));
}

}  // namespace
}  // namespace dlvr
