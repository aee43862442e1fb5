#include "render/caster.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "render/boxes.h"

namespace dlvr {
namespace {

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

class Caster::State {
 public:
  State(const Geometry& geometry, const View& view, std::shared_ptr<const Optics> optics, Scene scene)
      : stage_(geometry, view, scene.blocks),
        optics_(std::move(optics)),
        boxes_(geometry, stage_, *optics_, std::move(scene)) {}

  Work draw(const std::atomic<bool>& cancelled, Stripe& stripe) const {
    thread_local std::vector<BoxToDraw> boxes;
    boxes.clear();
    boxes_.find(stripe.index, boxes);
    if (boxes.empty()) return {};
    Columns all = boxes.front().columns;
    for (const BoxToDraw& box : boxes)
      all = {std::min(all.first, box.columns.first), std::max(all.end, box.columns.end)};
    stripe.first_column = all.first;
    stripe.tiles.resize((all.end - all.first) * kTilesPerColumn);
    return march(stage_, *optics_, boxes, cancelled, stripe);
  }

 private:
  Stage stage_;
  std::shared_ptr<const Optics> optics_;
  BoxFinder boxes_;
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
