#include "image/score/histogram.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>

#include "image/score/test_volume.h"

namespace dlvr {
namespace {

const Geometry kGeometry{{100, 64, 50}, 16};

float wave(int x, int y, int z) { return std::sin(0.11f * x + 0.2f * z) + std::sin(0.13f * y) + std::sin(0.31f * z); }

template <class Field>
void expect_true_quantiles(const Field& field) {
  const IndexBox voxels{{}, kGeometry.shape};
  std::vector<float> values(voxels.count());
  for (int64_t n = 0; n < voxels.count(); ++n) values[n] = std::apply(field, voxels.at(n));
  std::ranges::sort(values);
  const ValueHistogram histogram(kGeometry, summarize_field(kGeometry, field));
  EXPECT_EQ(histogram.min(), values.front());
  EXPECT_EQ(histogram.max(), values.back());
  EXPECT_EQ(histogram.least_positive(), *std::ranges::upper_bound(values, 0));
  for (const double share : {0.01, 0.1, 0.5, 0.9, 0.99}) {
    const double below = std::ranges::lower_bound(values, histogram.quantile(share)) - values.begin();
    EXPECT_NEAR(below / values.size(), share, std::min({0.02, share / 2, (1 - share) / 2}));
  }
}

TEST(ValueHistogram, FindsQuantilesOfSignedValues) { expect_true_quantiles(wave); }

TEST(ValueHistogram, FindsQuantilesOverManyDecades) {
  expect_true_quantiles([](int x, int y, int z) { return 1e-24f * std::exp(3 * wave(x, y, z)); });
}

TEST(ValueHistogram, FindsTheOuterPercentilesOfNoise) {
  const IndexBox voxels{{}, {64, 64, 64}};
  std::mt19937 random(1);
  std::normal_distribution<float> normal;
  std::vector<float> values(voxels.count());
  for (const bool is_skewed : {false, true}) {
    for (float& value : values) value = is_skewed ? std::exp(normal(random)) : normal(random);
    const auto field = [&](int x, int y, int z) { return values[voxels.offset({x, y, z})]; };
    for (const int block : {16, 64}) {
      const Geometry geometry{voxels.high, block};
      const ValueHistogram histogram(geometry, summarize_field(geometry, field));
      const double low = histogram.quantile(0.0005), high = histogram.quantile(0.9995);
      const double outside = std::ranges::count_if(values, [&](float value) { return value < low || value > high; });
      EXPECT_NEAR(outside / values.size(), 0.001, 0.0007) << is_skewed << " " << block;
    }
  }
}

TEST(ValueHistogram, KeepsTheDecadesOfASkewedFieldBesideEnormousVoxels) {
  const Geometry geometry{{32, 32, 32}, 32};
  for (const float sign : {1.0f, -1.0f}) {
    const auto field = [&](int x, int y, int z) {
      return x == 5 && y == 9 && z == 2 ? 1e30f : sign * std::pow(10.0f, z / 4.0f);
    };
    const ValueHistogram histogram(geometry, summarize_field(geometry, field));
    for (const double share : {0.5, 0.75, 0.999})
      EXPECT_NEAR(std::log10(sign * histogram.quantile(sign > 0 ? share : 1 - share)), 7.75 * share, 0.3);
  }
}

TEST(ValueHistogram, OneWildVoxelMovesTheRangeButNotThePercentiles) {
  const auto field = [](int x, int y, int z) { return x == 40 && y == 40 && z == 40 ? 1e30f : wave(x, y, z); };
  const ValueHistogram histogram(kGeometry, summarize_field(kGeometry, field));
  EXPECT_EQ(histogram.max(), 1e30f);
  EXPECT_LT(histogram.quantile(0.9995), 3);
}

TEST(ValueHistogram, WildVoxelsInEveryBlockLeaveTheOuterPercentilesAmongTheRest) {
  for (const int block : {16, 64}) {
    const Geometry geometry{{64, 64, 64}, block};
    for (const float background : {0.0f, 4.0f, -3000.0f}) {
      for (const float wild : {65535.0f, -1e9f, 1e20f}) {
        const auto field = [&](int x, int y, int z) {
          return x % 16 == 5 && y % 16 == 9 && z % 16 == 2 ? wild : background + wave(x, y, z);
        };
        const ValueHistogram histogram(geometry, summarize_field(geometry, field));
        SCOPED_TRACE(testing::Message() << block << " " << background << " " << wild);
        EXPECT_NEAR(histogram.quantile(0.0005), background - 3, 1);
        EXPECT_NEAR(histogram.quantile(0.9995), background + 3, 1);
      }
    }
  }
}

// An expected failure: only the voxels could tell where the rest lie, and release 0.2.0 did not record it.
TEST(ValueHistogram, WildVoxelsDoNotDecideThePercentilesOfOldSummaries) {
  const auto field = [](int x, int y, int z) {
    return x % 32 == 2 && y % 32 == 9 && z % 16 == 5 ? 1e9f : 4 + wave(x, y, z);
  };
  auto summaries = summarize_field(kGeometry, field);
  EXPECT_LT(ValueHistogram(kGeometry, summaries).quantile(0.9995), 8);
  for (Summary& summary : summaries) summary.outliers = {};
  const double top = ValueHistogram(kGeometry, summaries).quantile(0.9995);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(top, 8), "top");
}

TEST(ValueHistogram, ACompactObjectKeepsTheTopOfTheRange) {
  const Geometry geometry{{128, 128, 128}, 128};
  const auto field = [](int x, int y, int z) {
    return (1.5f + wave(x, y, z) / 6) * (std::hypot(x - 50, y - 47, z - 45) < 10 ? 1000.0f : 1.0f);
  };
  EXPECT_GT(ValueHistogram(geometry, summarize_field(geometry, field)).quantile(0.9995), 500);
}

TEST(ValueHistogram, WildVoxelsOnEmptySpaceDoNotHideAnObject) {
  const auto field = [](int x, int y, int z) {
    return x % 32 == 5 && y % 32 == 9 && z % 16 == 2 ? 1e9f : x < 40 ? 4 + wave(x, y, z) : 0;
  };
  const ValueHistogram histogram(kGeometry, summarize_field(kGeometry, field));
  EXPECT_EQ(histogram.quantile(0.5), 0);
  EXPECT_NEAR(histogram.quantile(0.9995), 7, 1);
}

TEST(ValueHistogram, CountsScatteredPeaksOnce) {
  const auto field = [](int x, int y, int z) {
    return x % 16 == 5 && y % 16 == 9 && z % 8 == 2 ? 1e4f : wave(x, y, z);
  };
  const ValueHistogram histogram(kGeometry, summarize_field(kGeometry, field));
  EXPECT_NEAR(1 - histogram.share_below(4), 0.00045, 0.00015);
}

TEST(ValueHistogram, AWildVoxelDoesNotHideASmallObjectInItsBlock) {
  const Geometry geometry{{64, 64, 64}, 64};
  const auto field = [](int x, int y, int z) {
    return x == 50 && y == 50 && z == 50 ? 1e9f : x < 12 && y < 12 && z < 12 ? 4 + wave(x, y, z) : 0;
  };
  EXPECT_NEAR(ValueHistogram(geometry, summarize_field(geometry, field)).quantile(0.9995), 7, 1);
}

TEST(ValueHistogram, ThinFeaturesKeepTheTopOfTheRange) {
  const Geometry geometry{{64, 64, 64}, 32};
  const auto field = [](int x, int y, int z) { return y % 32 == 9 && z % 32 == 20 ? 1000 : wave(x, y, z); };
  std::vector<Summary> summaries = summarize_field(geometry, field);
  const double top = ValueHistogram(geometry, summaries).quantile(0.9995);
  for (Summary& summary : summaries) summary.outliers = {};
  EXPECT_NEAR(top / ValueHistogram(geometry, summaries).quantile(0.9995), 1, 0.1);
}

TEST(ValueHistogram, TwoTogetherCountTheVoxelsOfBoth) {
  const auto of = [](auto field) { return ValueHistogram(kGeometry, summarize_field(kGeometry, field)); };
  const ValueHistogram waves = of(wave), empty = of([](int, int, int) { return NAN; });
  const ValueHistogram all(ValueHistogram(empty, of([](int, int, int) { return 7.0f; })), waves);
  EXPECT_EQ(all.finite_voxels(), 2 * waves.finite_voxels());
  EXPECT_EQ(all.no_data_voxels(), waves.finite_voxels());
  EXPECT_EQ(all.least_positive(), waves.least_positive());
  EXPECT_NEAR(all.quantile(0.2), waves.quantile(0.4), 1e-9);
  EXPECT_NEAR(all.quantile(0.51), 7, 1e-9);
}

TEST(ValueHistogram, CountsNoDataExactlyAndBinsTheRest) {
  const ValueHistogram histogram(kGeometry,
                                 summarize_field(kGeometry, [](int x, int, int) { return x < 21 ? NAN : x; }));
  EXPECT_EQ(histogram.no_data_voxels(), 21 * 64 * 50);
  EXPECT_EQ(histogram.finite_voxels(), 79 * 64 * 50);
  const std::vector<double> bins = histogram.bins(histogram.min(), histogram.max(), 4, Scale::linear);
  EXPECT_NEAR(std::reduce(bins.begin(), bins.end()), histogram.finite_voxels(), 1e-3);
  for (const double voxels : bins) EXPECT_NEAR(voxels / histogram.finite_voxels(), 0.25, 0.03);
}

TEST(ValueHistogram, HandlesAConstantAndNothing) {
  const ValueHistogram constant(kGeometry, summarize_field(kGeometry, [](int, int, int) { return 7.0f; }));
  EXPECT_EQ(constant.quantile(0.01), 7);
  EXPECT_EQ(constant.quantile(1), 7);
  EXPECT_EQ(constant.bins(1, 100, 2, Scale::log), (std::vector<double>{100 * 64 * 50, 0}));

  const ValueHistogram empty(kGeometry, summarize_field(kGeometry, [](int, int, int) { return NAN; }));
  EXPECT_EQ(empty.finite_voxels(), 0);
  EXPECT_EQ(empty.quantile(0.5), 0);
  EXPECT_EQ(empty.bins(0, 1, 1, Scale::linear), std::vector<double>{0});
}

TEST(ValueHistogram, WeighsARefinedMeshsVoxelsByTheirVolumeToo) {
  const Geometry one{{16, 16, 16}, 16};
  const auto summary_of = [&](float value) { return summarize_field(one, [=](int, int, int) { return value; })[0]; };
  const BlockTree tree = BlockTree::parse(one, "11100000000" + std::string(14, '0'));
  std::vector<Summary> summaries;
  tree.for_each_leaf([&](BlockId /*id*/, const TreeBox& leaf) { summaries.push_back(summary_of(leaf.tier)); });
  const ValueHistogram histogram(tree, summaries);
  EXPECT_NEAR(histogram.quantile(0.6), 2, 0.5);
  for (const ValueHistogram& each : {histogram, ValueHistogram(histogram, histogram)}) {
    EXPECT_EQ(std::ceil(each.quantile_by_volume(0.87)), 1);
    EXPECT_EQ(std::ceil(each.quantile_by_volume(0.88)), 2);
    EXPECT_EQ(std::ceil(each.quantile_by_volume(0.99)), 3);
  }
  EXPECT_FALSE(ValueHistogram(one, {{summary_of(1)}}).is_refined());
}

}  // namespace
}  // namespace dlvr
