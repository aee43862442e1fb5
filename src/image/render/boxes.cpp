#include "image/render/boxes.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "common/base/check.h"
#include "common/volume/tree_box.h"
#include "image/render/block_precision.h"

namespace dlvr {
namespace {

// Below this share of tinted blocks, walking through the clear ones costs more than dividing the box.
constexpr double kLeastTintedShare = 0.4;

// In voxels. Rays that lie further apart take too few samples to pay for measuring fine cells, and span too many.
constexpr double kWidestPitchForFineCells = 2;

// Those of the blocks' voxels, at the brick's level, that it has with a border around them. Sizes may be negative.
IndexBox covered_voxels(const Geometry& geometry, const IndexBox& blocks, const Brick& brick) {
  IndexBox own = geometry.voxels_of(blocks, brick.voxels.level);
  for (int axis = 0; axis < 3; ++axis) {
    own.low[axis] = std::max(own.low[axis], brick.voxels.box.low[axis] + kBorder);
    own.high[axis] = std::min(own.high[axis], brick.voxels.box.high[axis] - kBorder);
  }
  return own;
}

// Those of some voxels that a step can reach from within a box, which may be endless.
IndexBox voxels_near(const Geometry& geometry, const Box& box, IndexBox voxels, Level level) {
  for (int axis = 0; axis < 3; ++axis) {
    const auto voxel_at = [&, among = voxels](double place, int beyond) {
      const double voxel = std::floor((place - geometry.origin[axis]) / (geometry.spacing[axis] * (1 << level)));
      return static_cast<int>(std::clamp<double>(voxel + beyond, among.low[axis], among.high[axis]));
    };
    voxels.low[axis] = voxel_at(box.min[axis], -1), voxels.high[axis] = voxel_at(box.max[axis], 2);
  }
  return voxels;
}

bool holds(const IndexBox& box, const Index3& at) {
  return at[0] >= box.low[0] && at[0] < box.high[0] && at[1] >= box.low[1] && at[1] < box.high[1] &&
         at[2] >= box.low[2] && at[2] < box.high[2];
}

void forget_cropped_faces(const Box& whole, BoxToDraw& box) {
  for (int axis = 0; axis < 3; ++axis) {
    if (box.low[axis] != whole.min[axis]) box.tier_faces.set(axis, false, TierFaces::kAlike);
    if (box.high[axis] != whole.max[axis]) box.tier_faces.set(axis, true, TierFaces::kAlike);
  }
}

}  // namespace

BoxFinder::BoxFinder(const Geometry& geometry, const View& view, const Stage& stage, const Optics& optics, Scene scene)
    : geometry_(geometry),
      stage_(stage),
      optics_(optics),
      rule_(geometry, view, optics.sensitivities, scene.layers),
      has_surfaces_(view.surfaces),
      colouring_(view.colour_by ? std::make_unique<Colouring>(view) : nullptr),
      scene_(std::move(scene)),
      corner_(geometry.voxels_of(scene_.blocks).low),
      known_(scene_.bricks.size()) {
  DLVR_CHECK(std::ssize(scene_.bricks) == scene_.blocks.count());
  const Brick* last = nullptr;
  for (const auto& brick : scene_.bricks) {
    if (!brick || std::exchange(last, brick.get()) == brick.get()) continue;
    if (paints_.contains(last) || !optics.tints(brick->range)) continue;
    const int voxel_size = 1 << brick->voxels.level;
    paints_.emplace(last,
                    Paint{*brick,
                          {cells_for(*brick), optics},
                          optics.reachable(*brick, stage.step_length * voxel_size),
                          optics.sensitivities.over(brick->range.low, brick->range.high),
                          std::max(stage.longest_time(), span_of(geometry, brick->voxels.box, brick->voxels.level)),
                          optics.sensitivities.feet_among(brick->range.low, brick->range.high, rule_.longest_ray())});
  }
}

const Cells& BoxFinder::cells_for(const Brick& brick) const {
  if (optics_.tints_all(brick.range)) return brick.coarse_cells();
  const Box box = on_stage(brick, brick.voxels.box);
  const double pitch = stage_.pitch_at(0.5 * (box.min + box.max)) / (1 << brick.voxels.level);
  return pitch <= kWidestPitchForFineCells || has_surfaces_ ? brick.fine_cells() : brick.coarse_cells();
}

void BoxFinder::find(int stripe_index, std::vector<BoxToDraw>& boxes) const {
  thread_local std::vector<Index3> found;
  thread_local std::vector<Block> blocks;
  found.clear(), blocks.clear();
  if (!paints_.empty()) stage_.find_blocks(stripe_index, found);
  for (const Index3& at : found) blocks.push_back({at, paint_of(at)});
  divide(blocks, stripe_index, boxes);
}

const BoxFinder::Paint* BoxFinder::paint_of(const Index3& block) const {
  const int64_t offset = scene_.blocks.offset(block);
  const Verdict known = known_[offset].load(std::memory_order_relaxed);
  if (known.is_known && !known.is_tinted) return nullptr;
  const auto found = paints_.find(scene_.bricks[offset].get());
  if (found == paints_.end()) return nullptr;
  const Paint& paint = found->second;
  if (known.is_known) return &paint;
  if (!verdict_on(paint, block).is_tinted) return nullptr;
  const BrickVoxels& voxels = paint.brick.voxels;
  const bool own_brick = voxels.box.size(0) <= (geometry_.block >> voxels.level) + 2 * kBorder + 1;
  if (own_brick) paint.brick.warm();
  return &paint;
}

BoxFinder::Verdict BoxFinder::judge(const Paint& paint, const Index3& block) const {
  const Brick& brick = paint.brick;
  const IndexBox own = covered_voxels(geometry_, IndexBox::of(block), brick);
  if (std::min({own.size(0), own.size(1), own.size(2)}) <= 0) return {.is_known = true};
  std::vector<SteepSpot> steep;
  const Precision precision = precision_of(paint, block, own, steep);
  const bool has_steep = precision != Precision::doubles && !steep.empty();
  if (has_steep) {
    const std::scoped_lock lock(steep_mutex_);
    steep_.try_emplace({&paint, block}, std::move(steep));
  }
  return {true, !paint.occupancy.has_clear_cells || paint.occupancy.tints(own), has_steep, precision};
}

// Samples lie between the voxels' centres, so the voxels' faces leave room for rounding.
Box BoxFinder::on_stage(const Brick& brick, const IndexBox& voxels) const {
  const int voxel_size = 1 << brick.voxels.level;
  Box box;
  for (int axis = 0; axis < 3; ++axis) {
    box.min[axis] = voxels.low[axis] * voxel_size - corner_[axis];
    box.max[axis] = voxels.high[axis] * voxel_size - corner_[axis];
  }
  return box;
}

const Brick* BoxFinder::colour_brick_of(const Index3& block) const {
  return scene_.colours.empty() ? nullptr : scene_.colours[scene_.blocks.offset(block)].get();
}

Precision BoxFinder::precision_among(const Paint& paint, const IndexBox& voxels, const RoundingRule::Leeway& leeway,
                                     std::vector<SteepSpot>& spots) const {
  const Level level = paint.brick.voxels.level;
  const Rounding rounding = rule_.at(leeway, level, paint.span);
  std::vector<IndexBox> steep;
  Precision precision = precision_for(paint.brick, voxels, optics_, paint.sensitivity, rounding, &steep);
  if (precision == Precision::doubles) steep = {voxels};
  // The rays near an axis are mostly few, and the others need not share their doubles.
  const Rounding off_axes = steep.empty() ? rounding : rule_.at(rule_.off_axes(leeway), level, paint.span);
  if (off_axes != rounding) {
    for (const IndexBox& some : std::exchange(steep, {})) spots.push_back({on_stage(paint.brick, some), true});
    precision = precision_for(paint.brick, voxels, optics_, paint.sensitivity, off_axes, &steep);
  }
  for (const IndexBox& some : steep) spots.push_back({on_stage(paint.brick, some)});
  return precision;
}

Precision BoxFinder::precision_of(const Paint& paint, const Index3& block, const IndexBox& own,
                                  std::vector<SteepSpot>& spots) const {
  if (has_surfaces_) return Precision::floats;  // Their marcher takes any box, in doubles.
  const RoundingRule::Leeway leeway = rule_.leeway_in(block);
  const Level level = paint.brick.voxels.level;
  const Rounding rounding = rule_.at(leeway, level, paint.span);
  Precision precision = precision_among(paint, own, rule_.beyond_tubes(leeway), spots);
  if (precision != Precision::doubles && rounding != rule_.at(rule_.beyond_tubes(leeway), level, paint.span)) {
    for (const Box& tube : rule_.tubes(paint.span)) {
      const IndexBox voxels = voxels_near(geometry_, tube, own, level);
      if (is_empty(voxels)) continue;
      const Precision in_tube = precision_among(paint, voxels, leeway, spots);
      if (in_tube == Precision::doubles) spots.push_back({on_stage(paint.brick, voxels)});
      precision = std::max(precision, std::min(in_tube, Precision::checked));
    }
  }
  Rounding on_planes = rounding;
  on_planes.sample_error = kSlipOnPlanes * kSlipPerSpan * paint.span / (1 << level);
  // Checking the samples costs less than a search for the cliffs would.
  if (!(paint.sensitivity.change_at(paint.occupancy.cells.steepness) <= on_planes.most_change(paint.sensitivity)))
    precision = std::max(precision, Precision::checked);
  if (!colouring_) return precision;
  const Brick* colours = colour_brick_of(block);
  const IndexBox coloured = colours ? covered_voxels(geometry_, IndexBox::of(block), *colours) : IndexBox{};
  if (std::min({coloured.size(0), coloured.size(1), coloured.size(2)}) <= 0) return Precision::doubles;
  return std::max(precision, colouring_->precision_in(*colours, coloured, rounding));
}

// Threads that race here only repeat each other's work.
BoxFinder::Verdict BoxFinder::verdict_on(const Paint& paint, const Index3& block) const {
  const int64_t offset = scene_.blocks.offset(block);
  if (scene_.bricks[offset].get() != &paint.brick) return judge(paint, block);
  Verdict verdict = known_[offset].load(std::memory_order_relaxed);
  if (!verdict.is_known) known_[offset].store(verdict = judge(paint, block), std::memory_order_relaxed);
  return verdict;
}

// Halves the tinted blocks' box until each part can be drawn as one.
void BoxFinder::divide(std::span<Block> blocks, int stripe_index, std::vector<BoxToDraw>& boxes) const {
  constexpr int kFar = std::numeric_limits<int>::max();
  IndexBox box{{kFar, kFar, kFar}, {}};
  const Paint* paint = nullptr;
  for (const Block& block : blocks) {
    if (!block.paint) continue;
    paint = block.paint;
    for (int axis = 0; axis < 3; ++axis) {
      box.low[axis] = std::min(box.low[axis], block.at[axis]);
      box.high[axis] = std::max(box.high[axis], block.at[axis] + 1);
    }
  }
  if (!paint) return;
  // Clear blocks around the box have no more say.
  const auto outside = std::ranges::remove_if(blocks, [&](const Block& block) { return !holds(box, block.at); });
  blocks = {blocks.begin(), outside.begin()};
  if (box.count() == 1 || draws_as_one(blocks, box, *paint)) {
    BoxToDraw drawn = describe(box, *paint, stripe_index);
    drawn.colouring = colouring_.get();
    for (const Block& block : blocks) {
      const Verdict verdict = verdict_on(*paint, block.at);
      drawn.precision = std::max(drawn.precision, verdict.precision);
      if (verdict.has_steep) {
        const std::scoped_lock lock(steep_mutex_);
        drawn.steep = steep_.at({paint, block.at});
      }
      if (block.paint) drawn.colour_brick = colour_brick_of(block.at);
      if (!scene_.tier_faces.empty()) drawn.tier_faces.bits |= scene_.tier_faces[scene_.blocks.offset(block.at)].bits;
    }
    if (drawn.tier_faces.bits) forget_cropped_faces(stage_.bounds_of(box), drawn);
    if (drawn.columns.first != drawn.columns.end) boxes.push_back(drawn);
    return;
  }
  const int axis = std::ranges::max({2, 1, 0}, {}, [&](int n) { return box.size(n); });
  const int plane = box.low[axis] + box.size(axis) / 2;
  const bool low_first = stage_.low_side_first(axis, plane);
  const auto behind =
      std::ranges::partition(blocks, [&](const Block& block) { return (block.at[axis] < plane) == low_first; });
  divide({blocks.begin(), behind.begin()}, stripe_index, boxes);
  divide(behind, stripe_index, boxes);
}

// All `blocks` lie in `box`. A block that is to add nothing may lie in the box, if the brick is clear there.
bool BoxFinder::draws_as_one(std::span<const Block> blocks, const IndexBox& box, const Paint& paint) const {
  // The kernel finds the faces between blocks by counting from the box's low corner.
  if (covered_voxels(geometry_, box, paint.brick).low != geometry_.voxels_of(box, paint.brick.voxels.level).low)
    return false;
  int tinted = 0;
  for (const Block& block : blocks) {
    if (block.paint && block.paint != &paint) return false;
    if (colouring_ && colour_brick_of(block.at) != colour_brick_of(blocks.front().at)) return false;
    tinted += block.paint != nullptr;
  }
  if (tinted < kLeastTintedShare * blocks.size() || !(widest_beam_pixels(box, paint) >= kLeastBeamPixels)) return false;
  return std::ranges::none_of(blocks, [&](const Block& block) {
    const Verdict verdict = verdict_on(paint, block.at);
    return verdict.precision == Precision::doubles || verdict.has_steep || (!block.paint && verdict.is_tinted);
  });
}

double BoxFinder::widest_beam_pixels(const IndexBox& box, const Paint& paint) const {
  if (box.count() == 1) return std::numeric_limits<float>::max();
  // A step moves a ray by a voxel at most. The rest is for rounding.
  const double room = geometry_.block - 1.05 * (1 << paint.brick.voxels.level);
  return std::min(room / stage_.widest_pitch_in(stage_.bounds_of(box)), 1e6);
}

BoxToDraw BoxFinder::describe(const IndexBox& box, const Paint& paint, int stripe_index) const {
  const int voxel_size = 1 << paint.brick.voxels.level;
  const IndexBox own = covered_voxels(geometry_, box, paint.brick);
  Box bounds = stage_.bounds_of(box);
  for (int axis = 0; axis < 3; ++axis) {
    bounds.min[axis] = own.low[axis] * voxel_size - corner_[axis];
    bounds.max[axis] = std::min<double>(bounds.max[axis], own.high[axis] * voxel_size - corner_[axis]);
  }
  BoxToDraw drawn{&paint.brick, paint.occupancy.has_clear_cells ? &paint.occupancy : nullptr, &paint.optics,
                  stage_.columns_of(bounds, stripe_index)};
  drawn.pitch = std::min(stage_.pitch_at(0.5 * (bounds.min + bounds.max)) / voxel_size, 1e6);
  drawn.slip = kSlipPerSpan * paint.span / voxel_size;
  drawn.feet = paint.feet;
  drawn.widest_beam_pixels = widest_beam_pixels(box, paint);
  for (int axis = 0; axis < 3; ++axis) {
    drawn.blocks[axis] = box.size(axis);
    drawn.low[axis] = bounds.min[axis];
    drawn.high[axis] = bounds.max[axis];
    drawn.brick_corner[axis] = paint.brick.voxels.box.low[axis] * voxel_size - corner_[axis];
  }
  return drawn;
}

}  // namespace dlvr
