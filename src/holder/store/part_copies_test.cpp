#include "holder/store/part_copies.h"

#include "common/view/bits.h"
#include "holder/store/sample_parts.h"
#include "holder/store/store_fixture.h"

namespace dlvr {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Fingerprint kContent = 42;
constexpr PartKey kPart{kSampleTimestep, 0, 1, kContent};
constexpr std::array<BlockId, 1> kBlocks{0};

RegionKey bundle_with(int bits) { return {kSampleTimestep, 0, 1, kContent, static_cast<int8_t>(bits)}; }

class BundleTest : public StoreTest {
 protected:
  BundleTest() { block.put_in(source); }

  void put_bundle(int bits) {
    BundleDraft draft(block.geometry, bundle_with(bits));
    const auto answer = cut_part(source, block.cut(1, bits), [] {});
    draft.add(draft.check(kBlocks, answer), answer);
    store->put(kSampleTimestep, block.geometry, draft.items(), Clock::now(), [] {});
  }

  const RoughBlock block{0.5};
  Store source{std::make_shared<FaultyDisk>(), 0};
};

TEST_F(BundleTest, APartRoundsAsItsBlockDoes) {
  for (const int octant : {0, 1}) {
    const RegionKey bundle{kSampleTimestep, 0, static_cast<BlockId>(octant), kContent, 6};
    BundleDraft draft(block.geometry, bundle);
    const auto answer = cut_part(source, block.cut(octant, 6), [] {});
    draft.add(draft.check(kBlocks, answer), answer);
    store->put(kSampleTimestep, block.geometry, draft.items(), Clock::now(), [] {});
    restart();
    for (const Voxels& exact : block.levels) {
      const Voxels part = store->read(PartKey{kSampleTimestep, 0, octant, kContent}, exact.level);
      ASSERT_EQ(part.box, BlockTree(block.geometry).voxels_of(TreeBox().octant(octant), exact.level, kBorder));
      for (int64_t n = 0; n < part.box.count(); ++n) {
        const float value = exact.at(part.box.at(n));
        ASSERT_EQ(std::isfinite(part.values[n]), std::isfinite(value));
        for (const int bits : {4, 6}) {
          if (!std::isfinite(value)) continue;
          ASSERT_EQ(with_bits(part.values[n], bits), with_bits(value, bits));
        }
      }
    }
  }
}

TEST_F(BundleTest, IsNoBlockAndIsAnnouncedWithItsBits) {
  put_bundle(6);
  restart();
  EXPECT_THAT(store->regions(), ElementsAre(bundle_with(6)));
  EXPECT_THAT(store->blocks(), IsEmpty());
  EXPECT_EQ(store->bits_of(kPart), 6);
  EXPECT_EQ(store->usage().block_bytes, 0);
  EXPECT_EQ(store->usage().part_bytes, store->bytes_of(kPart, 0, kCoarsest));
  EXPECT_FALSE(store->has(PartKey{kSampleTimestep, 0, 1, kContent + 1}));
  for (const ItemKey& item : store->items()) EXPECT_TRUE(store->verify(item, [] {}));
}

TEST_F(BundleTest, ATwinWithOtherBitsIsNotMixedIn) {
  put_bundle(4);
  put_bundle(9);
  EXPECT_THAT(store->regions(), ElementsAre(bundle_with(4)));
  EXPECT_EQ(store->bits_of(kPart), 4);
  only_pack();
}

TEST_F(BundleTest, GoesWholeWhenItIsDroppedOrAPartIsDamaged) {
  const std::function<void()> ways[] = {[&] { store->drop(std::array{ItemKey(bundle_with(0))}); },
                                        [&] { store->drop_dataset(kSampleTimestep.dataset); },
                                        [&] {
                                          only_pack().back() ^= std::byte{1};
                                          EXPECT_THAT([&] { store->read(kPart, kCoarsest); }, fails_with("damaged"));
                                        }};
  std::vector<RegionKey> removed;
  store->listen([&](const StoreChange& change) {
    removed.insert(removed.end(), change.regions_removed.begin(), change.regions_removed.end());
  });
  for (const auto& remove : ways) {
    put_bundle(6);
    remove();
    EXPECT_THAT(std::exchange(removed, {}), ElementsAre(bundle_with(6)));
    EXPECT_THAT(store->items(), IsEmpty());
    EXPECT_EQ(store->usage().region_bytes + store->usage().part_bytes, 0);
    EXPECT_EQ(disk->names.size(), 1);
  }
}

TEST_F(BundleTest, MakesWayForRegionsAndBlocks) {
  const RegionKey region{kSampleTimestep, 1, 0, kContent};
  NewItem item{PackItem::of_region(region, {})};
  for (Level level = 1; level < kLevels; ++level) {
    item.levels[level] = std::as_bytes(std::span(block.levels[level].values));
    item.item.checksums[level] = checksum(item.levels[level]);
  }
  put_bundle(15);
  restart(store->usage().part_bytes * 1.2);
  store->put(kSampleTimestep, block.geometry, {&item, 1}, Clock::now(), [] {});
  EXPECT_THAT(store->regions(), ElementsAre(region));
  EXPECT_THAT([&] { put_bundle(15); }, fails_with("disk_full"));

  restart(source.usage().block_bytes);
  put_bundle(4);
  block.put_in(*store);
  EXPECT_THAT(store->regions(), IsEmpty());
}

TEST_F(BundleTest, TakesNoPartThatIsDamagedOrHasOtherBits) {
  const BundleDraft draft(block.geometry, bundle_with(6));
  EXPECT_THROW(draft.check(kBlocks, cut_part(source, block.cut(1, 4), [] {})), Fault);
  EXPECT_THROW(draft.check(kBlocks, cut_part(source, block.cut(0, 6), [] {})), Fault);
  auto answer = cut_part(source, block.cut(1, 6), [] {});
  std::string spoilt(reinterpret_cast<const char*>(answer.attachment.bytes().data()), answer.attachment.size());
  spoilt[spoilt.size() / 2] ^= 1;
  answer.attachment = Attachment::of(std::move(spoilt));
  EXPECT_THROW(draft.check(kBlocks, answer), Fault);
  EXPECT_THROW(cut_part(source, block.cut(2, 6), [] {}), Fault);
}

TEST(BitSearch, EndsAtTheMostBitsThatFit) {
  // With `shared` leading bits that cost nothing.
  const auto tries = [](int shared, uint64_t allowed) {
    std::vector<int> fitting;
    for (BitSearch search; search.next() > 0;) {
      const int bits = search.next();
      fitting.push_back(search.note(std::max(bits - shared, 0) + 1, allowed) ? bits : -bits);
    }
    return fitting;
  };
  EXPECT_THAT(tries(0, 8), ElementsAre(6));
  EXPECT_THAT(tries(0, 6), ElementsAre(-6, 4));
  EXPECT_THAT(tries(0, 4), ElementsAre(-6, -4));
  EXPECT_THAT(tries(8, 4), ElementsAre(6, 9, -12));
  EXPECT_THAT(tries(20, 4), ElementsAre(6, 9, 12, 15));
}

}  // namespace
}  // namespace dlvr
