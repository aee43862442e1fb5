// Holds the caster to the plain renderer, on every CPU target that this machine has.
#include "image/render/caster.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <map>
#include <random>

#include "image/render/test_picture.h"
#include "tools/source/synthetic.h"

namespace dlvr {
namespace {

constexpr float kNan = std::numeric_limits<float>::quiet_NaN();

Transfer smooth() {
  return {Scale::log,
          8,
          {{0.001, {0.05, 0.05, 0.3}, 0},
           {0.02, {0.1, 0.4, 0.9}, 0.3},
           {0.3, {0.9, 0.3, 0.6}, 0.05},
           {5, {1, 0.8, 0.2}, 2},
           {300, {1, 1, 1}, 12}}};
}

Transfer shells(double thickness, double opacity, Scale scale = Scale::log) {
  Transfer transfer{scale, 8, {}};
  for (const double peak : {0.01, 0.07, 0.6, 4.0}) {
    const Rgb colour{std::min(peak, 1.0), 0.5, std::min(0.05 / peak, 1.0)};
    transfer.points.insert(
        transfer.points.end(),
        {{peak / (1 + thickness), {1, 0, 0}, 0}, {peak, colour, opacity}, {peak * (1 + thickness), colour, 0}});
  }
  return transfer;
}

Transfer white(double opacity, double unit_length) { return {Scale::linear, unit_length, {{1, {1, 1, 1}, opacity}}}; }

std::vector<float> nova(const Index3& shape) { return read_voxels(Nova(shape), {{}, shape}).values; }

Camera looking_at(const Vec3& target, const Vec3& offset, double fov_deg) {
  return {target + offset, target, {{0.1, 0, 1}}, Lens::perspective, fov_deg};
}

class CasterTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }

  // From far off, where rays are more than a voxel apart; from close by; and from inside.
  void expect_right_all_round(const WholeVolume& volume, const Transfer& transfer, const std::vector<Level>& levels) {
    const Box bounds = volume.geometry().bounds_of(volume.geometry().grid());
    const Vec3 middle = 0.5 * (bounds.min + bounds.max);
    const double size = length(bounds.max - bounds.min);
    for (const Camera& camera :
         {looking_at(middle, size * Vec3{{1.1, 0.6, 0.5}}, 30), looking_at(middle, size * Vec3{{-0.3, 0.9, -0.4}}, 5),
          looking_at(middle, size * Vec3{{0.05, -0.1, 0.02}}, 20)}) {
      expect_right(volume, {37, 29, camera, transfer}, levels);
    }
  }

  void expect_right_at_every_level(const WholeVolume& volume, const Transfer& transfer) {
    for (Level level = 0; level < kLevels; ++level) {
      SCOPED_TRACE(int{level});
      expect_right_all_round(volume, transfer, uniform_levels(volume.geometry(), level));
    }
  }

  void expect_right(const WholeVolume& volume, const View& view, const std::vector<Level>& levels) {
    for (const int edge : {1, 4}) EXPECT_LT(worst_error(volume, view, levels, edge), 0.3) << "scenes of " << edge;
  }

  const Geometry geometry_{{61, 48, 33}, 16};
  const WholeVolume nova_{geometry_, nova(geometry_.shape)};
  const std::vector<Level> finest_ = uniform_levels(geometry_, 0);
};

TEST_P(CasterTest, DrawsSmoothFunctions) { expect_right_at_every_level(nova_, smooth()); }

TEST_P(CasterTest, DrawsShellsOfAnyThickness) {
  expect_right_at_every_level(nova_, shells(0.15, 10));
  for (const double thickness : {1e-2, 1e-3, 1e-4, 1e-5, 1e-6, 1e-10}) {
    SCOPED_TRACE(thickness);
    expect_right_all_round(nova_, shells(thickness, 2 / thickness), finest_);
    expect_right_all_round(nova_, shells(thickness, 2 / thickness, Scale::linear), finest_);
  }
}

