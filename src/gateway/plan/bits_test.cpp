#include "gateway/plan/bits.h"

#include <gmock/gmock.h>

#include "gateway/plan/planner.h"
#include "gateway/plan/test_fleet.h"

namespace dlvr {
namespace {

using testing::ElementsAre;

constexpr BitErrors kUsual{1, 0.06, 0, 0, 0, 0}, kNarrow{HUGE_VAL, HUGE_VAL, 3e6, 0.5, 0.01, 0};

std::vector<int> bits_in(const BitOptions& options) {
  std::vector<int> bits;
  for (const BitOptions::Option& option : options.all()) bits.push_back(option.bits);
  return bits;
}

TEST(BitOptions, RunFromTheFewestAllowedToTheFirstThatDoNotShow) {
  EXPECT_THAT(bits_in(BitOptions(kUsual)), ElementsAre(4, 6, kEveryBit));
  EXPECT_THAT(bits_in(BitOptions(kNarrow)), ElementsAre(9, 12, 15, kEveryBit));
  EXPECT_THAT(bits_in(BitOptions(only_every_bit())), ElementsAre(kEveryBit));
}

TEST(BitOptions, NeitherASketchNorALatePassTakesBitsThatWouldSpoilIt) {
  EXPECT_EQ(BitOptions(kUsual).for_sketch(100), 4);
  EXPECT_EQ(BitOptions(kNarrow).for_sketch(100), 12);
  EXPECT_EQ(BitOptions().for_sketch(100), kEveryBit);
  EXPECT_EQ(BitOptions(kUsual).to_save_time({}), 6);
  EXPECT_EQ(BitOptions(kUsual).to_save_time({{.bits = 4}}), std::nullopt);
  EXPECT_EQ(BitOptions(kNarrow).to_save_time({{.bits = 12}}), std::nullopt);
}

// 64 blocks of 64 MB on nine holders, with two seconds to spare.
Cuts plan_with(const BitOptions& options, float disk_s_per_byte, double price = 0) {
  const ReadyTimestep timestep = test_timestep(256);
  const RankedView ranked_view = test_ranked_view(timestep);
  FleetModel fleet;
  add_test_holders(fleet);
  HolderLoad load{.speed = 1e9, .usual_speed = 1e9};
  load.reads.cold.fill({disk_s_per_byte, 0, 1});
  for (HolderId id = 0; id < kTestHolders; ++id) fleet.note_load(id, load, kTestStart);
  const Tariff tariff{.price = {price}, .room = {2, 2, 2, 2}, .favour = 2.5};
  return Planner(ranked_view, timestep, fleet, {}, options).best_cuts(tariff);
}

TEST(BitOptions, SlowDisksCostBitsBeforeLevels) {
  const auto has_all_at_level_0 = [](const Cuts& cuts) { return cuts.level(63) == 0; };
  const Cuts rounded = plan_with(BitOptions(kUsual), 5e-9F);
  EXPECT_TRUE(has_all_at_level_0(rounded));
  EXPECT_LE(rounded.bits, 6);
  EXPECT_FALSE(has_all_at_level_0(plan_with(BitOptions(), 5e-9F)));
  EXPECT_GE(plan_with(BitOptions(kNarrow), 5e-9F).bits, 12);
}

TEST(BitOptions, FastDisksGiveEveryBitButOnlyToAPassThatIsFree) {
  EXPECT_EQ(plan_with(BitOptions(kUsual), 1e-10F).bits, kEveryBit);
  EXPECT_EQ(plan_with(BitOptions(kUsual), 0, 1e-9).bits, 6);
  EXPECT_EQ(plan_with(BitOptions(BitErrors{9e3, 900, 90, 9, 1, 0}), 0, 1e-9).bits, kEveryBit);
}

}  // namespace
}  // namespace dlvr
