#include "common/volume/geometry.h"

#include <gmock/gmock.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

const Geometry kAwkward{{33, 16, 47}, 16, {{-1, 0, 10}}, {{0.5, 1, 2}}};

TEST(Geometry, BlocksTileEveryLevelExactly) {
  ASSERT_EQ(kAwkward.grid().high, (Index3{3, 1, 3}));
  for (Level level = 0; level < kLevels; ++level) {
    const IndexBox all = kAwkward.voxels_of(kAwkward.grid(), level);
    std::vector<int> owners(all.count());
    for (BlockId id = 0; id < kAwkward.block_count(); ++id) {
      EXPECT_EQ(kAwkward.block_id(kAwkward.block_at(id)), id);
      const IndexBox own = kAwkward.voxels_of(IndexBox::of(kAwkward.block_at(id)), level);
      for (int64_t n = 0; n < own.count(); ++n) ++owners.at(all.offset(own.at(n)));
    }
    EXPECT_THAT(owners, testing::Each(1));
  }
  EXPECT_EQ(kAwkward.voxels_of(kAwkward.grid(), kCoarsest).high, (Index3{5, 2, 6}));
}

TEST(Geometry, MarginsCellsAndBoundsStopAtTheVolumesFaces) {
  EXPECT_EQ(kAwkward.voxels_of(IndexBox::of({1, 0, 0}), 0, 8), (IndexBox{{8, 0, 0}, {33, 16, 24}}));
  EXPECT_EQ(kAwkward.cell_around({2, 0, 1}, 2), (IndexBox{{2, 0, 0}, {3, 1, 2}}));
  EXPECT_EQ(kAwkward.bounds_of(IndexBox::of({2, 0, 2})), (Box{{{15, 0, 74}}, {{15.5, 16, 104}}}));
}

TEST(Geometry, ARefusalNamesTheField) {
  EXPECT_NO_THROW(validate(kAwkward));
  const std::pair<Geometry, const char*> cases[] = {
      {{{8, 0, 8}}, "shape"},
      {{{8, 8, INT32_MAX}}, "shape"},
      {{{1 << 20, 1 << 20, 1 << 20}, 16}, "larger block"},
      {{{8, 8, 8}, 0}, "block"},
      {{{8, 8, 8}, 48}, "block"},
      {{.shape = {8, 8, 8}, .origin = {{0, NAN, 0}}}, "origin"},
      {{.shape = {8, 8, 8}, .spacing = {{1, 0, 1}}}, "spacing"},
      {{.shape = {8, 8, 8}, .spacing = {{1, 1, 1e308}}}, "spacing"},
  };
  for (const auto& bad : cases) {
    EXPECT_THAT([&] { validate(bad.first); }, testing::ThrowsMessage<Fault>(testing::HasSubstr(bad.second)));
  }
}

}  // namespace
}  // namespace dlvr