// Colour changes so fast on these slopes that a slight bias in a series, or a sample's rounding, would use up the
// margin.
TEST_P(CasterTest, KeepsWellWithinTheMarginOnNarrowSlopes) {
  for (const Vec3& offset : {Vec3{{90, 50, 40}}, Vec3{{4, -8, 2}}}) {
    for (const double thickness : {0.011, 0.025, 0.15}) {
      const View view{37, 29, looking_at({{30, 24, 16}}, offset, 30), shells(thickness, 10 / thickness)};
      EXPECT_LT(worst_error(nova_, view, finest_, 4), 0.15) << thickness;
    }
  }
}

TEST_P(CasterTest, DrawsHugeOpacities) {
  for (const double opacity : {1e3, 1e9, 1e200}) expect_right_all_round(nova_, shells(0.3, opacity), finest_);
}

TEST_P(CasterTest, DrawsWideSlopesOfGreatOpacity) {
  expect_right_at_every_level(nova_, {Scale::log, 1, {{0.1, {0, 0, 1}, 0}, {1, {1, 0, 0}, 0.5}, {30, {0, 1, 0}, 900}}});
}

TEST_P(CasterTest, DrawsTheMostPoints) {
  std::mt19937 random(1);
  std::uniform_real_distribution<double> any;
  Transfer transfer{Scale::log, 20, {}};
  for (int n = 0; n < kMaxTransferPoints; ++n) {
    transfer.points.push_back(
        {1e-3 * std::pow(1.01, n), {any(random), any(random), any(random)}, n % 7 < 3 ? 0 : any(random)});
  }
  expect_right_all_round(nova_, transfer, finest_);
}

// Every other point is clear, and its colour far from its neighbours'.
Transfer comb(int points, double unit_length) {
  Transfer transfer{Scale::log, unit_length, {}};
  for (int n = 0; n < points; ++n) {
    const double place = static_cast<double>(n) / points, tooth = n % 2;
    transfer.points.push_back({0.003 * std::pow(1e4, place), {place, 0.5, tooth}, tooth});
  }
  return transfer;
}

// Only steps whose value hardly changes need double precision, however thin the slopes that they end on.
TEST_P(CasterTest, DrawsAJaggedFunctionAtACostInProportionToItsPoints) {
  const Camera camera = looking_at({{30, 24, 16}}, {{90, 50, 40}}, 30);
  std::map<int, Work> work;  // By the number of points, over all levels.
  for (Level level = 0; level < kLevels; ++level) {
    const std::vector<Level> levels = uniform_levels(geometry_, level);
    for (const int points : {102, 1024}) {
      const View view{64, 64, camera, comb(points, 32)};
      const Caster caster(geometry_, view, make_optics(view.transfer), make_scene(nova_, geometry_.grid(), levels));
      Stripe stripe;
      work[points] += caster.draw_and_count(stripe_count(view.height) / 2, false, stripe);
    }
    expect_right(nova_, {37, 29, camera, comb(1024, level % 2 ? 32 : 2)}, levels);
  }
  EXPECT_LT(work[1024].effort, 10 * work[102].effort);
  EXPECT_LT(work[1024].exact_steps, work[1024].samples / 20);
}

TEST_P(CasterTest, DrawsFromABrickThatIsCroppedToTheView) {
  for (const Level level : {0, 1}) {
    for (const Vec3& low : {Vec3{{19.3, 7.1, 0}}, Vec3{{34, 18.5, 9.9}}, Vec3{{42, 30, 15}}}) {
      View view{37, 29, looking_at(low + Vec3{{9, 9, 9}}, {{50, -30, 20}}, 30), level ? smooth() : shells(0.15, 10)};
      view.clip = Box{low, low + Vec3{{19, 18, 18}}};
      const IndexBox whole = geometry_.voxels_of(geometry_.grid(), level);
      Voxels voxels{level, {}, {}};
      for (int axis = 0; axis < 3; ++axis) {
        voxels.box.low[axis] = std::max((static_cast<int>(view.clip->min[axis]) >> level) - 2, 0);
        voxels.box.high[axis] = std::min((static_cast<int>(view.clip->max[axis]) >> level) + 3, whole.high[axis]);
      }
      for (int64_t n = 0; n < voxels.box.count(); ++n) voxels.values.push_back(nova_.voxel(level, voxels.box.at(n)));
      const Scene scene{geometry_.grid(), {geometry_.block_count(), make_brick(geometry_, voxels)}};
      const Caster caster(geometry_, view, make_optics(view.transfer), scene);
      std::vector<Light> picture(view.width * view.height);
      Stripe stripe;
      for (int index = 0; index < stripe_count(view.height); ++index) {
        caster.draw(index, false, stripe);
        blend_behind(stripe, view, picture);
      }
      EXPECT_LT(worst_error(nova_, view, uniform_levels(geometry_, level), picture), 0.3) << low[0];
    }
  }
}

