#include "image/render/scene_stack.h"

#include <algorithm>

namespace dlvr {
namespace {

void put_behind(const Stripe& back, Stripe& front) {
  if (back.first_column < front.first_column) {
    front.quads.insert(front.quads.begin(), size_t{kQuadsPerColumn} * (front.first_column - back.first_column), {});
    front.first_column = back.first_column;
  }
  const size_t first = size_t{kQuadsPerColumn} * (back.first_column - front.first_column);
  front.quads.resize(std::max(front.quads.size(), first + back.quads.size()));
  for (size_t n = 0; n < back.quads.size(); ++n) {
    const PixelQuad from = back.quads[n];
    PixelQuad& to = front.quads[first + n];
    for (int pixel = 0; pixel < kQuadPixels; ++pixel) {
      const float seen = 1 - to.alpha[pixel];
      to.red[pixel] += seen * from.red[pixel];
      to.green[pixel] += seen * from.green[pixel];
      to.blue[pixel] += seen * from.blue[pixel];
      to.alpha[pixel] += seen * from.alpha[pixel];
    }
  }
}

}  // namespace

SceneStack::SceneStack(const Geometry& geometry, const View& view, const std::shared_ptr<const Optics>& optics,
                       std::span<const TreeRange> ranges, std::vector<Scene> scenes) {
  const BlockTree tree(geometry);
  for (size_t n = 0; n < ranges.size(); ++n) {
    if (std::ranges::all_of(scenes[n].bricks, std::logical_not())) continue;
    casters_.emplace_back(tree.geometry_of(ranges[n].first()), view, optics, std::move(scenes[n]));
  }
}

double SceneStack::draw(int stripe_index, const std::atomic<bool>& cancelled, Stripe& stripe,
                        const Pause& pause) const {
  thread_local Stripe behind;
  stripe.index = stripe_index;
  stripe.quads.clear();
  double effort = 0;
  for (const Caster& caster : casters_) {
    if (cancelled) break;
    const bool is_first = stripe.quads.empty();
    effort += caster.draw(stripe_index, cancelled, is_first ? stripe : behind, pause);
    if (!is_first && !behind.quads.empty()) put_behind(behind, stripe);
  }
  return effort;
}

}  // namespace dlvr
