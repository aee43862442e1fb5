#include "common/tiles/coded_level.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <functional>
#include <random>

#include "common/tiles/tile_set.h"
#include "common/volume/voxels.h"

namespace dlvr {
namespace {

using Field = std::function<float(const Index3&, std::mt19937&)>;

float noise(std::mt19937& random) { return std::normal_distribution<float>()(random); }

const std::vector<Field> kFields{
    [](const Index3&, auto& random) { return std::bit_cast<float>(static_cast<uint32_t>(random())); },
    [](const Index3&, auto& random) { return std::exp(noise(random)); },
    [](const Index3&, auto& random) { return noise(random); },
    [](const Index3&, auto& random) { return 1e-38F * noise(random); },
    [](const Index3&, auto& random) { return static_cast<float>(static_cast<int>(random() % 256) - 100); },
    [](const Index3& at, auto&) { return 2 + std::sin(0.02F * at[0] + 0.03F * at[1] + 0.01F * at[2]); },
    [](const Index3&, auto&) { return -0.0F; },
    [](const Index3& at, auto& random) { return std::array{NAN, 0.0F, 1 + noise(random) / 8}[std::min(at[0] % 7, 2)]; },
    [](const Index3& at, auto& random) {
      return std::array{INFINITY, -3.4028235e38F, noise(random)}[std::min(at[1] % 19, 2)];
    },
    // So smooth that its tiles have a wide field.
    [](const Index3& at, auto&) { return -1 / (9000.0F + at[0] + 2 * at[1] + 3 * at[2]); }};

struct Coded {
  Coded(const Index3& size, const Field& field) : box{{3, 5, 7}, {3 + size[0], 5 + size[1], 7 + size[2]}} {
    std::mt19937 random(1);
    for (int64_t n = 0; n < box.count(); ++n) values.push_back(field(box.at(n), random));
    sum = encode_level(box, values, bytes);
  }

  std::span<const std::byte> span() const { return std::as_bytes(std::span(bytes)); }

  IndexBox box;
  std::vector<float> values;
  std::string bytes;
  uint64_t sum;
};

bool same_bits(std::span<const float> a, std::span<const float> b) {
  return std::ranges::equal(std::as_bytes(a), std::as_bytes(b));
}

TEST(CodedLevel, EveryProcessorWritesTheSameBytesAndReadsBackEveryBit) {
  for (const Index3& size : {Index3{1, 1, 1}, {6, 6, 6}, {3, 40, 10}, {23, 23, 23}, {34, 33, 18}, {41, 1, 24}}) {
    for (const Field& field : kFields) {
      const Coded best(size, field);
      for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
        SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", field " << &field - kFields.data()
                                        << ", width " << size[0]);
        hwy::SetSupportedTargetsForTest(target);
        EXPECT_TRUE(Coded(size, field).bytes == best.bytes);
        std::vector<float> back(best.values.size());
        EXPECT_NO_THROW(decode_level(best.box, best.sum, best.span(), back));
        EXPECT_TRUE(same_bits(back, best.values));
      }
      hwy::SetSupportedTargetsForTest(0);
    }
  }
}

TEST(CodedLevel, ALargeLevelIsDecodedAndCheckedInPieces) {
  Coded coded({130, 130, 66}, kFields[1]);
  int pieces = 0;
  std::vector<float> back(coded.values.size());
  decode_level(coded.box, coded.sum, coded.span(), back, [&] { ++pieces; });
  EXPECT_TRUE(same_bits(back, coded.values));
  EXPECT_EQ(std::exchange(pieces, 0), 4);
  check_ranges(coded.box, coded.sum, coded.span(), back, [&] { ++pieces; });
  EXPECT_EQ(pieces, 4);
  back.back() = 1e30F;
  EXPECT_ANY_THROW(check_ranges(coded.box, coded.sum, coded.span(), back));
}

TEST(CodedLevel, ShrinksSmoothFieldsAndIntegersAndBarelyGrowsNoise) {
  const auto bits = [](int field) { return 8.0 * Coded({64, 64, 64}, kFields[field]).bytes.size() / (64 * 64 * 64); };
  EXPECT_LT(bits(0), 34);
  EXPECT_LT(bits(4), 19);
  EXPECT_LT(bits(5), 19);
  EXPECT_LT(bits(9), 11);
  EXPECT_LT(bits(6), 0.5);
}

TEST(CodedLevel, FindsEveryFlippedBitAndAnyOtherLevel) {
  Coded coded({24, 8, 8}, kFields[1]);
  for (size_t n = 0; n < coded.bytes.size(); ++n) {
    coded.bytes[n] ^= 1 << n % 8;
    ASSERT_THROW(check_level(coded.box, coded.sum, coded.span()), Fault) << n;
    coded.bytes[n] ^= 1 << n % 8;
  }
  EXPECT_NO_THROW(check_level(coded.box, coded.sum, coded.span()));
  EXPECT_THROW(check_level(coded.box, coded.sum + 1, coded.span()), Fault);
  EXPECT_THROW(check_level(coded.box, coded.sum, coded.span().first(coded.bytes.size() - 1)), Fault);
  EXPECT_THROW(check_level(coded.box, coded.sum, {}), Fault);
}