TEST_P(CasterTest, MixesLevelsAndLeavesBlocksOut) {
  std::mt19937 random(2);
  std::vector<Level> levels = finest_;
  for (Level& level : levels) level = static_cast<Level>(random() % 5 - 1);
  expect_right_all_round(nova_, smooth(), levels);
  expect_right_all_round(nova_, shells(0.15, 10), levels);
}

TEST_P(CasterTest, CopesWithZeroAndNegativeValues) {
  const WholeVolume volume(geometry_, [&](const Index3& at) { return at[0] < 20 ? 0 : nova_.voxel(0, at) - 0.01f; });
  expect_right_all_round(volume, smooth(), finest_);
  expect_right_all_round(volume, {Scale::linear, 9, {{-0.02, {0, 0, 1}, 1}, {0, {1, 1, 1}, 0}, {2, {1, 0, 0}, 900}}},
                         finest_);
}

TEST_P(CasterTest, CopesWithTinyAndHugeValues) {
  for (const float factor : {1e-30f, 1e30f}) {
    const WholeVolume volume(geometry_, [&](const Index3& at) { return nova_.voxel(0, at) * factor; });
    for (Transfer transfer : {smooth(), shells(0.01, 100), shells(0.1, 10, Scale::linear)}) {
      for (TransferPoint& point : transfer.points) point.value *= factor;
      expect_right_all_round(volume, transfer, finest_);
    }
  }
}

TEST_P(CasterTest, CopesWithPointsBeyondAFloatsRange) {
  expect_right_all_round(nova_, {Scale::log, 30, {{1e-100, {1, 0, 0}, 0}, {1e100, {0, 0, 1}, 1}}}, finest_);
  expect_right_all_round(nova_, {Scale::linear, 30, {{-1e300, {1, 0, 0}, 0}, {1e300, {0, 0, 1}, 1}}}, finest_);
}

TEST_P(CasterTest, ResolvesSmallChangesInLargeValues) {
  const WholeVolume volume(geometry_, [](const Index3& at) { return 1000 + 1e-4f * (at[0] + 2 * at[1] + 3 * at[2]); });
  for (const Scale scale : {Scale::linear, Scale::log}) {
    expect_right_all_round(
        volume, {scale, 2, {{1000.01, {1, 0, 0}, 0}, {1000.0103, {0, 1, 0}, 3}, {1000.011, {0, 0, 1}, 0}}}, finest_);
  }
}

TEST_P(CasterTest, DrawsFlatValuesAtAPointOrAJump) {
  const WholeVolume volume(geometry_, [](const Index3& at) { return at[0] < 20 ? 0.5f : at[0] < 40 ? 0.1f : 1.0f; });
  expect_right_all_round(
      volume,
      {Scale::linear, 40, {{0.1, {1, 0, 0}, 1}, {0.5, {0, 1, 0}, 0}, {0.5 + 1e-9, {0, 1, 0}, 5}, {1, {0, 0, 1}, 2}}},
      finest_);
}

TEST_P(CasterTest, SkipsStepsWithNoData) {
  const WholeVolume volume(geometry_, [&](const Index3& at) {
    const int64_t n = IndexBox{{}, geometry_.shape}.offset(at);
    if (n % 397 == 0) return n % 2 ? kNan : std::numeric_limits<float>::infinity() * (n % 4 - 1);
    return at[0] / 16 == 1 && at[1] / 16 == 1 ? kNan : nova_.voxel(0, at);
  });
  expect_right_at_every_level(volume, smooth());
  expect_right_all_round(volume, shells(0.15, 10), finest_);
}

TEST_P(CasterTest, CopesWithAnyUnitsAndUnequalSpacing) {
  for (const double unit : {1e-9, 1e22}) {
    const Geometry geometry{geometry_.shape, 32, unit * Vec3{{-700, 3, 1e4}}, unit * Vec3{{1, 2.5, 0.7}}};
    Transfer transfer = smooth();
    transfer.unit_length *= unit;
    expect_right_at_every_level(WholeVolume(geometry, nova(geometry.shape)), transfer);
  }
}

