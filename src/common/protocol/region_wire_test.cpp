#include "common/protocol/region_wire.h"

#include <gmock/gmock.h>

#include <random>
#include <set>

#include "common/base/fault.h"
#include "common/volume/region_map.h"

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

TEST(RegionWire, AGatewayLearnsAllThatItHasMissedFromTheTimestepsThatChanged) {
  std::mt19937 dice(1);
  std::set<RegionKey> held;
  RegionMap map;
  const auto change = [&] {
    const auto finest = static_cast<Level>(dice() % kLevels);
    const RegionKey region{{1, static_cast<uint32_t>(dice() % 200)},
                           finest,
                           static_cast<BlockId>(dice() % 4),
                           5,
                           static_cast<int8_t>(finest == 0 ? 6 : 0)};
    if (held.erase(region) == 0) held.insert(region);
  };
  const auto connect = [&] {
    map.expect_everything(0);
    const wire::Regions answer = answer_to(known_regions(map.digests(0)), {held.begin(), held.end()});
    map.announce(0, from_wire(answer.added()), {}, answer.known_buckets());
    return RegionBuckets(answer.known_buckets()).flip().count();
  };
  for (int n = 0; n < 2000; ++n) change();
  EXPECT_EQ(connect(), kRegionBuckets);
  for (size_t round = 0; round < 50; ++round) {
    for (size_t n = 0; n < round % 5; ++n) change();
    EXPECT_LE(connect(), round % 5);
    size_t copies = 0;
    for (const RegionSetKey& set : map.sets()) copies += map.count_copies(set);
    EXPECT_EQ(copies, held.size());
    for (const RegionKey& region : held) ASSERT_THAT(map.holders(region), testing::ElementsAre(0));
  }
  EXPECT_THROW(answer_to(wire::KnownRegions(), {}), Fault);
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
