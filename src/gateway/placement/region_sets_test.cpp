#include "gateway/placement/region_sets.h"

#include <gmock/gmock.h>

#include "common/base/fault.h"
#include "common/protocol/copy.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr RegionCopies kDefault{0, 4, 10, 40};

std::vector<std::tuple<int, int, size_t>> outline(const Geometry& geometry, const RegionCopies& copies = kDefault) {
  std::vector<std::tuple<int, int, size_t>> rows;
  for (const RegionSet& set : region_sets(geometry, copies)) {
    rows.emplace_back(set.finest, set.copies, set.corners.size());
  }
  return rows;
}

TEST(RegionSets, FollowTheGrid) {
  using Row = std::tuple<int, int, size_t>;
  EXPECT_THAT(outline({{1024, 1024, 1024}, 32}), ElementsAre(Row{3, 40, 8}, Row{2, 10, 64}, Row{1, 4, 512}));
  EXPECT_THAT(outline({{8192, 8192, 8192}, 256}), ElementsAre(Row{3, 40, 64}, Row{2, 10, 512}, Row{1, 4, 4096}));
  EXPECT_THAT(outline({{128, 128, 128}, 32}), ElementsAre(Row{1, 4, 1}));
  // One region has all of it, and its four holders alone would draw every sketch.
  EXPECT_THAT(outline({{512, 512, 512}, 128}), ElementsAre(Row{3, 40, 1}, Row{2, 10, 1}, Row{1, 4, 1}));
  EXPECT_THAT(outline({{30, 20, 10}, 32}), IsEmpty());
  EXPECT_THAT(outline({{1024, 1024, 1024}, 32}, {}), IsEmpty());
}

TEST(RegionSets, HaveBundlesOnlyOfLargeBlocks) {
  using Row = std::tuple<int, int, size_t>;
  EXPECT_THAT(outline({{256, 256, 128}, 128}, {2, 0, 0, 0}), ElementsAre(Row{0, 2, 32}));
  EXPECT_THAT(outline({{256, 256, 128}, 64}, {2, 0, 0, 0}), IsEmpty());
  EXPECT_THAT(outline({{8192, 8192, 8192}, 256}, {2, 0, 0, 40}), ElementsAre(Row{3, 40, 64}, Row{0, 2, 8248}));
}

TEST(RegionSets, FitTheAllowance) {
  for (const Geometry& geometry : {Geometry{{1024, 1024, 1024}, 32}, Geometry{{2048, 2048, 1}, 64},
                                   Geometry{{4000, 3, 3}, 16}, Geometry{{999, 777, 555}, 256}}) {
    for (const RegionCopies& copies : {kDefault, RegionCopies{0, 100, 100, 100}}) {
      double bytes = 0;
      for (const RegionSet& set : region_sets(geometry, copies)) bytes += set.copies * set.bytes;
      EXPECT_GT(bytes, 0);
      EXPECT_LE(bytes, 0.25 * 3 * timestep_bytes(geometry));
    }
  }
}

TEST(TimestepBytes, IsTheSumOverBlocks) {
  const Geometry geometry{{97, 40, 5}, 16};
  uint64_t bytes = 0;
  for (BlockId id = 0; id < geometry.block_count(); ++id)
    bytes += stored_bytes(geometry, IndexBox::of(geometry.block_at(id)));
  EXPECT_EQ(timestep_bytes(geometry), bytes);
}

TEST(RegionCopies, AreThreeCounts) {
  EXPECT_EQ(parse_region_copies("4,10,40"), kDefault);
  EXPECT_THROW(parse_region_copies("4,10,40", -1), Fault);
  for (const char* bad : {"", "4", "4,10", "4,10,40,1", "4,-1,3", "a,b,c", "1,1,99999999999"}) {
    EXPECT_THROW(parse_region_copies(bad), Fault) << bad;
  }
}

}  // namespace
}  // namespace dlvr