TEST_P(CasterTest, DrawsAlongTheLargestBlocks) {
  const Geometry geometry{{300, 40, 40}, 256};
  const WholeVolume volume(geometry, nova(geometry.shape));
  for (const Transfer& transfer : {smooth(), shells(0.15, 10), shells(0.02, 100), shells(1e-3, 2e3)}) {
    for (const double x : {-400, 400}) {
      expect_right(volume, {40, 30, looking_at({{150, 20, 20}}, {{x, 21, 13}}, 3), transfer},
                   uniform_levels(geometry, 0));
    }
  }
}

TEST_P(CasterTest, DrawsAwkwardSizes) {
  for (const Index3& shape : {Index3{1, 1, 1}, Index3{33, 17, 9}, Index3{2, 40, 3}}) {
    const WholeVolume volume({shape, 16}, [](const Index3& at) { return 0.3f + 0.1f * at[0] + 0.2f * at[2]; });
    expect_right_at_every_level(volume, smooth());
  }
}

TEST_P(CasterTest, DrawsFromVeryFarAndThroughVeryWideLenses) {
  const Vec3 middle{{30, 24, 16}}, away{{0.6e8, -0.7e8, 0.3e8}};
  expect_right(nova_, {40, 30, looking_at(middle, away, 2e-5), smooth()}, finest_);
  expect_right(nova_, {40, 30, {middle + away, middle, {{0, 0, 1}}, Lens::orthographic, 25}, smooth()}, finest_);
  expect_right(nova_, {40, 30, looking_at(middle, {{2, 3, 1}}, 170), smooth()}, finest_);
  expect_right(nova_, {1, 1, looking_at(middle, {{90, 3, 1}}, 60), smooth()}, finest_);
}

TEST_P(CasterTest, GivesSaneLightForAbsurdViews) {
  const Vec3 middle{{30, 24, 16}}, away{{0.6, -0.7, 0.3}};
  const Scene scene = make_scene(nova_, geometry_.grid(), finest_);
  const auto expect_sane = [&](const View& view) {
    const Caster caster(geometry_, view, make_optics(view.transfer), scene);
    Stripe stripe;
    EXPECT_TRUE(std::isfinite(caster.draw(0, false, stripe)));
    for (const PixelQuad& quad : stripe.quads) {
      for (int n = 0; n < kQuadPixels; ++n)
        ASSERT_TRUE(quad.red[n] >= 0 && quad.alpha[n] >= 0 && quad.red[n] <= 1 && quad.alpha[n] <= 1);
    }
  };
  for (const double distance : {1e-6, 1e2, 1e12, 1e17, 1e25, 1e45, 1e300}) {
    for (const double size : {1e-310, 1e-40, 1e-12, 1.0, 1e12, 1e40, 1e300}) {
      SCOPED_TRACE(testing::Message() << distance << ", " << size);
      Transfer transfer = shells(1e-4, 1e4);
      transfer.unit_length = size;
      expect_sane({9, 7, looking_at(middle, distance * away, std::min(size, 179.9999999)), transfer});
      expect_sane({9, 7, {middle + distance * away, middle, {{0, 0, 1}}, Lens::orthographic, size}, transfer});
      expect_sane({9, 7, looking_at(middle, 99 * away, 30), transfer, Box{-size * middle, distance * middle}});
    }
  }
}

TEST_P(CasterTest, Clips) {
  const Vec3 middle{{30, 24, 16}};
  const Box clip{{{7.3, -5, 16}}, {{40.1, 29.9, 100}}};
  expect_right(nova_, {40, 30, looking_at(middle, {{50, 70, -30}}, 25), smooth(), clip}, finest_);
  expect_right(nova_, {40, 30, {{{30, 20, 20}}, middle, {{1, 0, 0}}, Lens::orthographic, 40}, smooth(), clip}, finest_);
}

