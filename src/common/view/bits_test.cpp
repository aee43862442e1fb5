#include "common/view/bits.h"

#include <gtest/gtest.h>

#include <cfloat>
#include <cmath>
#include <random>

namespace dlvr {
namespace {

Transfer from_to(double first, double last, Scale scale = Scale::linear) {
  return {.scale = scale, .points = {{.value = first}, {.value = last}}};
}

TEST(Bits, AValueBecomesTheMiddleOfItsStep) {
  EXPECT_EQ(with_bits(1, 4), 1.03125F);
  EXPECT_EQ(with_bits(1.06F, 4), 1.03125F);
  EXPECT_EQ(with_bits(-1.0625F, 4), -1.09375F);
  EXPECT_EQ(with_bits(1, 22), 1 + FLT_EPSILON);
  EXPECT_EQ(with_bits(FLT_MAX, 2), 0x1.Ep127F);
}

TEST(Bits, ZerosAndSubnormalsBecomeZeroAndNoDataStays) {
  for (const float tiny : {0.0F, -0.0F, FLT_MIN / 2, -FLT_TRUE_MIN})
    EXPECT_EQ(std::bit_cast<uint32_t>(with_bits(tiny, 22)), 0);
  EXPECT_EQ(with_bits(FLT_TRUE_MIN, kEveryBit), FLT_TRUE_MIN);
  EXPECT_EQ(with_bits(-INFINITY, 3), -INFINITY);
  EXPECT_TRUE(std::isnan(with_bits(NAN, 3)));
}

TEST(Bits, RoundingKeepsTheOrderAndCanBeDoneInStages) {
  std::mt19937 random(1);
  for (int n = 0; n < 10000; ++n) {
    const auto a = std::bit_cast<float>(static_cast<uint32_t>(random())), b = std::nextafter(a, INFINITY);
    const int bits = kFewestBits + n % (kEveryBit - kFewestBits);
    if (!std::isfinite(a)) continue;
    EXPECT_LE(with_bits(a, bits), with_bits(b, bits));
    EXPECT_EQ(with_bits(with_bits(a, bits + 1), bits), with_bits(a, bits));
  }
}

TEST(Bits, TheyMustResolveTheTransferFunction) {
  EXPECT_EQ(fewest_bits(from_to(0, 1)), 3);
  EXPECT_EQ(fewest_bits(from_to(-1, 1)), 2);
  EXPECT_EQ(fewest_bits(from_to(-DBL_MAX, DBL_MAX)), 2);
  EXPECT_EQ(fewest_bits(from_to(0.45, 0.49)), 7);
  EXPECT_EQ(fewest_bits(from_to(-0.49, -0.45)), 7);
  EXPECT_EQ(fewest_bits(from_to(0.01, 50, Scale::log)), 2);
  EXPECT_EQ(fewest_bits(from_to(1, 2, Scale::log)), 4);
  EXPECT_EQ(fewest_bits(from_to(1e7, 1e7 + 1)), kEveryBit);
  EXPECT_EQ(fewest_bits(Transfer{.points = {{.value = 0}}}), kEveryBit);
}

TEST(Bits, SurfacesAreNeverRounded) {
  View view{.transfer = from_to(0, 1)};
  EXPECT_EQ(fewest_bits(view), 3);
  view.surfaces.emplace();
  EXPECT_EQ(fewest_bits(view), kEveryBit);
}

}  // namespace
}  // namespace dlvr
