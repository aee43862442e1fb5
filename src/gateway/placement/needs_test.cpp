#include "gateway/placement/needs.h"

#include <gmock/gmock.h>

#include "gateway/placement/census.h"

namespace dlvr {
namespace {

using testing::AnyOf;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr TimestepKey kKey{7, 0};

// Holder n is in group n % 3. Holders 0 to 5 are part-time, and 6 to 11 are steady.
class NeedsTest : public testing::Test {
 protected:
  NeedsTest() {
    for (int id = 0; id < 12; ++id) {
      view.holders.push_back({.presence = HolderView::live, .group = id % 3, .part_time = id < 6});
    }
  }

  // At most a page of blocks, each a cube.
  void save(const std::vector<Replicas>& replicas) {
    const Geometry geometry{.shape = {16 * static_cast<int>(replicas.size()), 16, 16}, .block = 16};
    view.block_tables = {BlockTable(kKey, geometry, 1)};
    view.block_tables[0].merge(0, ReplicasPage{std::vector<Fingerprint>(replicas.size(), 5), replicas}.encode(), 1);
  }

  void has_spares(HolderId holder, BlockId count) {
    std::vector<Copy> copies(count);
    for (BlockId block = 0; block < count; ++block) copies[block] = {kKey, block, holder};
    view.findings.spare.assign(holder, copies);
  }

  void fill_steady_disks() {
    for (HolderView& holder : view.holders) holder.room_bytes = holder.part_time ? UINT64_MAX : 0;
  }

  std::vector<CopyNeed> needs() const {
    std::vector<CopyNeed> all;
    for (const auto& some : find_needs(view).by_urgency) {
      for (const auto& [need, blocks] : some) all.push_back(need);
    }
    return all;
  }

  std::vector<HolderId> admitted(const CopyNeed& need) const {
    std::vector<HolderId> holders;
    for (size_t id = 0; id < view.holders.size(); ++id) {
      if (view.holder(id).can_take(1) && need.admits(view, id)) holders.push_back(id);
    }
    return holders;
  }

  RepairView view;
};

TEST_F(NeedsTest, ABlockOnPartTimeHoldersGetsASteadyOne) {
  save({{0, 1, 2}, {0, 1, 8}});
  ASSERT_THAT(needs(), SizeIs(1));
  EXPECT_EQ(needs()[0].cube, 0);
  EXPECT_THAT(admitted(needs()[0]), AnyOf(ElementsAre(6, 9), ElementsAre(7, 10), ElementsAre(8, 11)));
}

TEST_F(NeedsTest, ASteadyHolderThatHasTheBlockKeepsIt) {
  save({{0, 1, 2}});
  has_spares(3, 1);
  has_spares(7, 1);
  ASSERT_THAT(needs(), SizeIs(1));
  EXPECT_EQ(needs()[0].target, 7);
  EXPECT_EQ(needs()[0].place, 1);
  EXPECT_THAT(find_needs(view).keeping, ElementsAre(7));
  EXPECT_EQ(find_needs(view).counts.bytes_to_copy, 0);
}

TEST_F(NeedsTest, NothingIsStuckForWantOfASteadyHolder) {
  save({{0, 1, 2}});
  fill_steady_disks();
  EXPECT_THAT(needs(), IsEmpty());
  EXPECT_EQ(find_needs(view).counts.copies_stuck + find_needs(view).counts.copies_to_make, 0);
}

TEST_F(NeedsTest, TheOnlySteadyHomeIsReplacedByASteadyOneIfAnyHasRoom) {
  save({{0, 1, 8}});
  view.holders[8].presence = HolderView::gone;
  EXPECT_THAT(admitted(needs().at(0)), ElementsAre(11));
  fill_steady_disks();
  EXPECT_THAT(admitted(needs().at(0)), ElementsAre(2, 5));
}

TEST_F(NeedsTest, NoMoveAndNoSpareCopyOustsASteadyHomeThatIsWanted) {
  save({{0, 1, 8}});
  EXPECT_FALSE(fits_place(view, {0, 1, 8}, 2, 5));
  EXPECT_TRUE(fits_place(view, {0, 7, 8}, 2, 5));
  view.holders[8].presence = HolderView::absent;
  has_spares(5, 1);
  EXPECT_THAT(needs(), IsEmpty());
  view.steady_homes = 2;
  EXPECT_FALSE(fits_place(view, {0, 7, 8}, 2, 5));
  EXPECT_TRUE(fits_place(view, {0, 7, 8}, 0, 3));
}

TEST_F(NeedsTest, ASpareCopyStandsInForASleepingHomeWithoutMovingBytes) {
  save({{0, 1, 8}});
  view.steady_homes = 2;
  view.holders[0].presence = HolderView::absent;
  has_spares(3, 1);
  EXPECT_EQ(needs().at(0).target, 3);
}

TEST_F(NeedsTest, EachCubeHasOneDayInThirtyToGetASecondSteadyHome) {
  save(std::vector<Replicas>(120, {0, 1, 8}));
  EXPECT_THAT(needs(), IsEmpty());
  view.steady_homes = 2;
  std::multiset<CubeId> cubes;
  for (view.day = 20'000; view.day < 20'030; ++view.day) {
    for (const CopyNeed& need : needs()) {
      EXPECT_TRUE(need.steady_only && need.place != 2);
      cubes.insert(need.cube);
    }
  }
  EXPECT_THAT(cubes, SizeIs(120));
  EXPECT_THAT(std::set(cubes.begin(), cubes.end()), SizeIs(120));
}

TEST_F(NeedsTest, AHolderThatIsBackTakesItsShareAgainAndNoMore) {
  save(std::vector<Replicas>(100, {6, 7, 8}));
  for (HolderView& holder : view.holders) holder.part_time = false;
  has_spares(9, 100);
  EXPECT_THAT(needs(), SizeIs(AnyOf(25, 26)));
  for (const CopyNeed& need : needs()) EXPECT_TRUE(need.target == 9 && need.place == 0);
  EXPECT_THAT(find_needs(view).keeping, ElementsAre(9));
  EXPECT_EQ(find_needs(view).counts.bytes_to_copy, 0);

  view.holders[9].draining = true;
  EXPECT_THAT(needs(), IsEmpty());
  EXPECT_THAT(find_needs(view).keeping, IsEmpty());
}

TEST_F(NeedsTest, CountsTheBlocksThatOnlyWaitForTheMorning) {
  save({{0, 1, 2}, {0, 1, 8}, {0, 7, 8}, {6, 10, 11}, {3, 10, 11}});
  std::vector<Availability> holders(12);
  for (const HolderId id : {0, 1, 2}) holders[id] = {.down = true, .part_time = true, .expected = true};
  holders[3] = {.down = true, .part_time = true};
  holders[7].down = true;
  const Shortage shortage = count_shortage(view.block_tables, holders);
  EXPECT_EQ(shortage.blocks_short, 4);
  EXPECT_EQ(shortage.blocks_short_for_now, 1);
  EXPECT_EQ(shortage.blocks_unreadable, 1);
  EXPECT_EQ(shortage.blocks_without_steady_copy, 1);
}

}  // namespace
}  // namespace dlvr