// Set GTEST_RANDOM_SEED, with --gtest_shuffle and --gtest_repeat, to try others.
TEST_P(CasterTest, DrawsRandomScenes) {
  std::mt19937 random(GTEST_FLAG_GET(shuffle) ? testing::UnitTest::GetInstance()->random_seed() : 3);
  const auto between = [&](double low, double high) { return std::uniform_real_distribution(low, high)(random); };
  const auto around = [&](double low, double high) { return std::exp(between(std::log(low), std::log(high))); };
  const auto point_in = [&](const Box& box) {
    return Vec3{{between(box.min[0], box.max[0]), between(box.min[1], box.max[1]), between(box.min[2], box.max[2])}};
  };
  const Geometry geometry{{70, 41, 50}, 16 << random() % 3, {{-5, 3, 100}}, {{around(0.5, 2), 1, around(0.5, 2)}}};
  const WholeVolume volume(geometry, nova(geometry.shape));
  const Box bounds = geometry.bounds_of(geometry.grid());
  for (int n = 0; n < 24; ++n) {
    SCOPED_TRACE(n);
    const Vec3 offset = around(3, 300) * unit(point_in({{{-1, -1, -1}}, {{1, 1, 1}}}));
    View view{27,
              21,
              looking_at(point_in(bounds), offset, around(1, 100)),
              {n % 2 ? Scale::log : Scale::linear, around(1, 100)}};
    if (n % 3 == 0) view.camera.lens = Lens::orthographic;
    if (n % 5 == 0) view.clip = Box{point_in(bounds) - Vec3{{30, 30, 30}}, point_in(bounds) + Vec3{{20, 20, 20}}};
    for (double value = around(1e-3, 1e-2); value < 20; value *= 1 + around(n % 4 ? 0.05 : 1e-7, 10)) {
      const Rgb colour = n % 7 < 3 ? Rgb{1, 0.5, 0} : Rgb{between(0, 1), between(0, 1), between(0, 1)};
      view.transfer.points.push_back({value, colour, random() % 2 ? 0 : around(0.01, 100)});
    }
    std::vector<Level> levels = uniform_levels(geometry, 0);
    for (Level& level : levels) level = static_cast<Level>(random() % 5 - 1);
    expect_right(volume, view, levels);
  }
}

TEST_P(CasterTest, DrawsRaysInBlockFacesOnce) {
  const WholeVolume fog({{32, 32, 32}, 16}, [](const Index3&) { return 1.0f; });
  const Vec3 middle{{16, 16, 16}};
  for (int side = 0; side < 6; ++side) {
    for (const double tilt : {0.0, 1e-15, 1e-7}) {
      Vec3 offset{{tilt, tilt, tilt}}, up{};
      offset[side / 2] = side % 2 ? 50 : -50;
      up[(side / 2 + 1) % 3] = 1;
      const View view{65, 65, {middle + offset, middle, up, Lens::orthographic, 30}, white(1, 32)};
      for (const Light& light : draw_picture(fog, view, uniform_levels(fog.geometry(), side % kLevels), 1)) {
        ASSERT_NEAR(255 * light.colour[0], 161.19, 0.1);
      }
    }
  }
}

// The picture all but jumps here, and a value between its sides would be wrong.
TEST_P(CasterTest, GivesAGrazedEdgeOfADenseBlockItsTrueLength) {
  const WholeVolume fog({{64, 64, 16}, 16}, [](const Index3&) { return 1.0f; });
  std::vector<Level> levels(fog.geometry().block_count(), kMissing);
  levels[fog.geometry().block_id({2, 1, 0})] = 0;
  for (const double opacity : {1e4, 1e6, 1e9}) {
    for (const double inside : {0.0, 2e-5, 1e-4, 1e-3}) {
      for (double angle = 0.1; angle < 1.5; angle += 0.1) {
        const Vec3 offset{{90 * std::cos(angle), 90 * std::sin(angle), 7}};
        const View view{1, 1, looking_at({{32 + inside, 32 - inside, 8}}, offset, 30), white(opacity, 16)};
        const double wanted = inside > 0 ? Reference(fog, view).trace(levels, 0, 0).colour[0] : 0;
        ASSERT_NEAR(255 * draw_picture(fog, view, levels, 4)[0].colour[0], 255 * wanted, 0.3)
            << opacity << ", " << inside << ", " << angle;
      }
    }
  }
}

