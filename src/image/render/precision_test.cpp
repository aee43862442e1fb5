// Fields, functions and views that single precision cannot draw.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numbers>
#include <random>

#include "image/render/test_picture.h"

namespace dlvr {
namespace {

constexpr Rgb kRed{1, 0, 0}, kGreen{0, 1, 0}, kBlue{0, 0, 1};
const Geometry kCube{{33, 33, 33}, 16};
constexpr Vec3 kMiddle{{16.5, 16.5, 16.5}};
const Camera kOblique{kMiddle + Vec3{{70, 50, 60}}, kMiddle, {{0, 0, 1}}};

// From -1 to 1.
double wave(const Index3& at) { return (std::sin(at[0] / 3.0) * std::cos(at[1] / 4.0) + std::sin(at[2] / 2.5)) / 2; }
bool is_in_clump(const Index3& at) { return wave({at[2], at[0], at[1]}) > 0.2; }

double radius(const Index3& at) { return length(Vec3{{at[0] + 0.5, at[1] + 0.5, at[2] + 0.5}} - kMiddle); }

class PrecisionTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // In 8-bit levels. A value between the sides of a jump does not count.
  static double worst(const WholeVolume& volume, const View& view, Level level = 0) {
    const std::vector<Level> levels = uniform_levels(volume.geometry(), level);
    const std::vector<Light> picture = draw_picture(volume, view, levels, 2);
    const Reference reference(volume, view);
    double error = 0, most_alpha = 0;
    for (int n = 0; n < std::ssize(picture); ++n) {
      const int x = n % view.width, y = n / view.width;
      error = std::max(error, error_from_nearest_side(reference, levels, x, y, picture[n]));
      most_alpha = std::max(most_alpha, 1 - picture[n].transmittance);
    }
    EXPECT_GT(most_alpha, 0.1);
    return error;
  }

  // Of the steps in the picture's middle stripe.
  static double share_in_doubles(const WholeVolume& volume, const View& view, Level level) {
    const Geometry& geometry = volume.geometry();
    const Caster caster(geometry, view, make_optics(view.transfer),
                        make_scene(volume, geometry.grid(), uniform_levels(geometry, level)));
    Stripe stripe;
    const Work work = caster.draw_and_count(stripe_count(view.height) / 2, false, stripe);
    return 1.0 * work.exact_steps / (work.exact_steps + work.samples);
  }

  // Steep slats in cells that are this much wider than high, seen along a wide axis.
  static std::pair<WholeVolume, View> wide_slats(double spacing) {
    const Vec3 eye{{-90.237, 16.5 * spacing, 16.5}};
    return {WholeVolume({{33, 33, 33}, 16, {}, {{spacing, spacing, 1}}},
                        [](const Index3& at) { return (2 + wave(at)) * (at[0] % 8 ? 1 : 1000); }),
            {33,
             33,
             {eye, eye + Vec3{{1, 0, 0}}, {{0, 0, 1}}, Lens::orthographic, 32.2},
             {Scale::linear, 10, {{1, kRed, 0}, {2, kGreen, 1}, {3, kBlue, 1.5}}}}};
  }

