#include "common/volume/region_map.h"

#include <gmock/gmock.h>
#include <malloc.h>

#include <map>
#include <random>
#include <set>
#include <sstream>

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;
using testing::UnorderedElementsAreArray;
using Keys = std::vector<RegionKey>;

constexpr RegionKey kFirst{{1, 0}, 2, 0}, kSecond{{1, 0}, 2, 8};
constexpr RegionSetKey kSet{{1, 0}, 2};

TEST(RegionMap, CountsEachCopyOnce) {
  RegionMap map;
  map.announce(4, Keys{kFirst, kSecond}, {});
  map.announce(5, Keys{kFirst, kFirst}, Keys{kSecond});
  EXPECT_THAT(map.holders(kFirst), ElementsAre(4, 5));
  EXPECT_EQ(map.count_copies(kSet), 3);
  map.announce(4, {}, Keys{kFirst, kSecond});
  map.announce(5, {}, Keys{kFirst});
  EXPECT_THAT(map.sets(), IsEmpty());
}

TEST(RegionMap, OffersABundleOnlyForBitsThatAllItsCopiesHave) {
  const auto bundle = [](BlockId number, int8_t bits) { return RegionKey{{1, 0}, 0, number, 7, bits}; };
  RegionMap map;
  map.announce(4, Keys{bundle(0, 9), bundle(1, 0)}, {});
  EXPECT_THAT(map.holders(bundle(0, 9)), ElementsAre(4));
  EXPECT_THAT(map.holders(bundle(0, 12)), IsEmpty());
  EXPECT_THAT(map.holders(bundle(1, 2)), IsEmpty());
  map.announce(5, Keys{bundle(0, 6)}, {});
  EXPECT_THAT(map.holders(bundle(0, 9)), IsEmpty());
  EXPECT_THAT(map.holders(bundle(0, 4)), ElementsAre(4, 5));
  map.announce(4, {}, Keys{bundle(0, 0)});
  EXPECT_THAT(map.holders(bundle(0, 4)), ElementsAre(5));
}

TEST(RegionMap, ALaterRunHasTheSavedListsButBelievesNoneUntilItsHolderIsHeard) {
  constexpr RegionKey kBundle{{1, 1}, 0, 3, 7, 6};
  RegionMap earlier, later;
  earlier.announce(2, Keys{{{9, 0}, 1, 0}}, {});
  earlier.announce(4, Keys{kFirst, kBundle}, {});
  earlier.announce(5, Keys{kFirst}, {});
  earlier.expect_everything(2);
  std::stringstream file;
  earlier.save(file);
  later.load(file);
  EXPECT_EQ(later.digests(4), earlier.digests(4));
  EXPECT_EQ(later.digests(2), RegionDigests());
  EXPECT_EQ(later.sets().size(), 2);
  EXPECT_FALSE(later.has_heard(4));
  EXPECT_THAT(later.holders(kFirst), IsEmpty());
  later.announce(5, Keys{kSecond}, {});
  later.announce(4, {}, {}, RegionBuckets().set());
  EXPECT_THAT(later.holders(kFirst), ElementsAre(4));
  EXPECT_THAT(later.holders(kBundle), ElementsAre(4));
  EXPECT_THAT(later.holders({{1, 1}, 0, 3, 7, 9}), IsEmpty());
}

TEST(RegionMap, ADamagedOrShortFileLeavesItEmpty) {
  RegionMap earlier;
  earlier.announce(1, Keys{kFirst, kSecond}, {});
  std::ostringstream saved;
  earlier.save(saved);
  for (size_t n = 0; n < saved.str().size(); ++n) {
    std::string flipped = saved.str();
    flipped[n] ^= 4;
    for (const std::string& bytes : {flipped, saved.str().substr(0, n)}) {
      std::istringstream file(bytes);
      RegionMap later;
      later.load(file);
      EXPECT_THAT(later.sets(), IsEmpty()) << n;
    }
  }
}

TEST(RegionMap, ItsMemoryLevelsOffWhileTimestepsAreViewedInTurn) {
  constexpr uint32_t kTimesteps = 1200, kRegions = 4096;
  RegionMap map;
  for (uint32_t timestep = 0; timestep < kTimesteps; ++timestep) {
    Keys keys;
    for (BlockId corner = 0; corner < kRegions; ++corner) keys.push_back({{1, timestep}, 1, corner});
    for (const HolderId holder : {4, 5}) map.announce(holder, keys, {});
  }
  const auto megabytes_after = [&](uint32_t first, uint32_t end) {
    for (uint32_t timestep = first; timestep < end; ++timestep)
      EXPECT_THAT(map.holders({{1, timestep}, 1, timestep}), ElementsAre(4, 5));
    const size_t megabytes = (mallinfo2().uordblks + mallinfo2().hblkhd) >> 20;
    RecordProperty("megabytes_after_" + std::to_string(end), static_cast<int>(megabytes));
    return megabytes;
  };
  megabytes_after(0, 0);
  const size_t early = megabytes_after(0, 300);
  EXPECT_LE(megabytes_after(300, kTimesteps), early + 1);
  map.announce(4, {}, Keys{{{1, 0}, 1, 0}});
  EXPECT_THAT(map.holders({{1, 0}, 1, 0}), ElementsAre(5));
}

