// Transfer functions at the limits of what a float can resolve.
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>
#include <set>

#include "image/render/test_picture.h"

namespace dlvr {
namespace {

constexpr Rgb kRed{1, 0, 0}, kGreen{0, 1, 0}, kBlue{0, 0, 1};

double wave(const Index3& at) { return std::sin(at[0] / 9.0) * std::cos(at[1] / 7.0) + std::sin(at[2] / 5.0); }

class OddTransfersTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // A value between the sides of a steep change does not count.
  double worst(const WholeVolume& volume, const Transfer& transfer, Level level, int side) const {
    const Vec3 middle{{200, 20, 12}};
    const View view{side, side, {middle + Vec3{{40, 50, 30}}, middle, {{0, 0, 1}}, Lens::perspective, 40}, transfer};
    const std::vector<Level> levels = uniform_levels(geometry_, level);
    const std::vector<Light> picture = draw_picture(volume, view, levels, 4);
    const Reference reference(volume, view);
    double error = 0;
    for (int n = 0; n < side * side; ++n) {
      const int x = n % side, y = n / side;
      error = std::max(error, error_from_nearest_side(reference, levels, x, y, picture[n]));
    }
    return error;
  }

  // Long, since a position's rounding grows with it.
  const Geometry geometry_{{250, 40, 24}, 64};
};

TEST_P(OddTransfersTest, AWideRampToAHugeOpacityIsRightAtItsFoot) {
  const WholeVolume smooth(geometry_, [](const Index3& at) { return std::exp(wave(at)); });
  const WholeVolume cut_off(geometry_, [](const Index3& at) { return std::max(wave(at), 0.0); });
  for (const double opacity : {1e2, 1e3, 1e5, 1e7, 1e12}) {
    for (const Level level : {0, 2}) {
      SCOPED_TRACE(testing::Message() << opacity << " at level " << int{level});
      const Transfer spike{Scale::log, 16, {{2, kRed, 0}, {2.1, kGreen, opacity}, {2.2, kBlue, 0}}};
      EXPECT_LT(worst(smooth, spike, level, 96), 0.3);
      EXPECT_LT(worst(smooth, {Scale::linear, 16, {{0.1, kRed, opacity}, {0.4, kGreen, 0}}}, level, 96), 0.3);
      EXPECT_LT(worst(cut_off, {Scale::linear, 16, {{1e-4, kRed, 0}, {1, kBlue, opacity}}}, level, 96), 0.3);
    }
  }
}

TEST_P(OddTransfersTest, APlateauBeforeAJumpKeepsItsColour) {
  const WholeVolume volume(geometry_, [](const Index3& at) { return at[1] < 10 ? 0.25f : at[1] < 25 ? 1.0f : 3.0f; });
  Transfer transfer{Scale::linear, 20, {}};
  for (const double value : {0.25, 1.0}) {
    transfer.points.insert(transfer.points.end(), {{value, kRed, 1}, {value * (1 + 1e-9), kBlue, 2}});
  }
  EXPECT_LT(worst(volume, transfer, 0, 24), 0.3);
}

TEST_P(OddTransfersTest, PointsMayBeSubnormal) {
  std::mt19937 random(GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 1);
  const auto power = [&](double low, double high) {
    return std::pow(10, std::uniform_real_distribution(low, high)(random));
  };
  for (const float tiny : {3e-45f, 1e-42f, 1e-39f, 1e-36f, 1e-33f}) {
    const std::array<float, 5> plateaus{0, tiny, 1, -tiny, 0};
    const WholeVolume mixed(geometry_, [&](const Index3& at) { return plateaus[(at[0] / 9 + at[1] / 14) % 5]; });
    const WholeVolume faint(geometry_, [&](const Index3& at) { return tiny * std::exp(wave(at)); });
    const WholeVolume plain(geometry_, [](const Index3& at) { return std::max(wave(at), 0.0); });
    for (int n = 0; n < 24; ++n) {
      Transfer transfer{n % 2 ? Scale::log : Scale::linear, power(0.5, 2), {}};
      std::set<double> values{tiny};
      for (const double value : {tiny * (1 + power(-7, 0)), tiny * power(-4, 0), 1.0, 0.0, -1.0 * tiny}) {
        if (random() % 2 && (value > 0 || transfer.scale == Scale::linear)) values.insert(value);
      }
      for (const double value : values) {
        transfer.points.push_back({value, std::array{kRed, kGreen, kBlue}[random() % 3], random() % 2 * power(-1, 2)});
      }
      for (const WholeVolume* volume : {&mixed, &faint, &plain}) {
        EXPECT_LT(worst(*volume, transfer, n % 4 / 2, 12), 0.3) << tiny << ", function " << n;
      }
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, OddTransfersTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace dlvr
