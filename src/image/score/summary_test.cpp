#include "image/score/summary.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cfloat>

#include "image/score/test_volume.h"

namespace dlvr {
namespace {

const Geometry kOneBlock{{32, 32, 32}, 32};

float largest_rms(const Deviation& deviation) { return from_log_byte(std::ranges::max(deviation.rms)); }

float share_with_data(const Summary& summary) {
  float sum = 0;
  for (const LogByte share : summary.share) sum += from_log_byte(share);
  return sum;
}

TEST(LogByte, KeepsZeroAndComesWithinThreePercent) {
  EXPECT_EQ(from_log_byte(to_log_byte(0)), 0);
  EXPECT_EQ(from_log_byte(to_log_byte(NAN)), 0);
  for (double value = 1e-5; value < 4; value *= 1.37) EXPECT_NEAR(from_log_byte(to_log_byte(value)) / value, 1, 0.03);
}

TEST(Summary, RangeTakesInTheNeighboursNearestVoxelsAndNoOthers) {
  const auto summaries = summarize_field({{40, 3, 1}, 16}, [](int x, int, int) { return x - 20.0f; });
  EXPECT_EQ(std::pair(summaries[0].min, summaries[0].max), std::pair(-20.0f, -4.0f));
  EXPECT_EQ(std::pair(summaries[1].min, summaries[1].max), std::pair(-5.0f, 12.0f));
  EXPECT_EQ(std::pair(summaries[2].min, summaries[2].max), std::pair(11.0f, 19.0f));
  EXPECT_EQ(summaries[0].least_positive, 0);
  EXPECT_EQ(summaries[1].least_positive, 1);
}

TEST(Summary, NanAndInfinityAreNoData) {
  const auto summaries = summarize_field(
      {{48, 16, 16}, 16}, [](int x, int y, int) { return x < 8 ? 2.0f : std::array{NAN, INFINITY, -INFINITY}[y % 3]; });
  EXPECT_EQ(std::pair(summaries[0].min, summaries[0].max), std::pair(2.0f, 2.0f));
  EXPECT_EQ(summaries[0].no_data, 8 * 16 * 16);
  EXPECT_NEAR(share_with_data(summaries[0]), 0.45, 0.08);
  EXPECT_FALSE(summaries[2].has_data());
  EXPECT_EQ(summaries[2].no_data, 16 * 16 * 16);
}

TEST(Summary, AConstantLosesNothingByCoarsening) {
  for (const Geometry& geometry : {kOneBlock, Geometry{{1, 1, 1}, 256}, Geometry{{33, 17, 9}, 64}}) {
    const Summary summary = summarize_field(geometry, [](int, int, int) { return 0.3f; })[0];
    EXPECT_NEAR(share_with_data(summary), 1, 0.03);
    for (const Deviation& deviation : summary.coarsening) EXPECT_LT(largest_rms(deviation), 1e-5);
  }
}

TEST(Summary, FineDetailAndCoarseLevelsDeviateMore) {
  const auto waves = [](float frequency) {
    return summarize_field(kOneBlock,
                           [=](int x, int y, int) { return std::sin(frequency * x) * std::sin(frequency * y); })[0];
  };
  const Summary smooth = waves(0.15), rough = waves(1.2);
  EXPECT_GT(largest_rms(rough.coarsening[0]), 3 * largest_rms(smooth.coarsening[0]));
  EXPECT_GT(largest_rms(smooth.coarsening[1]), 1.5 * largest_rms(smooth.coarsening[0]));
}

TEST(Summary, MagnitudeDoesNotMatter) {
  const auto scaled = [](float scale) {
    return summarize_field(kOneBlock,
                           [=](int x, int y, int z) { return scale * std::sin(0.5f * x + 0.01f * y * z); })[0];
  };
  for (const float scale : {0x1p-100f, 0x1p120f}) {
    EXPECT_EQ(scaled(scale).share, scaled(1).share);
    EXPECT_EQ(scaled(scale).coarsening[0].rms, scaled(1).coarsening[0].rms);
  }
}

TEST(Summary, BandsSpanTheRangeAtTheEndsOfFloat) {
  for (const auto& [low, high] :
       {std::pair(-FLT_MAX, FLT_MAX), {0, FLT_TRUE_MIN}, {0, 0}, {1e-30, 1e30}, {-5, -4.999999}}) {
    const Summary summary = summarize_field(kOneBlock, [&](int x, int, int) { return x < 13 ? low : high; })[0];
    const auto edges = band_edges(summary);
    EXPECT_TRUE(std::ranges::is_sorted(edges));
    EXPECT_EQ(edges.front(), low);
    EXPECT_EQ(edges.back(), high);
    EXPECT_NEAR(share_with_data(summary), 1, 0.15);
  }
}

}  // namespace
}  // namespace dlvr
