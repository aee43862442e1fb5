#include "render/caster.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <utility>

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
  static constexpr Tile kClear{};
  // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): a negative zero would only be kept.
  return std::memcmp(tile.alpha, kClear.alpha, sizeof tile.alpha) == 0;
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

// A holder may draw only a few stripes of a large scene, so a block is first looked at when a stripe meets it.
class Caster::State {
 public:
  State(const Geometry& geometry, const View& view, std::shared_ptr<const Optics> optics, Scene scene)
      : geometry_(geometry),
        stage_(geometry, view, scene.blocks),
        optics_(std::move(optics)),
        scene_(std::move(scene)),
        corner_(geometry.voxels_of(scene_.blocks).low),
        known_columns_(scene_.bricks.size()) {
    DLVR_CHECK(std::ssize(scene_.bricks) == scene_.blocks.count());
    const Brick* last = nullptr;
    for (const auto& brick : scene_.bricks) {
      if (!brick || std::exchange(last, brick.get()) == brick.get() || !optics_->tints(brick->range)) continue;
      occupancies_.try_emplace(last, *brick, *optics_);
    }
  }

  Work draw(const std::atomic<bool>& cancelled, Stripe& stripe) const {
    thread_local std::vector<Index3> found;
    thread_local std::vector<BlockToDraw> blocks;
    found.clear(), blocks.clear();
    stage_.find_blocks(stripe.index, found);
    Columns all{std::numeric_limits<int16_t>::max(), 0};
    for (const Index3& block : found) {
      const Columns columns = tinted_columns(block);
      if (columns.first == columns.end) continue;
      blocks.push_back(describe(block, columns));
      all = {std::min(all.first, columns.first), std::max(all.end, columns.end)};
    }
    if (blocks.empty()) return {};
    stripe.first_column = all.first;
    stripe.tiles.resize((all.end - all.first) * kTilesPerColumn);
    return march(stage_, *optics_, blocks, cancelled, stripe);
  }

 private:
  // Threads that race here only repeat each other's work.
  Columns tinted_columns(const Index3& block) const {
    const int64_t offset = scene_.blocks.offset(block);
    const Brick* brick = scene_.bricks[offset].get();
    if (!brick) return {};
    if (const Columns known = known_columns_[offset].load(std::memory_order_relaxed); known.end != 0) return known;
    const auto occupancy = occupancies_.find(brick);
    const bool tinted = occupancy != occupancies_.end() && occupancy->second.tints(cells_of(geometry_, block, *brick));
    const Columns columns = tinted ? stage_.columns_of(block) : Columns{};
    const bool own_brick = brick->voxels.box.size(0) <= (geometry_.block >> brick->voxels.level) + 2 * kBorder + 1;
    if (columns.end != 0 && own_brick) brick->warm();
    known_columns_[offset].store(columns.end != 0 ? columns : Columns{1, 1}, std::memory_order_relaxed);
    return columns;
  }

  BlockToDraw describe(const Index3& at, Columns columns) const {
    const Brick& brick = *scene_.bricks[scene_.blocks.offset(at)];
    const Occupancy& occupancy = occupancies_.at(&brick);
    BlockToDraw block{&brick, occupancy.has_clear_cells ? &occupancy : nullptr, columns};
    const Box bounds = stage_.bounds_of(at);
    const int voxel_size = 1 << brick.voxels.level;
    block.pitch = std::min(stage_.pitch_at(0.5 * (bounds.min + bounds.max)) / voxel_size, 1e6);
    for (int axis = 0; axis < 3; ++axis) {
      block.low[axis] = bounds.min[axis];
      block.high[axis] = bounds.max[axis];
      block.brick_corner[axis] = brick.voxels.box.low[axis] * voxel_size - corner_[axis];
    }
    return block;
  }

  Geometry geometry_;
  Stage stage_;
  std::shared_ptr<const Optics> optics_;
  Scene scene_;
  Index3 corner_;                                            // The scene's first voxel.
  std::map<const Brick*, Occupancy> occupancies_;            // Of the bricks that may have an opacity.
  mutable std::vector<std::atomic<Columns>> known_columns_;  // For each block. They end at 0 until they are known.
};

Caster::Caster(const Geometry& geometry, const View& view, std::shared_ptr<const Optics> optics, Scene scene)
    : state_(std::make_unique<State>(geometry, view, std::move(optics), std::move(scene))) {}

Caster::~Caster() = default;

Work Caster::draw_and_count(int stripe_index, const std::atomic<bool>& cancelled, Stripe& stripe) const {
  stripe.index = stripe_index;
  stripe.first_column = 0;
  stripe.tiles.clear();
  const Work work = state_->draw(cancelled, stripe);
  crop_to_light(stripe);
  return work;
}

}  // namespace dlvr
