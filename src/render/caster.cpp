#include "render/caster.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "render/march.h"

namespace dlvr {
namespace {

// The cells of `brick` that samples inside `block` fall in.
IndexBox cells_of(const Geometry& geometry, const Index3& block, const Brick& brick) {
  const IndexBox own = geometry.voxels_of(IndexBox::of(block), brick.voxels.level);
  const int side = 1 << brick.cell_shift;
  IndexBox cells;
  for (int axis = 0; axis < 3; ++axis) {
    const IndexBox& box = brick.voxels.box;
    DLVR_CHECK(box.low[axis] < own.low[axis] && own.high[axis] < box.high[axis]);
    cells.low[axis] = (own.low[axis] - kBorder - box.low[axis]) / side;
    cells.high[axis] = (own.high[axis] - kBorder - box.low[axis]) / side + 1;
  }
  return cells;
}

bool is_clear(const Tile& tile) {
  float sum = 0;
  for (const float alpha : tile.alpha) sum += alpha;
  return sum == 0;
}

void crop_to_light(Stripe& stripe) {
  std::vector<Tile>& tiles = stripe.tiles;
  const auto end_tile = tiles.rend() - std::find_if_not(tiles.rbegin(), tiles.rend(), is_clear);
  tiles.resize((end_tile + kTilesPerColumn - 1) / kTilesPerColumn * kTilesPerColumn);
  const auto clear_columns = (std::ranges::find_if_not(tiles, is_clear) - tiles.begin()) / kTilesPerColumn;
  tiles.erase(tiles.begin(), tiles.begin() + clear_columns * kTilesPerColumn);
  stripe.first_column += clear_columns;
}

}  // namespace

struct Caster::State {
  State(const Geometry& geometry, const View& view, std::shared_ptr<const Optics> shared_optics, Scene own_scene)
      : stage(geometry, view, own_scene.blocks), optics(std::move(shared_optics)), scene(std::move(own_scene)) {
    DLVR_CHECK(std::ssize(scene.bricks) == scene.blocks.count());
    tinted.resize(scene.bricks.size());
    for (size_t n = 0; n < scene.bricks.size(); ++n) {
      const Brick* brick = scene.bricks[n].get();
      if (!brick || !optics->tints(brick->range)) continue;
      const Occupancy& occupancy = occupancies.try_emplace(brick, *brick, *optics).first->second;
      tinted[n] = occupancy.tints(cells_of(geometry, scene.blocks.at(n), *brick));
    }
    corner = geometry.voxels_of(scene.blocks).low;
  }

  BlockToDraw describe(const Sighting& sighting) const {
    const Brick& brick = *scene.bricks[scene.blocks.offset(sighting.block)];
    const Occupancy& occupancy = occupancies.at(&brick);
    BlockToDraw block{&brick, occupancy.has_clear_cells ? &occupancy : nullptr, sighting.first_column,
                      sighting.end_column};
    const Box bounds = stage.bounds_of(IndexBox::of(sighting.block));
    const Vec3 pitch = 1.0 / (1 << brick.voxels.level) * stage.row_pitch(bounds);
    const Vec3 ahead = (kStripeRows + kWindowSide / 2.0 / length(pitch)) * pitch;
    for (int axis = 0; axis < 3; ++axis) {
      block.to_next_stripe[axis] = std::abs(ahead[axis]) < 100 ? std::lrint(ahead[axis]) : 0;
      block.low[axis] = bounds.min[axis];
      block.high[axis] = bounds.max[axis];
      block.brick_corner[axis] = brick.voxels.box.low[axis] * (1 << brick.voxels.level) - corner[axis];
    }
    return block;
  }

  Stage stage;
  std::shared_ptr<const Optics> optics;
  Scene scene;
  Index3 corner{};              // The scene's first voxel.
  std::vector<uint8_t> tinted;  // For each block, whether it can add anything.
  std::map<const Brick*, Occupancy> occupancies;
};

Caster::Caster(const Geometry& geometry, const View& view, std::shared_ptr<const Optics> optics, Scene scene)
    : state_(std::make_unique<State>(geometry, view, std::move(optics), std::move(scene))) {}

Caster::~Caster() = default;

Work Caster::draw_and_count(int stripe_index, const std::atomic<bool>& cancelled, Stripe& stripe) const {
  stripe.index = stripe_index;
  stripe.first_column = 0;
  stripe.tiles.clear();
  thread_local std::vector<Sighting> sightings;
  sightings.clear();
  state_->stage.find_blocks(stripe_index, state_->tinted, sightings);
  if (sightings.empty()) return {};

  thread_local std::vector<BlockToDraw> blocks;
  blocks.clear();
  for (const Sighting& sighting : sightings) blocks.push_back(state_->describe(sighting));
  stripe.first_column = std::ranges::min(sightings, {}, &Sighting::first_column).first_column;
  const int end_column = std::ranges::max(sightings, {}, &Sighting::end_column).end_column;
  stripe.tiles.resize((end_column - stripe.first_column) * kTilesPerColumn);
  const Work work = march(state_->stage, *state_->optics, blocks, cancelled, stripe);
  crop_to_light(stripe);
  return work;
}

}  // namespace dlvr
