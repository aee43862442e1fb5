#include "holder/drawing/tile_source.h"

#include <gtest/gtest.h>

#include <random>

#include "common/protocol/copy.h"
#include "common/tiles/coded_level.h"

namespace dlvr {
namespace {

// Noise, with some infinities and NaNs.
TileSet noisy_tiles(const IndexBox& box, std::mt19937& random) {
  std::vector<float> values(box.count());
  for (float& value : values) value = static_cast<float>(random() % 100'000);
  for (const float odd : {INFINITY, -INFINITY, NAN}) values[random() % values.size()] = odd;
  std::string coded;
  const uint64_t sum = encode_level(box, values, coded);
  return {box, sum, std::move(coded)};
}

TEST(TileSource, GivesTheSameBrickAsOneThatIsDecodedWhole) {
  const Geometry geometry{{300, 265, 250}, 128};
  std::mt19937 random(1);
  size_t most_parts = 0;
  for (BlockId block = 0; block < geometry.block_count(); ++block) {
    const TileSet tiles = noisy_tiles(stored_box(geometry, IndexBox::of(geometry.block_at(block)), 0), random);
    for (const unsigned one_in : {1, 3, 40}) {
      TileSelection selection = tiles.index().everything();
      for (uint8_t& depth : selection) depth *= random() % one_in == 0;
      const IndexBox box = tiles.index().crop_to(selection);
      if (box.count() == 0) continue;
      Voxels voxels{0, box, std::vector<float>(box.count())};
      tiles.decode(selection, box, voxels.values);
      const Brick whole(geometry, std::move(voxels));

      const BrickSource source = tile_source(tiles, selection, box);
      const std::vector<float> used_memory(random() % (2 * box.count()), -7);
      const Brick brick(geometry, {0, box, used_memory}, source);
      most_parts = std::max(most_parts, source.parts.size());
      ASSERT_EQ(brick.voxels.box, whole.voxels.box);
      const auto bytes_of = [](const Brick& one) {
        return std::as_bytes(std::span(one.voxels.values).first(one.voxels.box.count()));
      };
      EXPECT_TRUE(std::ranges::equal(bytes_of(brick), bytes_of(whole)));
      EXPECT_EQ(brick.cell_lows, whole.cell_lows);
      EXPECT_EQ(brick.cell_highs, whole.cell_highs);
      EXPECT_EQ(brick.has_no_data(), whole.has_no_data());
    }
  }
  EXPECT_EQ(most_parts, 64);
}

}  // namespace
}  // namespace dlvr
