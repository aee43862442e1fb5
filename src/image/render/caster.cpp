#include "image/render/caster.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "common/volume/far_places.h"
#include "image/render/boxes.h"
#include "image/render/surface_marcher.h"

namespace dlvr {
namespace {

bool is_clear(const PixelQuad& quad) {
  static constexpr PixelQuad kClear{};
  // NOLINTNEXTLINE(bugprone-suspicious-memory-comparison): a negative zero would only be kept.
  return std::memcmp(quad.alpha, kClear.alpha, sizeof quad.alpha) == 0;
}

void crop_to_light(Stripe& stripe) {
  std::vector<PixelQuad>& quads = stripe.quads;
  const auto end_quad = quads.rend() - std::find_if_not(quads.rbegin(), quads.rend(), is_clear);
  quads.resize((end_quad + kQuadsPerColumn - 1) / kQuadsPerColumn * kQuadsPerColumn);
  const auto clear_columns = (std::ranges::find_if_not(quads, is_clear) - quads.begin()) / kQuadsPerColumn;
  quads.erase(quads.begin(), quads.begin() + clear_columns * kQuadsPerColumn);
  stripe.first_column += clear_columns;
}

}  // namespace

class Caster::State {
 public:
  State(const Geometry& geometry, const View& view, std::shared_ptr<const Optics> optics, Scene scene)
      : near_(geometry, view),
        stage_(near_.geometry(), near_.view(), scene.blocks),
        surfaces_(view.surfaces ? std::make_unique<SurfaceMarcher>(view, stage_) : nullptr),
        optics_(std::move(optics)),
        boxes_(near_.geometry(), near_.view(), stage_, *optics_, std::move(scene)) {}

  Work draw(const std::atomic<bool>& cancelled, Stripe& stripe, const Pause& pause) const {
    thread_local std::vector<BoxToDraw> boxes;
    boxes.clear();
    boxes_.find(stripe.index, boxes);
    if (boxes.empty()) return {};
    Columns all = boxes.front().columns;
    for (const BoxToDraw& box : boxes)
      all = {std::min(all.first, box.columns.first), std::max(all.end, box.columns.end)};
    stripe.first_column = all.first;
    stripe.quads.resize((all.end - all.first) * kQuadsPerColumn);
    if (surfaces_) return surfaces_->march(boxes, cancelled, stripe, pause);
    return march(stage_, *optics_, boxes, cancelled, stripe, pause);
  }

 private:
  NearZero near_;
  Stage stage_;
  std::unique_ptr<const SurfaceMarcher> surfaces_;
  std::shared_ptr<const Optics> optics_;
  BoxFinder boxes_;
};

Caster::Caster(const Geometry& geometry, const View& view, std::shared_ptr<const Optics> optics, Scene scene)
    : state_(std::make_unique<State>(geometry, view, std::move(optics), std::move(scene))) {}

Caster::~Caster() = default;

Work Caster::draw_and_count(int stripe_index, const std::atomic<bool>& cancelled, Stripe& stripe,
                            const Pause& pause) const {
  stripe.index = stripe_index;
  stripe.first_column = 0;
  stripe.quads.clear();
  const Work work = state_->draw(cancelled, stripe, pause);
  crop_to_light(stripe);
  return work;
}

}  // namespace dlvr
