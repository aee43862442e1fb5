#include "common/protocol/region_wire.h"

#include <gmock/gmock.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

TEST(RegionWire, RegionsThatDifferInAnyPartComeBackSorted) {
  std::vector<RegionKey> regions = {{{2, 0}, 1, 8, 5}, {{1, 1}, 2, 8, 5}, {{1, 0}, 2, 8, 5},
                                    {{1, 0}, 1, 8, 5}, {{1, 0}, 1, 4, 5}, {{1, 0}, 1, 2, 6}};
  const wire::Regions message = announcement_of(regions, std::span(regions).first(1));
  EXPECT_THAT(from_wire(message.removed()), testing::ElementsAre(regions[0]));
  std::ranges::sort(regions);
  EXPECT_EQ(from_wire(message.added()), regions);
  EXPECT_EQ(message.added_size(), 5);
}

TEST(RegionWire, BundlesKeepTheirBitsWithinOneRun) {
  const std::vector<RegionKey> bundles = {{{1, 0}, 0, 3, 5, 6}, {{1, 0}, 0, 4, 5, 0}, {{1, 0}, 0, 9, 5, 12}};
  wire::Regions message = announcement_of(bundles);
  EXPECT_EQ(message.added_size(), 1);
  EXPECT_EQ(from_wire(message.added()), bundles);
  message.mutable_added(0)->mutable_bits()->pop_back();
  EXPECT_THROW(from_wire(message.added()), Fault);
}

TEST(RegionWire, RefusesAnotherLevelAndAFlood) {
  const std::vector<RegionKey> one = {{{1, 0}, 4, 0, 5}};
  wire::Regions message = announcement_of(one);
  EXPECT_THROW(from_wire(message.added()), Fault);
  message.mutable_added(0)->set_finest(1);
  message.mutable_added(0)->mutable_corners()->Resize(5 << 20, 0);
  EXPECT_THROW(from_wire(message.added()), Fault);
}

}  // namespace
}  // namespace dlvr