  static double worst(const WholeVolume& volume, const Transfer& transfer) {
    return worst(volume, {24, 24, kOblique, transfer});
  }
};

TEST_P(PrecisionTest, ALogFunctionOfManyDecadesMayHaveAThinShell) {
  const WholeVolume halo(kCube, [](const Index3& at) { return 2 * std::pow(10, -radius(at) / 2); });
  for (const double least : {1e-10, 1e-20, 1e-300}) {
    EXPECT_LT(worst(halo, {Scale::log, 16, {{least, kBlue, 0}, {0.99, kGreen, 2}, {0.995, kRed, 5}, {1, kRed, 0}}}),
              0.3)
        << least;
  }
}

TEST_P(PrecisionTest, OnlyTheRaysNearALonePeakTakeDoubles) {
  const WholeVolume peak({kCube.shape, 32},
                         [](const Index3& at) { return at == Index3{16, 16, 16} ? 1e9 : 2 + wave(at); });
  const View view{96, 96, kOblique, {Scale::linear, 30, {{1, kRed, 0}, {2, kGreen, 1}, {3, kBlue, 1.5}}}};
  EXPECT_GT(share_in_doubles(peak, view, 0), 0);
  EXPECT_LT(share_in_doubles(peak, view, 0), 0.5);
  EXPECT_LT(worst(peak, view), 0.3);
}

TEST_P(PrecisionTest, LabelsKeepTheirColoursAtHardEdges) {
  const WholeVolume labels(kCube, [](const Index3& at) { return 1 + at[0] / 11; });
  constexpr double kEdge = 1e-9;
  EXPECT_LT(
      worst(labels, {Scale::linear,
                     4,
                     {{1, kRed, 1}, {1 + kEdge, kGreen, 1}, {2, kGreen, 1}, {2 + kEdge, kBlue, 1}, {3, kBlue, 1}}}),
      0.3);
  Transfer layers{Scale::linear, 4, {}};
  for (const double label : {1, 2, 3}) {
    layers.points.insert(layers.points.end(),
                         {{label - kEdge, {}, 0}, {label, label == 2 ? kRed : kBlue, 1}, {label + kEdge, {}, 0}});
  }
  EXPECT_LT(worst(labels, layers), 0.3);
}

// A quarter turn leaves 1e-16 in the direction of the middle rays, which lie in a face between blocks.
TEST_P(PrecisionTest, RaysInAFaceAreDrawnAtAnyOpacity) {
  const Geometry geometry{{32, 32, 32}, 16};
  const WholeVolume ball(geometry, [](const Index3& at) { return 1000 + 10 * std::tanh((12 - radius(at)) / 4); });
  const Transfer shell{
      Scale::linear, 4, {{999, kRed, 0}, {1000, kRed, 40}, {1001, kRed, 0}, {2000, kBlue, 0}, {2001, kBlue, 1}}};
  const Transfer solid{Scale::linear, 4, {{990, kRed, 1e6}, {992, kGreen, 1e6}, {1000, kBlue, 1e6}}};
  for (int quarter = 1; quarter < 4; ++quarter) {
    const double angle = quarter * std::numbers::pi / 2;
    const Vec3 middle{{16, 16, 16}};
    const Camera camera{middle + 90 * Vec3{{std::cos(angle), std::sin(angle), 0.3}}, middle, {{0, 0, 1}}};
    for (const Transfer& transfer : {shell, solid}) EXPECT_LT(worst(ball, {9, 65, camera, transfer}), 0.3) << quarter;
  }
}

// On the plane a clump in the next one has no weight.
TEST_P(PrecisionTest, SamplesOnAPlaneOfCentresIgnoreHugeNeighbours) {
  for (const double contrast : {1e3, 1e5, 1e10}) {
    SCOPED_TRACE(contrast);
    const WholeVolume clumps(kCube,
                             [&](const Index3& at) { return (2 + wave(at)) * (is_in_clump(at) ? contrast : 1); });
    const Transfer transfer{Scale::linear, 2, {{1, kRed, 0}, {2, kGreen, 2}, {3, kBlue, 4}}};
    for (const double beside : {0.0, -1e-6}) {
      EXPECT_LT(worst(clumps, {48, 48, kOblique, transfer, Box{{}, {{33, 33, 16.5 + beside}}}}), 0.3) << beside;
    }
    EXPECT_LT(worst(clumps, {48, 48, kOblique, transfer}, 1), 0.3);
    const Camera above{kMiddle + Vec3{{0, 0, 100}}, kMiddle, {{0, 1, 0}}, Lens::orthographic, 5.1};
    EXPECT_LT(worst(clumps, {24, 24, above, transfer}), 0.3);
  }
}

// In most units a sample misses its plane by a last bit, which is weight enough for a fill value to show.
TEST_P(PrecisionTest, SamplesOnAPlaneOfCentresIgnoreAFillInAnyUnit) {
  const auto draw = [](double unit) {
    const WholeVolume slats({{33, 33, 33}, 16, -10 * Vec3{{unit, unit, unit}}, {{unit, unit, unit}}},
                            [](const Index3& at) { return at[0] % 2 || at[2] % 3 == 0 ? 1e20 : 2 + wave(at); });
    const Vec3 eye = unit * Vec3{{6.5, 6.5, 52.5}};
    const Camera above{eye, eye - Vec3{{0, 0, 1}}, {{0, 1, 0}}, Lens::orthographic, 15 * unit};
    const View view{15, 15, above, {Scale::linear, 16 * unit, {{1, kRed, 1}, {3, kBlue, 1}, {4, kBlue, 0}}}};
    return draw_picture(slats, view, uniform_levels(slats.geometry(), 0), 2);
  };
  const std::vector<Light> wanted = draw(1);
  EXPECT_LT(wanted[wanted.size() / 2].transmittance, 0.9);
  for (const double unit : {0.1, 0.101, 1.0 / 3}) {
    const std::vector<Light> picture = draw(unit);
    for (size_t n = 0; n < picture.size(); ++n) {
      ASSERT_NEAR(picture[n].transmittance, wanted[n].transmittance, 0.3 / 255) << unit << ", pixel " << n;
    }
  }
}

// A clip box or a camera that is placed at random often lies so near to a plane.
TEST_P(PrecisionTest, AFaceOrAnEyeNearAPlaneOfCentresStaysInSinglePrecision) {
  const WholeVolume clumps(kCube, [](const Index3& at) { return (2 + wave(at)) * (at[2] % 2 ? 1000 : 1); });
  const Transfer transfer{Scale::log, 1, {{1, kRed, 0}, {2, kGreen, 1}, {3, kBlue, 1.5}}};
  for (const double beside : {-1e-3, -2e-4, 2e-4, 1e-3}) {
    const Vec3 place{{12.2, 13.1, 30.5 + beside}};
    const Camera from_below{kMiddle + Vec3{{70, 50, -60}}, kMiddle, {{0, 0, 1}}};
    for (const View& view :
         {View{32, 32, kOblique, transfer, Box{{}, {{33, 33, place[2]}}}},
          View{32, 32, from_below, transfer, Box{{{0, 0, place[2] - 14}}, {{33, 33, 33}}}},
          View{32, 32, {place, place + Vec3{{1, 1, 0}}, {{0, 0, 1}}, Lens::perspective, 1}, transfer}}) {
      EXPECT_EQ(share_in_doubles(clumps, view, 0), 0) << beside;
      EXPECT_LT(worst(clumps, view), 0.3) << beside;
    }
  }
}

TEST_P(PrecisionTest, FacesBesideNoDataAreNotSpeckled) {
  const WholeVolume masked(kCube, [](const Index3& at) { return is_in_clump(at) ? NAN : wave(at); });
  const Transfer transfer{Scale::linear, 2, {{-1, kRed, 1}, {1, kBlue, 4}}};
  for (const double beside : {0.0, -5e-7, 5e-7}) {
    const Vec3 cut{{33, 33, 16.5 + beside}};
    EXPECT_LT(worst(masked, {48, 48, kOblique, transfer, Box{{}, cut}}), 0.3) << beside;
    EXPECT_LT(worst(masked, {48, 48, kOblique, transfer, Box{{{0, 0, cut[2]}}, {{33, 33, 33}}}}), 0.3) << beside;
  }
  EXPECT_LT(worst(masked, {48, 48, kOblique, transfer}, 1), 0.3);
}

TEST_P(PrecisionTest, ValuesMayBeAsSmallOrLargeAsFloatsGet) {
  for (const double top : {1e-42, 1e-39, 3.4e38}) {
    const WholeVolume field(kCube, [&](const Index3& at) { return top * (0.75 + wave(at) / 4); });
    for (const Scale scale : {Scale::linear, Scale::log}) {
      EXPECT_LT(worst(field, {scale, 8, {{top / 2, kBlue, 0.1}, {top, kRed, 1}}}), 0.3) << top;
    }
    EXPECT_LT(worst(field, {Scale::linear, 8, {{-1e39, kRed, 0}, {top / 4, kGreen, 1}, {1e39, kBlue, 0.5}}}), 0.3)
        << top;
  }
  const WholeVolume apart(kCube, [](const Index3& at) { return is_in_clump(at) ? 3e38 : -3e38; });
  EXPECT_LT(worst(apart, {Scale::linear, 16, {{-3e38, kBlue, 0.1}, {3e38, kRed, 1}}}), 0.3);
}

TEST_P(PrecisionTest, AnEyeBesideAFaceStaysThereHoweverFarTheOriginIs) {
  const auto picture = [](double origin) {
    const WholeVolume volume({{33, 33, 33}, 16, {{origin, 0, 0}}}, wave);
    const Camera camera{{{origin + 64 + 1.0 / 256, -30, 25}}, {{origin + 16, 16, 16}}, {{0, 0, 1}}};
    const Transfer layer{Scale::linear, 2, {{0.29, kRed, 0}, {0.3, kGreen, 20}, {0.31, kBlue, 0}}};
    return draw_picture(volume, {64, 64, camera, layer}, uniform_levels(volume.geometry(), 0), 2);
  };
  const std::vector<Light> near = picture(0), far = picture(1e13);
  double error = 0;
  for (size_t n = 0; n < near.size(); ++n)
    error = std::max<double>(error, std::abs(near[n].transmittance - far[n].transmittance));
  EXPECT_LT(255 * error, 0.3);
}

TEST_P(PrecisionTest, AMillionStepsAddUp) {
  constexpr double kHeight = 1e-5;
  const WholeVolume slab({{32, 4, 4}, 32, {}, {{1, 1, kHeight}}}, [](const Index3&) { return 1; });
  const Camera along{{{-1, 2, 2 * kHeight}}, {{32, 2, 2 * kHeight}}, {{0, 0, 1}}, Lens::orthographic, kHeight};
  EXPECT_LT(worst(slab, {1, 1, along, {Scale::linear, 32, {{0, kRed, 1}}}}), 0.3);
}

// No such ray could ever be finished.
TEST_P(PrecisionTest, ARayOfEndlessStepsPausesAndCanBeCancelled) {
  const WholeVolume slab({{32, 4, 4}, 32, {}, {{1, 1, 1e-30}}}, [](const Index3&) { return 1; });
  const Camera along{{{0, 2, 2e-30}}, {{32, 2, 2e-30}}, {{0, 0, 1}}, Lens::orthographic, 1e-30};
  const View view{1, 1, along, {Scale::linear, 32, {{0, kRed, 1}}}};
  const Caster caster(slab.geometry(), view, make_optics(view.transfer), make_scene(slab, slab.geometry().grid(), {0}));
  std::atomic<bool> cancelled = false;
  Stripe stripe;
  int pauses = 0;
  caster.draw(0, cancelled, stripe, [&] { cancelled = ++pauses == 3; });
  EXPECT_EQ(pauses, 3);
}

// Rounding can put a sample just below every voxel, and so before the point that the least of them lies on.
TEST_P(PrecisionTest, AStepMayEndBelowABricksLeastValue) {
  const WholeVolume steps({{20, 20, 20}, 16},
                          [](const Index3& at) { return 4 + std::max(std::round(2 * wave(at)), 0.0); });
  const Transfer transfer{Scale::log, 8, {{4, kRed, 1}, {5, kBlue, 0.1}}};
  for (const double beside : {0.0, 5e-7, -5e-7}) {
    const Camera along{{{10, -44.5 + beside, 10}}, {{10, 10, 10}}, {{0, 0, 1}}, Lens::orthographic, 9.7};
    EXPECT_LT(worst(steps, {48, 48, along, transfer}), 0.3) << beside;
  }
}

TEST_P(PrecisionTest, OrdinaryFramesStayInSinglePrecision) {
  const WholeVolume masked(kCube, [](const Index3& at) { return is_in_clump(at) ? NAN : std::pow(100, wave(at)); });
  const Transfer shells{
      Scale::log, 2, {{0.04, kRed, 0}, {0.05, kRed, 3}, {0.06, kRed, 0}, {4, kBlue, 0}, {5, kBlue, 12}}};
  const View view{64, 64, kOblique, shells, Box{{}, {{33, 33, 16.5}}}};
  for (Level level = 0; level < kLevels; ++level) EXPECT_EQ(share_in_doubles(masked, view, level), 0);
}

// Only a ray that lingered at the foot of such a shell for many voxels would show the rounding of its samples.
const Transfer kThinShell{
    Scale::log, 1, {{1.001, kRed, 0}, {1.003, kRed, 30}, {1.005, kRed, 0}, {8, kBlue, 0}, {9, kBlue, 1}}};

TEST_P(PrecisionTest, ThinDenseShellsStayInSinglePrecision) {
  const WholeVolume field(kCube, [](const Index3& at) { return std::pow(2, wave(at)); });
  const View view{64, 64, kOblique, kThinShell};
  for (const Level level : {0, 2}) {
    EXPECT_LT(share_in_doubles(field, view, level), 0.05);
    EXPECT_LT(worst(field, view, level), 0.3);
  }
}

TEST_P(PrecisionTest, RaysThatLingerAtTheFootOfAThinShellTakeDoubles) {
  // The foot lies between two floats, to which all samples round.
  const float below = 1.001F;
  Transfer transfer = kThinShell;
  transfer.points[0].value = below + 1e-9;
  transfer.points[1].value = below + 1e-4;
  const WholeVolume plateau(kCube, [&](const Index3& at) { return at[2] % 2 ? below : std::nextafter(below, 2.0F); });
  const View view{64, 64, kOblique, transfer};
  EXPECT_GT(share_in_doubles(plateau, view, 0), 0.1);
  EXPECT_LT(worst(plateau, view), 0.3);
}

// Smooth, terraced and steep fields, and shells from a tenth to 10⁻⁴ of their value wide, some right beside a terrace.
TEST_P(PrecisionTest, RandomThinShellsKeepTheMargin) {
  std::mt19937 random(testing::UnitTest::GetInstance()->random_seed() * GTEST_FLAG_GET(shuffle));
  const auto between = [&](double low, double high) { return std::uniform_real_distribution(low, high)(random); };
  const auto decades = [&](double low, double high) { return std::pow(10, between(low, high)); };
  for (int trial = 0; trial < 8; ++trial) {
    const double swing = decades(-3.5, 1);
    const int bits = trial % 2 ? kEveryBit : static_cast<int>(between(4, 16));
    const auto value_at = [&](double place) {
      return with_bits(static_cast<float>(3 * std::exp(swing * place)), bits);
    };
    const WholeVolume field({kCube.shape, trial % 4 < 2 ? 16 : 64},
                            [&](const Index3& at) { return value_at(wave(at)); });
    const double width = decades(-4, -1), foot = value_at(between(-0.5, 0.5)) * (1 - decades(-9, -4));
    const double opacity = decades(0, 1.7);
    const Transfer shells{trial % 3 ? Scale::log : Scale::linear,
                          1,
                          {{foot, kRed, 0},
                           {foot * (1 + width), kGreen, opacity},
                           {foot * (1 + 2 * width), kGreen, 0},
                           {1e5, kBlue, 0},
                           {2e5, kBlue, 1}}};
    const Vec3 eye = kMiddle + decades(0.5, 2) * Vec3{{between(-1, 1), between(-1, 1), between(-1, 1)}};
    const View view{32, 32, {eye, kMiddle, {{0, 0, 1}}}, shells};
    const std::vector<Level> levels = uniform_levels(field.geometry(), trial % 8 == 7);
    EXPECT_LT(worst_error(field, view, levels, 2), 0.38) << "trial " << trial;
  }
}

// A block is large beside the tubes in which samples keep to their planes, and steep voxels behind the eye do not show.
TEST_P(PrecisionTest, AViewFromAmongSteepVoxelsIsMostlyInSinglePrecision) {
  const WholeVolume slats({{64, 64, 64}, 64}, [](const Index3& at) { return (2 + wave(at)) * (at[0] % 32 ? 1 : 2e3); });
  const Vec3 eye{{42.2, 12.3, 11.1}};
  const View view{256,
                  256,
                  {eye, eye + Vec3{{-1, 4, 4}}, {{0, 0, 1}}, Lens::perspective, 50},
                  {Scale::linear, 1, {{1, kRed, 0}, {2, kGreen, 0.02}, {2.01, kBlue, 0.05}}}};
  EXPECT_LT(share_in_doubles(slats, view, 0), 0.4);
  EXPECT_LT(worst(slats, view), 0.3);
}

TEST_P(PrecisionTest, ACloseViewOfADenseCutOutStaysInSinglePrecision) {
  const WholeVolume field({{512, 33, 33}, 256}, wave);
  const Vec3 middle{{250.3, 16.2, 16.1}}, half{{4, 4, 4}};
  const Transfer dense{Scale::linear, 1, {{-1, kRed, 25}, {1, kBlue, 25}}};
  const View view{96, 96, {middle + Vec3{{9, 8, 7}}, middle, {{0, 0, 1}}}, dense, Box{middle - half, middle + half}};
  for (const Level level : {0, 3}) {
    EXPECT_EQ(share_in_doubles(field, view, level), 0);
    EXPECT_LT(worst(field, view, level), 0.3);
  }
}

TEST_P(PrecisionTest, LayersInAFieldWithAnOffsetStayInSinglePrecision) {
  const Camera inside{kMiddle + Vec3{{2.1, 1.2, 3.3}}, kMiddle, {{0, 0, 1}}};
  for (const auto& [offset, swing] : {std::pair{290.0, 7.0}, {101325, 100}, {1, 1e-4}, {-500, 1}, {3e20, 1e17}}) {
    const WholeVolume field(kCube,
                            [middle = offset, size = swing](const Index3& at) { return middle + size * wave(at); });
    for (const Scale scale : {Scale::linear, Scale::log}) {
      if (scale == Scale::log && offset < 0) continue;
      Transfer layers{scale, 1, {}};
      if (offset > 0) layers.points.push_back({offset / 1000, kRed, 0});
      for (const double place : {-0.5, 0.0, 0.5}) {
        const double peak = offset + place * swing, width = swing / 20;
        layers.points.insert(layers.points.end(),
                             {{peak - width, place < 0 ? kRed : kBlue, 0}, {peak, kBlue, 2}, {peak + width, kBlue, 0}});
      }
      for (const View& view :
           {View{24, 24, kOblique, layers, Box{{}, {{33, 33, 16.5}}}}, View{24, 24, inside, layers}}) {
        for (const Level level : {0, 2}) {
          SCOPED_TRACE(testing::Message() << offset << " at level " << int{level});
          EXPECT_EQ(share_in_doubles(field, view, level), 0);
          EXPECT_LT(worst(field, view, level), 0.3);
        }
      }
    }
  }
}

TEST_P(PrecisionTest, AMaskedVolumeFromInsideOrAlongAnAxisIsMostlyInSinglePrecision) {
  const WholeVolume masked(kCube, [](const Index3& at) { return is_in_clump(at) ? NAN : wave(at); });
  const Transfer transfer{Scale::linear, 16, {{-1, kRed, 1}, {1, kBlue, 4}}};
  for (const Vec3& offset : {Vec3{{2.1, 1.2, 3.3}}, Vec3{{90.2, 0, 0}}, Vec3{{4.2, 0, 0}}}) {
    const View view{1024, 1024, {kMiddle + offset, kMiddle, {{0, 0, 1}}}, transfer};
    for (Level level = 0; level < kLevels; ++level) EXPECT_LT(share_in_doubles(masked, view, level), 0.01);
  }
}

TEST_P(PrecisionTest, AMaskedVolumeOfUnequalCellsAlongAnAxisIsMostlyInSinglePrecision) {
  for (const double spacing : {5.0, 3.3}) {
    const WholeVolume masked({{33, 33, 33}, 16, {}, {{spacing, spacing, 1}}},
                             [](const Index3& at) { return is_in_clump(at) ? NAN : wave(at); });
    const Transfer transfer{Scale::linear, 100, {{-1, kRed, 1}, {1, kBlue, 4}}};
    // The second start is inside. With the others a late plane lies a hair from a step's end, if any does.
    for (const double start : {-90.237, 20.237, 29.5 * 3.3 - 200 + 1e-6, 29.5 * 3.3 - 200 - 1e-6}) {
      const Vec3 eye{{start, 16.5 * spacing, 16.5}};
      const View view{33, 33, {eye, eye + Vec3{{1, 0, 0}}, {{0, 0, 1}}, Lens::orthographic, 32.2}, transfer};
      SCOPED_TRACE(testing::Message() << spacing << " from " << start);
      EXPECT_LT(share_in_doubles(masked, view, 0), 0.1);
      EXPECT_LT(worst(masked, view), 0.3);
    }
  }
}

// A picture's height that was once a float leaves half of such rays a hair below their planes.
TEST_P(PrecisionTest, AMaskedVolumeWithItsPixelsOnVoxelsStaysInSinglePrecision) {
  const WholeVolume masked(kCube, [](const Index3& at) { return is_in_clump(at) ? NAN : wave(at); });
  const Transfer transfer{Scale::linear, 16, {{-1, kRed, 1}, {1, kBlue, 4}}};
  for (const Vec3& offset : {Vec3{{90.2, 0, 0}}, Vec3{{0, -90.2, 0}}, Vec3{{70, 50, 0}}, Vec3{{70, 50, 60}}}) {
    for (const double height : {33.0, 33 + 1e-6}) {
      const View view{33, 33, {kMiddle + offset, kMiddle, {{0, 0, 1}}, Lens::orthographic, height}, transfer};
      EXPECT_LT(share_in_doubles(masked, view, 0), 0.01) << offset[1] << ", " << height;
      EXPECT_LT(worst(masked, view), 0.3) << offset[1] << ", " << height;
    }
  }
}

TEST_P(PrecisionTest, AViewAlongCellsOfWholeStepsStaysInSinglePrecision) {
  const auto [slats, view] = wide_slats(5);
  EXPECT_EQ(share_in_doubles(slats, view, 0), 0);
  EXPECT_LT(worst(slats, view), 0.3);
}

// The eye lies on or near a plane of centres, so the steps along that axis all do.
TEST_P(PrecisionTest, OnlyTheRaysNearAnAxisTakeDoubles) {
  const Transfer transfer{Scale::linear, 10, {{1, kRed, 0}, {2, kGreen, 1}, {3, kBlue, 1.5}}};
  for (int axis = 0; axis < 3; ++axis) {
    const WholeVolume slats({{33, 33, 33}, 64},
                            [&](const Index3& at) { return (2 + wave(at)) * (at[axis] % 8 ? 1 : 1e4); });
    for (const double beside : {0.0, 2e-4, -1e-3}) {
      Vec3 eye{{16.2, 16.3, 16.1}}, along{};
      eye[axis] = 2.5 + beside, along[axis] = 1;
      const View view{65, 65, {eye, eye + along, {{1, 2, 3}}, Lens::perspective, 60}, transfer};
      SCOPED_TRACE(testing::Message() << "axis " << axis << ", " << beside);
      const double share = share_in_doubles(slats, view, 0);
      EXPECT_GT(share, 0);
      EXPECT_LT(share, 0.05);
      EXPECT_LT(worst(slats, view), 0.3);
    }
  }
}

TEST_P(PrecisionTest, AViewAlongCellsOfFractionalStepsStaysInSinglePrecision) {
  const auto [slats, view] = wide_slats(4.7);
  const double share = share_in_doubles(slats, view, 0);
  EXPECT_EQ(share, 0);
  EXPECT_LT(worst(slats, view), 0.3);
}

// An expected failure. The picture is right, but one plane near a step's end takes its whole block to doubles.
TEST_P(PrecisionTest, KnownIssueOnePlaneNearAStepsEndCostsNoDoubles) {
  const auto [slats, view] = wide_slats(4.7052);
  const double share = share_in_doubles(slats, view, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(share, 0), "share");
  EXPECT_LT(worst(slats, view), 0.3);
}

TEST_P(PrecisionTest, ACloseViewOfASteepPeakStaysInSinglePrecision) {
  const auto peak_up_to = [](double top) {
    return WholeVolume(kCube, [&](const Index3& at) { return std::min(top, 1e6 * std::pow(radius(at) + 0.1, -4)); });
  };
  const Camera close{kMiddle + Vec3{{7, 5, 6}}, kMiddle, {{0, 0, 1}}};
  const View view{33, 33, close, {Scale::log, 1, {{800, kRed, 0}, {1000, kGreen, 5}, {1250, kBlue, 0}}}};
  EXPECT_EQ(share_in_doubles(peak_up_to(2000), view, 0), 0);
  const WholeVolume peak = peak_up_to(1e10);
  const double share = share_in_doubles(peak, view, 0);
  EXPECT_EQ(share, 0);
  EXPECT_LT(worst(peak, view), 0.3);
}

// Rays that lean a little from an axis fall behind their whole steps, so that rings of them sample on planes of
// centres.
TEST_P(PrecisionTest, SamplesNearAnAxisFallOnTheRightSideOfNoData) {
  const WholeVolume slats(kCube, [](const Index3& at) { return at[0] % 4 == 0 ? NAN : 1; });
  const Vec3 eye{{-79.495, 8.2, 8.3}};
  for (const double lean : {0.0098, 0.0101, 0.0104, 0.0107}) {
    const Camera camera{eye, eye + Vec3{{1, 0.8 * lean, 0.6 * lean}}, {{0, 0, 1}}, Lens::perspective, 0.03};
    const View view{32, 32, camera, {Scale::linear, 16, {{1, kRed, 1}}}};
    EXPECT_LT(share_in_doubles(slats, view, 0), 0.4) << lean;
    EXPECT_LT(worst(slats, view), 0.3) << lean;
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, PrecisionTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace dlvr