TEST(RegionMap, OffersHoldersInTheOrderInWhichTheyWereHeard) {
  RegionMap map;
  for (const HolderId holder : {9, 4}) map.announce(holder, Keys{kFirst}, {});
  EXPECT_THAT(map.holders(kFirst), ElementsAre(9, 4));
  map.announce(5, Keys{kFirst}, {});
  EXPECT_THAT(map.holders(kFirst), ElementsAre(9, 4, 5));
}

TEST(RegionMap, CountsAnAbsentHoldersRegionsUntilItHasListedThemButOffersNone) {
  RegionMap map;
  map.announce(4, Keys{kFirst}, {});
  map.expect_everything(4);
  EXPECT_THAT(map.snapshot(kSet).copies(), ElementsAre(Pair(kFirst.corner, 4)));
  EXPECT_THAT(map.holders(kFirst), IsEmpty());
  map.announce(4, Keys{kSecond}, {});
  EXPECT_THAT(map.snapshot(kSet).copies(), ElementsAre(Pair(kSecond.corner, 4)));
  EXPECT_THAT(map.holders(kFirst), IsEmpty());
  map.announce(4, Keys{kFirst}, {});
  EXPECT_THAT(map.holders(kSecond), ElementsAre(4));
}

TEST(RegionMap, ASnapshotStaysAsItWasWhenAnotherSetTakesItsSetsPlace) {
  RegionMap map;
  map.announce(4, Keys{kFirst}, {});
  const RegionMap::SetSnapshot snapshot = map.snapshot(kSet);
  map.announce(4, {}, Keys{kFirst});
  map.announce(4, Keys{{{2, 0}, 1, 5}}, {});
  EXPECT_THAT(snapshot.copies(), ElementsAre(Pair(kFirst.corner, 4)));
  EXPECT_THAT(map.snapshot(kSet).copies(), IsEmpty());
}

TEST(RegionMap, AgreesWithPlainSets) {
  std::mt19937 random(1);
  const auto below = [&](uint32_t bound) -> uint32_t { return random() % bound; };
  const auto any_region = [&] {
    return RegionKey{{1, below(2)}, static_cast<Level>(1 + below(2)), below(3) - 1, below(2)};
  };
  const auto some_regions = [&](uint32_t most) {
    Keys keys(below(most + 1));
    std::ranges::generate(keys, any_region);
    if (below(2)) std::ranges::sort(keys);
    return keys;
  };
  RegionMap map;
  std::map<HolderId, std::set<RegionKey>> held;
  std::set<HolderId> absent;
  for (int step = 0; step < 20000; ++step) {
    const HolderId holder = 2 * below(4);
    if (below(5) == 0) {
      map.expect_everything(holder);
      absent.insert(holder);
    } else {
      const Keys added = some_regions(4), removed = some_regions(12);
      map.announce(holder, added, removed);
      if (absent.erase(holder)) held[holder].clear();
      for (const RegionKey& region : removed) held[holder].erase(region);
      held[holder].insert(added.begin(), added.end());
    }
    const RegionKey asked = any_region();
    std::vector<HolderId> holders;
    std::vector<std::pair<BlockId, HolderId>> copies;
    std::set<RegionSetKey> sets;
    for (const auto& [id, regions] : held) {
      if (regions.contains(asked) && !absent.contains(id)) holders.push_back(id);
      for (const RegionKey& region : regions) {
        sets.insert(RegionSetKey::around(region));
        if (RegionSetKey::around(region) == RegionSetKey::around(asked)) copies.emplace_back(region.corner, id);
      }
    }
    ASSERT_EQ(map.has_heard(holder), held.contains(holder));
    ASSERT_THAT(map.holders(asked), UnorderedElementsAreArray(holders));
    ASSERT_EQ(map.snapshot(RegionSetKey::around(asked)).copies(), copies);
    ASSERT_EQ(map.count_copies(RegionSetKey::around(asked)), copies.size());
    ASSERT_THAT(map.sets(), UnorderedElementsAreArray(sets));
  }
}

}  // namespace
}  // namespace dlvr
