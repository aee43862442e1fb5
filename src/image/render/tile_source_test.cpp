#include "image/render/tile_source.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <random>

#include "common/tiles/coded_level.h"
#include "common/tiles/tile_chooser.h"
#include "common/view/margin.h"
#include "image/render/test_picture.h"

namespace dlvr {
namespace {

// A rough slope through zero, with some infinities and NaNs.
TileSet noisy_tiles(const IndexBox& box, std::mt19937& random) {
  std::vector<float> values(box.count());
  for (int64_t n = 0; n < box.count(); ++n) {
    const auto [x, y, z] = box.at(n);
    values[n] = static_cast<float>(37 * x - 53 * y + 71 * z + static_cast<int>(random() % 100));
  }
  for (const float odd : {INFINITY, -INFINITY, NAN}) values[random() % values.size()] = odd;
  std::string coded;
  const uint64_t sum = encode_level(box, values, coded);
  return {box, sum, std::move(coded)};
}

bool have_same_voxels(const Brick& one, const Brick& other) {
  const VoxelPointer ours = one.voxels.values(), theirs = other.voxels.values();
  for (int64_t n = 0; n < one.voxels.box.count(); ++n) {
    if (ours[n] != theirs[n] && !(std::isnan(ours[n]) && std::isnan(theirs[n]))) return false;
  }
  return one.voxels.box == other.voxels.box;
}

// Of some of the places where a sample can lie, how many have data that their cell's range lacks.
int samples_outside(const Cells& cells, const BrickVoxels& voxels, std::mt19937& random) {
  int outside = 0;
  for (int tries = 0; tries < 5000; ++tries) {
    IndexBox corners;
    Index3 cell{};
    for (int axis = 0; axis < 3; ++axis) {
      const int place = static_cast<int>(random() % (voxels.box.size(axis) - 1));
      corners.low[axis] = voxels.box.low[axis] + place, corners.high[axis] = corners.low[axis] + 2;
      cell[axis] = (place + cells.lead[axis]) >> cells.shift;
    }
    std::array<float, 8> values{};
    for (int n = 0; n < 8; ++n) values[n] = voxels.at(corners.at(n));
    if (std::ranges::any_of(values, [](float value) { return std::isnan(value); })) continue;
    const int64_t n = cells.box.offset(cell);
    outside += std::ranges::min(values) < cells.lows[n] || std::ranges::max(values) > cells.highs[n];
  }
  return outside;
}

class TileSourceTest : public testing::TestWithParam<int64_t> {
 protected:
  void SetUp() override { hwy::SetSupportedTargetsForTest(GetParam()); }
  void TearDown() override { hwy::SetSupportedTargetsForTest(0); }
};

TEST_P(TileSourceTest, GivesTheSameBrickAsOneThatIsDecodedWhole) {
  const Geometry geometry{{150, 135, 70}, 128};
  std::mt19937 random(1);
  size_t most_parts = 0;
  for (BlockId block = 0; block < geometry.block_count(); ++block) {
    const TileSet tiles = noisy_tiles(geometry.voxels_of(IndexBox::of(geometry.block_at(block)), 0, kBorder), random);
    for (const auto& [one_in, bits] : {std::pair(1, kEveryBit), {1, 4}, {3, 6}, {3, 7}, {40, 2}, {40, kEveryBit}}) {
      TileSelection selection = tiles.index().everything();
      for (uint8_t& depth : selection) depth *= random() % one_in == 0;
      const std::shared_ptr<const Brick> brick = decode_brick(geometry, 0, tiles, selection, bits);
      if (!brick) continue;
      const IndexBox box = tiles.index().crop_to(selection);
      most_parts = std::max(most_parts, tile_source(0, tiles, selection, box, bits).parts.size());
      Voxels voxels{0, box, std::vector<float>(box.count())};
      tiles.decode(selection, box, voxels.values, bits);
      const std::shared_ptr<const Brick> whole = make_brick(geometry, voxels);

      EXPECT_EQ(brick->voxels.has_half_words, bits <= 6);
      ASSERT_TRUE(have_same_voxels(*brick, *whole));
      EXPECT_EQ(brick->has_no_data(), whole->has_no_data());
      EXPECT_EQ(brick->fine_cells().lows, whole->fine_cells().lows);
      EXPECT_EQ(brick->fine_cells().highs, whole->fine_cells().highs);
      EXPECT_EQ(samples_outside(brick->fine_cells(), brick->voxels, random), 0);
      EXPECT_EQ(samples_outside(brick->coarse_cells(), brick->voxels, random), 0);
    }
  }
  EXPECT_EQ(most_parts, 32);
}

// The brick is cropped on some sides, and has the volume's border on others.
TEST_P(TileSourceTest, RaysThatLieFarApartSkipOnlyClearTiles) {
  const Geometry geometry{{120, 100, 90}, 128};
  const auto from_ball = [](const Index3& at) {
    return std::min(std::hypot(at[0] - 6.0, at[1] - 76.0, at[2] - 70.0),
                    std::hypot(at[0] - 92.0, at[1] - 28.0, at[2] - 44.0));
  };
  const WholeVolume volume(geometry, from_ball);
  const IndexBox box = geometry.voxels_of(geometry.grid());
  std::vector<float> values(box.count());
  for (int64_t n = 0; n < box.count(); ++n) values[n] = volume.voxel(0, box.at(n));
  std::string coded;
  const uint64_t sum = encode_level(box, values, coded);
  const TileSet tiles(box, sum, std::move(coded));
  const Transfer shell{Scale::linear, 4, {{6, {1, 0, 0}, 0}, {7, {0, 1, 0}, 1}, {8, {0, 0, 1}, 0}}};
  const Vec3 middle{{60, 50, 45}};
  for (const Vec3& away : {Vec3{{900, 70, 40}}, Vec3{{-50, -900, 80}}, Vec3{{30, 60, 900}}, Vec3{{-500, 500, -400}}}) {
    const View view{56, 56, {middle + away, middle, {{1, 2, 3}}, Lens::orthographic, 130}, shell};
    for (const int bits : {5, kEveryBit}) {
      const TileSelection chosen = TileChooser(geometry, view).choose(tiles.index(), 0, geometry.grid(), {}, bits);
      const Caster caster(geometry, view, make_optics(shell),
                          {geometry.grid(), {decode_brick(geometry, 0, tiles, chosen, bits)}});
      std::vector<Light> picture(size_t{1} * view.width * view.height);
      Stripe stripe;
      for (int index = 0; index < stripe_count(view.height); ++index) {
        caster.draw(index, false, stripe);
        blend_behind(stripe, view, picture);
      }
      const Reference reference(volume, view);
      const Detail detail(uniform_levels(geometry, 0), bits);
      double worst = 0;
      for (int n = 0; n < std::ssize(picture); ++n) {
        const auto [x, y] = place_of_ray(n, view);
        worst = std::max(worst, pixel_error(reference, detail, x, y, picture[n]));
      }
      EXPECT_LE(worst, kCasterMargin) << away[0] << ", " << bits << " bits";
      EXPECT_GT(std::ranges::count_if(picture, [](const Light& light) { return light.transmittance < 0.9; }), 40);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Targets, TileSourceTest, testing::ValuesIn(hwy::SupportedAndGeneratedTargets()),
                         [](const auto& target) { return hwy::TargetName(target.param); });

}  // namespace
}  // namespace dlvr