// As a holder has it after reading no more than these bits need.
TileSet read_for(const Coded& coded, int bits) {
  const TileSet whole(coded.box, coded.sum, coded.bytes);
  TileSet set(whole.shared_index());
  const std::vector<TilePiece> pieces = set.lacking(set.index().all_for(bits));
  std::string bytes;
  whole.append(pieces, bytes);
  set.add(pieces, bytes);
  return set;
}

TEST(TileSet, EveryProcessorRoundsByTheRuleFromTheFirstSectionsAlone) {
  for (const Field& field : kFields) {
    const Coded coded({35, 20, 7}, field);
    for (int bits = kFewestBits; bits < kEveryBit; ++bits) {
      const TileSet set = read_for(coded, bits);
      std::vector<float> expected, floats(coded.values.size());
      std::vector<uint16_t> expected_halves, halves(floats.size());
      for (const float value : coded.values) {
        expected.push_back(std::isfinite(value) ? with_bits(value, bits) : NAN);
        expected_halves.push_back(std::bit_cast<uint32_t>(expected.back()) >> 16);
      }
      for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
        SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", field " << &field - kFields.data() << ", "
                                        << bits << " bits");
        hwy::SetSupportedTargetsForTest(target);
        set.decode(set.depths(), coded.box, floats, bits);
        EXPECT_TRUE(same_bits(floats, expected));
        if (bits > kMostHalfWordBits) continue;
        set.decode(set.depths(), coded.box, halves, bits);
        EXPECT_TRUE(halves == expected_halves);
      }
      hwy::SetSupportedTargetsForTest(0);
    }
  }
}

TEST(TileSet, TheFirstBitsAreOneShortRunBehindTheIndex) {
  const Coded coded({64, 64, 64}, kFields[1]);
  const TileIndex index(coded.box, coded.sum, coded.span());
  const std::vector<TilePiece> pieces = index.pieces(index.nothing(), index.all_for(4));
  EXPECT_EQ(pieces.back().offset + pieces.back().size, TileIndex::bytes_for(coded.box) + bytes_of(pieces));
  EXPECT_LT(bytes_of(pieces), coded.bytes.size() / 3);
}

TEST(TileSet, BitsThatATileSharesTakeNextToNoBytes) {
  const auto bits_a_voxel = [](const Field& field, int bits) {
    const Coded coded({32, 32, 32}, field);
    const TileIndex index(coded.box, coded.sum, coded.span());
    return 8.0 * bytes_of(index.pieces(index.nothing(), index.all_for(bits))) / coded.values.size();
  };
  const Field narrow = [](const Index3&, auto& random) { return -1.5F - 0x1p-20F * (random() % 2048); };
  EXPECT_LT(bits_a_voxel(narrow, 9), 0.05);
  EXPECT_LT(bits_a_voxel(narrow, 12), 3.1);
  const Field rounded = [](const Index3& at, auto& random) { return with_bits(kFields[1](at, random), 6); };
  EXPECT_LT(bits_a_voxel(rounded, kEveryBit), bits_a_voxel(kFields[1], 6) + 0.1);
}

TEST(TileCode, RefusesASectionThatIsTooLongOrTooShort) {
  const Coded coded({9, 5, 4}, kFields[2]);
  TileSections sections;
  encode_tile({9, 5, 4}, coded.values, sections);
  const auto decodes = [](const TileSections& these) {
    std::vector<std::span<const std::byte>> spans;
    for (const std::string& one : these) spans.push_back(std::as_bytes(std::span(one)));
    std::array<float, size_t{9} * 5 * 4> values{};
    return decode_tile({9, 5, 4}, spans, kEveryBit, {values.data(), 9, int64_t{9} * 5});
  };
  EXPECT_TRUE(decodes(sections));
  for (int n = 0; n < kSections; ++n) {
    for (const size_t size : {size_t{0}, sections[n].size() - 1, sections[n].size() + 1, size_t{65535}}) {
      TileSections wrong = sections;
      wrong[n].resize(size, '\xFF');
      EXPECT_FALSE(decodes(wrong)) << n << ", " << size;
    }
  }
}

TEST(TileSet, GrowsPieceByPieceAndDecodesAnyBox) {
  const Coded coded({50, 34, 34}, kFields[1]);
  const TileSet lender(coded.box, coded.sum, coded.bytes);
  std::string index;
  lender.index().append_to(index);
  TileSet set(std::make_shared<const TileIndex>(coded.box, coded.sum, std::as_bytes(std::span(index)))), other = set;
  const auto borrow = [&](TileSet& into, const IndexBox& box) {
    const std::vector<TilePiece> pieces = into.lacking(into.index().all_of(box));
    std::string bytes;
    lender.append(pieces, bytes);
    EXPECT_THROW(into.add(pieces, std::string(bytes.size(), 'x')), Fault);
    into.add(pieces, bytes);
  };
  const IndexBox box{{10, 6, 9}, {30, 20, 12}};
  borrow(set, IndexBox::of(box.low));
  borrow(other, IndexBox::of({29, 6, 9}));
  set.merge(other);
  EXPECT_EQ(set.depths(), set.index().all_of(box));
  std::vector<float> part(box.count()), expected(box.count()), all(coded.box.count());
  set.decode(set.depths(), box, part);
  copy_overlap(coded.box, coded.values, box, expected);
  EXPECT_EQ(part, expected);
  set.decode(set.depths(), coded.box, all);
  EXPECT_EQ(std::ranges::count_if(all, [](float value) { return !std::isnan(value); }), 2 * 16 * 16 * 16);
}

}  // namespace
}  // namespace dlvr
