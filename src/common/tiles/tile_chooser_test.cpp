// Pictures from chosen tiles, against those from all voxels, both by the reference renderer.
#include "common/tiles/tile_chooser.h"

#include <gtest/gtest.h>

#include <random>

#include "common/base/hash.h"
#include "common/tiles/coded_level.h"
#include "common/tiles/tile_set.h"
#include "tools/source/synthetic.h"
#include "tools/verify/ray_grid.h"
#include "tools/verify/reference.h"

namespace dlvr {
namespace {

const Geometry kGeometry{{96, 64, 64}, 128};

double noise(const Index3& at) {
  return (scramble(kGeometry.voxels_of(kGeometry.grid()).offset(at) + 1) >> 11) * 0x1p-53;
}

class OneLevel : public VoxelSource {
 public:
  OneLevel(const Geometry& geometry, Voxels voxels) : VoxelSource(geometry), voxels_(std::move(voxels)) {}
  float voxel(Level, const Index3& at) const override { return voxels_.at(at); }

 private:
  Voxels voxels_;
};

struct Outcome {
  double worst_error = 0, light = 0, share_read = 0;
};

Outcome compare(const VoxelSource& volume, const View& view, Level level = 0, const StripeRange& stripes = {},
                int bits = kEveryBit) {
  const Geometry& geometry = volume.geometry();
  Voxels voxels{level, geometry.voxels_of(geometry.grid(), level), {}};
  for (int64_t n = 0; n < voxels.box.count(); ++n) voxels.values.push_back(volume.voxel(level, voxels.box.at(n)));
  std::string coded;
  const uint64_t sum = encode_level(voxels.box, voxels.values, coded);
  const TileSet set(voxels.box, sum, coded);
  const TileSelection chosen = TileChooser(geometry, view).choose(set.index(), level, geometry.grid(), stripes, bits);
  for (float& value : voxels.values) value = with_bits(value, bits);
  const OneLevel all(geometry, voxels);
  set.decode(chosen, voxels.box, voxels.values, bits);
  const OneLevel read(geometry, std::move(voxels));
  const Reference exact(all, view), approximate(read, view);
  const std::vector<Level> levels = uniform_levels(geometry, level);
  Outcome outcome{.share_read = 1.0 * bytes_of(set.index().pieces(set.index().nothing(), chosen)) / coded.size()};
  for (int y = stripes.first * kStripeRows; y < std::min(view.rays().height, stripes.end * kStripeRows); ++y) {
    for (int x = 0; x < view.rays().width && (stripes.mask & stripe_bit(y / kStripeRows)); ++x) {
      const auto [across, down] = place_of_ray({x, y}, view.pixels(), view.rays());
      const Rgb a = exact.pixel(levels, across, down), b = approximate.pixel(levels, across, down);
      for (int c = 0; c < 3; ++c) outcome.worst_error = std::max(outcome.worst_error, std::abs(a[c] - b[c]));
      outcome.light += a[0];
    }
  }
  return outcome;
}

Transfer shell(Scale scale, double foot, double peak, double opacity) {
  return {scale, 16, {{foot, {1, 1, 1}, 0}, {peak, {1, 0.2, 1}, opacity}, {2 * peak - foot, {1, 1, 0}, 0}}};
}

View along_x(const Transfer& transfer) {
  return {16, 16, {{{-10, 32.5, 32.5}}, {{0, 32.5, 32.5}}, {{0, 0, 1}}, Lens::orthographic, 64}, transfer};
}

View oblique(const Transfer& transfer) { return {24, 16, {{{200, 120, 100}}, {{48, 32, 32}}, {{0, 0, 1}}}, transfer}; }

template <class Synthetic>
WholeVolume synthetic() {
  const IndexBox box = kGeometry.voxels_of(kGeometry.grid());
  std::vector<float> values(box.count());
  Synthetic(kGeometry.shape).read(box, values);
  return {kGeometry, std::move(values)};
}

TEST(TileChooser, LeavesOutNothingThatShowsOnAnyKindOfVolumeAndFewerBitsSaveBytes) {
  const Transfer fog{Scale::log, 16, {{1e-3, {0, 0, 1}, 0.01}, {300, {1, 1, 0}, 2}}};
  const Transfer both_signs{Scale::linear, 16, {{-1, {0, 0, 1}, 4}, {0, {1, 1, 1}, 0}, {2, {1, 0, 0}, 4}}};
  const WholeVolume nova = synthetic<Nova>(), web = synthetic<Web>(), jet = synthetic<Jet>();
  const WholeVolume holes(kGeometry, [&](const Index3& at) { return noise(at) < 0.02 ? NAN : web.voxel(0, at); });
  const std::vector<std::pair<const WholeVolume*, Transfer>> cases{{&nova, fog},
                                                                   {&nova, shell(Scale::log, 0.43, 0.5, 6)},
                                                                   {&web, shell(Scale::log, 1, 2, 10)},
                                                                   {&holes, fog},
                                                                   {&jet, both_signs},
                                                                   {&jet, shell(Scale::linear, -0.05, 0, 1)},
                                                                   {&jet, shell(Scale::log, 0.1, 0.3, 5)}};
  for (const auto& one : cases) {
    for (const Level level : {0, 1}) {
      SCOPED_TRACE(testing::Message() << "case " << &one - cases.data() << ", level " << int{level});
      const Outcome outcome = compare(*one.first, oblique(one.second), level, {}, level ? kEveryBit : 4);
      EXPECT_GT(outcome.light, 0);
      EXPECT_EQ(outcome.worst_error, 0);
      EXPECT_LT(outcome.share_read, level ? 1 : 0.4);
    }
  }
}

// With 4 bits, 1 becomes 1.03125, and so does 1.06.
TEST(TileChooser, GoesByTheRoundedRangeOfATile) {
  const auto outcome_for = [](float value, double foot, int bits) {
    const WholeVolume volume(kGeometry, [=](const Index3&) { return value; });
    return compare(volume, along_x(shell(Scale::linear, foot, 2, 100)), 0, {}, bits);
  };
  EXPECT_EQ(outcome_for(1, 1.01, kEveryBit).share_read, 0);
  EXPECT_GT(outcome_for(1, 1.01, 4).light, 0);
  EXPECT_EQ(outcome_for(1, 1.01, 4).worst_error, 0);
  EXPECT_GT(outcome_for(1.06F, 1.04, kEveryBit).light, 0);
  EXPECT_EQ(outcome_for(1.06F, 1.04, 4).share_read, 0);
}

TEST(TileChooser, KeepsAThinLayerThatLiesBetweenTwoTiles) {
  const WholeVolume volume(kGeometry, [](const Index3& at) { return at[0] < 48 ? 1.0F : 3.0F; });
  const Outcome outcome = compare(volume, along_x(shell(Scale::linear, 1.9, 2, 100)));
  EXPECT_GT(outcome.light, 0);
  EXPECT_EQ(outcome.worst_error, 0);
  EXPECT_LT(outcome.share_read, 0.35);
}

TEST(TileChooser, LeavesOutOnlyWhatTheLensTheClipBoxAndTheStripesCannotSee) {
  const Geometry geometry{kGeometry.shape, kGeometry.block, {{-7, 3, 100}}, {{0.5, 1, 2}}};
  const WholeVolume volume(geometry, [](const Index3& at) { return 1 + noise(at); });
  std::mt19937 random(1);
  const auto between = [&](double low, double high) { return std::uniform_real_distribution(low, high)(random); };
  const auto point = [&] { return Vec3{{between(-20, 60), between(-10, 80), between(80, 250)}}; };
  double share_read = 0, light = 0;
  constexpr int kViews = 80;
  for (int n = 0; n < kViews; ++n) {
    View view{10,
              37,
              {point(), {{17, 35, 164}}, {{0, 0, 1}}, n % 2 ? Lens::perspective : Lens::orthographic, between(5, 100)},
              {Scale::linear, 30, {{1, {1, 0, 0}, 0.5}, {2, {1, 1, 0}, 1}}}};
    if (const Vec3 corner = point(); n % 3 == 0) view.clip = Box{corner - Vec3{{50, 50, 90}}, corner};
    if (n >= kViews / 2) {
      view.fewer_rays = view.pixels();
      view.width += random() % 30, view.height += random() % 100;
    }
    const Outcome outcome = compare(volume, view, n % 4 / 2, {n % 2, 4 + n % 5 / 3, random()});
    EXPECT_EQ(outcome.worst_error, 0) << "view " << n;
    share_read += outcome.share_read / kViews;
    light += outcome.light;
  }
  EXPECT_GT(light, 0);
  EXPECT_LT(share_read, 0.45);
}

TEST(TintedValues, AConstantTileAtAPointOfTheTransferFunctionTintsIfThatPointDoes) {
  const auto tints = [](std::vector<TransferPoint> points, float value) {
    Transfer transfer;
    transfer.scale = Scale::linear;
    transfer.unit_length = 1;
    transfer.points = std::move(points);
    return TintedValues(transfer).meet({value, value});
  };
  EXPECT_TRUE(tints({{1, {}, 1}}, 1));
  const std::vector<TransferPoint> points{{0, {}, 1}, {1, {}, 0}, {2, {}, 3}, {3, {}, 3}};
  for (const float value : {-1.F, 0.F, 0.5F, 2.F, 3.F, 4.F}) EXPECT_TRUE(tints(points, value)) << value;
  EXPECT_FALSE(tints(points, 1));
}

}  // namespace
}  // namespace dlvr
