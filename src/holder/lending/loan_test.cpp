#include "holder/lending/loan.h"

#include <gtest/gtest.h>

#include <cmath>

#include "common/base/fault.h"
#include "common/protocol/convert.h"
#include "common/tiles/coded_level.h"
#include "holder/lending/borrowed_tiles.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

const Geometry kGeometry{{128, 64, 64}, 64};
const IndexBox kBox = stored_box(kGeometry, IndexBox::of({0, 0, 0}), 0), kCorner{{0, 0, 0}, {20, 20, 20}};

CheckedTiles whole_copy(float phase) {
  std::vector<float> values(kBox.count());
  for (size_t n = 0; n < values.size(); ++n) values[n] = 2 + std::sin(phase + 0.01F * n);
  std::string coded;
  const uint64_t sum = encode_level(kBox, values, coded);
  return {{sum, 1, 2, 3}, TileSet(kBox, sum, std::move(coded))};
}

std::vector<float> corner_of(const TileSet& tiles) {
  std::vector<float> values(kCorner.count());
  tiles.decode(tiles.index().all_of(kCorner), kCorner, values);
  return values;
}

class LoanTest : public testing::Test {
 protected:
  LoanTest() {
    *terms.mutable_of() = to_wire(key.of);
    *terms.mutable_geometry() = to_wire(kGeometry);
    terms.add_blocks(0);
  }

  Parcel<wire::Loan> lent_by(const CheckedTiles& lender, size_t most_bytes = 1 << 20) {
    return lend(terms, ask_for(needs, most_bytes), [&](auto&&...) { return lender; });
  }
  int borrow_all_from(const CheckedTiles& lender, size_t step_bytes = 1 << 20) {
    int steps = 0;
    while (!needs[0].is_met() && take_loan(kGeometry, lent_by(lender, step_bytes), needs)) ++steps;
    return steps;
  }

  const CheckedTiles copy = whole_copy(0);
  const BrickKey key{{1, 0}, 0, 0, 0, fingerprint_of(copy.checksums)};
  wire::LoanTerms terms;
  std::vector<Need> needs{{key, {}, [](const TileIndex& index) { return index.all_of(kCorner); }}};
};

TEST_F(LoanTest, BringsTheChosenTilesAloneInStepsOfAnySize) {
  EXPECT_GT(borrow_all_from(copy, 20'000), 3);
  const TileSet& tiles = needs[0].held.value().tiles;
  EXPECT_EQ(tiles.depths(), tiles.index().all_of(kCorner));
  EXPECT_EQ(corner_of(tiles), corner_of(copy.tiles));
}

TEST_F(LoanTest, ABorrowerLendsWhatItHasAndAnotherLenderTheRest) {
  borrow_all_from(copy);
  const CheckedTiles part = needs[0].held.value();
  needs = {{key, {}, [](const TileIndex& index) { return index.everything(); }}};
  EXPECT_EQ(borrow_all_from(part), 2);
  EXPECT_FALSE(needs[0].is_met());
  borrow_all_from(copy);
  EXPECT_TRUE(needs[0].is_met());
}

TEST_F(LoanTest, AStaleOrDamagedCopyIsNeverTaken) {
  CheckedTiles stale = whole_copy(1);
  EXPECT_THROW(borrow_all_from(stale), Fault);
  stale.checksums = copy.checksums;
  EXPECT_THROW(borrow_all_from(stale), Fault);
  EXPECT_FALSE(needs[0].held);

  for (int step = 0; step < 2; ++step) {  // The index, and then the tiles.
    const Parcel<wire::Loan> good = lent_by(copy);
    std::vector<std::byte> bytes(good.attachment.bytes().begin(), good.attachment.bytes().end());
    bytes[bytes.size() / 2] ^= std::byte{1};
    EXPECT_THROW(take_loan(kGeometry, {good.message, Attachment::of(bytes)}, needs), Fault);
    EXPECT_THROW(take_loan(kGeometry, {good.message, good.attachment.slice(0, 9)}, needs), Fault);
    EXPECT_FALSE(needs[0].is_met());
    take_loan(kGeometry, good, needs);
  }
  EXPECT_EQ(corner_of(needs[0].held.value().tiles), corner_of(copy.tiles));
}

TEST_F(LoanTest, OnlyTheTicketsBlocksAreLent) {
  terms.set_blocks(0, 1);
  EXPECT_THROW(lent_by(copy), Fault);
}

TEST_F(LoanTest, CopiesStayWithinTheLimitAndFadeAndGatewaysHearOfIt) {
  BrickCache cache(copy.tiles.memory_bytes() * 10);
  BorrowedTiles borrowed(cache);
  const auto key_of = [&](BlockId block) { return BrickKey{key.of, 0, 0, block}; };
  for (const BlockId block : {0, 1, 2}) borrowed.keep(key_of(block), copy, Time(block * 1s));
  EXPECT_LE(borrowed.used_bytes(), borrowed.limit_bytes());
  EXPECT_FALSE(borrowed.find(key_of(0)));
  EXPECT_EQ(borrowed.list().bricks_size(), 2);
  borrowed.take_changes();

  borrowed.drop_unused_since(Time(2s));
  EXPECT_TRUE(borrowed.find(key_of(2)));
  const wire::Lending changes = borrowed.take_changes();
  ASSERT_EQ(changes.bricks_size(), 1);
  EXPECT_EQ(std::pair(changes.bricks(0), changes.bytes(0)), std::pair(tag_of(key_of(1)), 0U));
}

}  // namespace
}  // namespace dlvr