TEST_P(CasterTest, ARayThatLeavesFromTheVolumesFaceMeetsNothing) {
  const WholeVolume fog({{64, 64, 16}, 16}, [](const Index3&) { return 1.0f; });
  const std::vector<Level> levels = uniform_levels(fog.geometry(), 0);
  for (const double fall : {1e-3, 1.0}) {
    const View view{1, 1, {{{20, 30, 0}}, {{36, 30, -fall}}, {{0, 0, 1}}}, white(1e12, 16)};
    EXPECT_EQ(draw_picture(fog, view, levels, 4)[0].colour[0], 0) << fall;
  }
}

// Beams are large, and pass many faces between blocks.
TEST_P(CasterTest, DrawsMagnifiedViews) {
  const Vec3 spot{{31, 17, 15}};
  for (Level level = 0; level < kLevels; ++level) {
    const std::vector<Level> levels = uniform_levels(geometry_, level);
    for (const double pitch : {0.02, 0.08, 0.2, 0.4}) {
      SCOPED_TRACE(testing::Message() << int{level} << ", " << pitch);
      const double height = 20 * pitch * (1 << level);
      const Camera flat{spot + Vec3{{-70, 50, 40}}, spot, {{0, 0, 1}}, Lens::orthographic, height};
      expect_right(nova_, {45, 20, looking_at(spot, {{40, 33, -25}}, height), smooth()}, levels);
      expect_right(nova_, {45, 20, flat, level % 2 ? smooth() : shells(0.15, 10)}, levels);
    }
  }
}

// These rays run almost along the faces between blocks, so a beam takes many steps to pass one.
TEST_P(CasterTest, DrawsBeamsThatGrazeFaces) {
  const Vec3 edge{{30, 32, 16}};
  for (const double tilt : {0.0, 0.01, 0.05, 0.2}) {
    for (Level level = 0; level < kLevels; ++level) {
      SCOPED_TRACE(testing::Message() << tilt << ", " << int{level});
      const Camera camera = looking_at(edge, {{80, 80 * tilt, -50 * tilt}}, 1 << level);
      expect_right(nova_, {45, 20, camera, smooth()}, uniform_levels(geometry_, level));
    }
  }
}

TEST_P(CasterTest, DrawsTheFarCornerOfAHugeVolume) {
  const Geometry geometry{{8192, 8192, 8192}, 256};
  const IndexBox blocks = IndexBox::of({31, 31, 31});
  Voxels voxels{2, geometry.voxels_of(blocks, 2, kBorder), {}};
  voxels.values.assign(voxels.box.count(), 1);
  const View view{1, 1, {{{-9000, 8100, 8100}}, {{8100, 8100, 8100}}, {{0, 0, 1}}}, white(1, 256)};
  const Caster caster(geometry, view, make_optics(view.transfer), {blocks, {make_brick(geometry, voxels)}});
  Stripe stripe;
  EXPECT_GT(caster.draw(0, false, stripe), 0);
  ASSERT_EQ(stripe.quads.size(), kQuadsPerColumn);
  EXPECT_NEAR(stripe.quads[0].alpha[0], 1 - std::exp(-1), 3e-4);
}

TEST_P(CasterTest, CropsToTheLightAndStopsWhenCancelled) {
  const WholeVolume dot({{32, 32, 32}, 32}, [](const Index3& at) { return at == Index3{17, 16, 15} ? 1.0f : 0.0f; });
  const View view{32,
                  32,
                  {{{16, -50, 16}}, {{16, 16, 16}}, {{0, 0, 1}}, Lens::orthographic, 32},
                  {Scale::linear, 1, {{0, {1, 1, 1}, 0}, {1, {1, 1, 1}, 1}}}};
  const Caster caster(dot.geometry(), view, make_optics(view.transfer), make_scene(dot, dot.geometry().grid(), {0}));
  Stripe stripe;
  const double effort = caster.draw(2, false, stripe);
  EXPECT_EQ(stripe.first_column, 4);
  EXPECT_LE(stripe.quads.size(), kQuadsPerColumn);
  EXPECT_LT(caster.draw(2, true, stripe), effort);
  EXPECT_TRUE(stripe.quads.empty());
}

INSTANTIATE_TEST_SUITE_P(Targets, CasterTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace dlvr
