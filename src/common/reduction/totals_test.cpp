#include "common/reduction/totals.h"

#include <gtest/gtest.h>

#include <cfloat>
#include <random>

#include "common/base/fault.h"

namespace dlvr {
namespace {

double sum_of(std::span<const double> terms) {
  ReproducibleSum sum;
  for (const double term : terms) sum.add(ReproducibleSum::of(term));
  return sum.value();
}

TEST(ReproducibleSum, KeepsAnySingleTerm) {
  std::mt19937_64 random(1);
  for (const double term : {0.0, 1.0, -1.0, DBL_MAX, -DBL_MAX, DBL_MIN, DBL_TRUE_MIN, -DBL_TRUE_MIN})
    EXPECT_EQ(ReproducibleSum::of(term).value(), term);
  for (int n = 0; n < 100'000; ++n) {
    const auto term = std::bit_cast<double>(random());
    if (!std::isfinite(term)) continue;
    ASSERT_EQ(ReproducibleSum::of(term).value(), term);
    ASSERT_LT(ReproducibleSum::of(term).top, ReproducibleSum::kPlaces);
  }
}

TEST(ReproducibleSum, KeepsWhatADoubleWouldLose) { EXPECT_EQ(sum_of(std::array{1e20, 3.0, -1e20}), 3); }

TEST(ReproducibleSum, HasTheSameBitsInAnyOrderAndGrouping) {
  std::mt19937_64 random(2);
  for (const int orders_of_magnitude : {1, 30, 600}) {
    std::vector<double> terms(5000);
    long double plain = 0, size = 0;
    for (double& term : terms) {
      term = std::ldexp(std::normal_distribution()(random), static_cast<int>(random() % orders_of_magnitude) - 300);
      plain += term;
      size += std::abs(term);
    }
    const double first = sum_of(terms);
    EXPECT_NEAR(first, plain, 1e-16 * size);
    for (int round = 0; round < 20; ++round) {
      std::ranges::shuffle(terms, random);
      std::array<ReproducibleSum, 70> groups;
      for (const double term : terms) groups[random() % groups.size()].add(ReproducibleSum::of(term));
      ReproducibleSum sum;
      for (const ReproducibleSum& group : groups) sum.add(group);
      ASSERT_EQ(sum.value(), first);
    }
  }
}

wire::Reduction weighted_bins(int count) {
  wire::Reduction reduction;
  reduction.set_weight(0);
  wire::BinAxis& axis = *reduction.add_axes();
  for (int edge = 0; edge <= count; ++edge) axis.add_edges(edge);
  return reduction;
}

TEST(Totals, TravelWithOnlyTheBinsThatHaveVoxels) {
  Totals sent(weighted_bins(8000)), received(weighted_bins(8000));
  sent.add(7999, {3, 0.5, -2.25, 9, -4, 1});
  sent.highest = {-1, {7, 0, 70}};
  const std::string packed = sent.packed();
  EXPECT_LT(packed.size(), 64);
  for (int n = 0; n < 2; ++n) received.add_packed(std::as_bytes(std::span(packed)));
  const BinSums bin = received.at(7999);
  EXPECT_EQ(std::tuple(bin.count, bin.weights, bin.values, bin.squares, bin.low, bin.high),
            std::tuple(6U, 1.0, -4.5, 18.0, -4.0F, 1.0F));
  EXPECT_EQ(received.highest.voxel, (Index3{7, 0, 70}));
  EXPECT_EQ(received.at(0).count, 0);

  EXPECT_THROW(Totals(weighted_bins(7999)).add_packed(std::as_bytes(std::span(packed))), Fault);
  EXPECT_THROW(received.add_packed(std::as_bytes(std::span(packed)).first(packed.size() - 1)), Fault);
  EXPECT_THROW(received.add_packed({}), Fault);
}

}  // namespace
}  // namespace dlvr
