// Sums up, ray by ray, the optical depth that rounding may have added or taken at the feet of steep slopes.
#if defined(DLVR_RENDER_DRIFT_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_DRIFT_INL_H
#undef DLVR_RENDER_DRIFT_INL_H
#else
#define DLVR_RENDER_DRIFT_INL_H
#endif

#include "image/render/batch-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// For one box at a time. Pixels are named by their places in the stripe's quads.
class Drifts {
 public:
  void add(int pixel, float depth) {
    if (pixel >= std::ssize(depths_)) depths_.resize(pixel + 1);
    if (depths_[pixel] == 0) pixels_.push_back(pixel);
    depths_[pixel] += depth;
  }

  // Appends those whose drift is no small share of the alpha that the box gave them, and forgets all. So the errors
  // of a ray's boxes sum to that share at most. `before` has the quads from `first_pixel` on, as the box found them.
  void list_doubtful(const Stripe& stripe, std::span<const PixelQuad> before, int first_pixel,
                     std::vector<int>& doubtful) {
    for (const int pixel : pixels_) {
      const float depth = std::exchange(depths_[pixel], 0);
      if (pixel < first_pixel || pixel - first_pixel >= std::ssize(before) * kQuadPixels) continue;
      const float alpha = before[(pixel - first_pixel) / kQuadPixels].alpha[pixel % kQuadPixels];
      const float gained = stripe.quads[pixel / kQuadPixels].alpha[pixel % kQuadPixels] - alpha;
      if ((1 - alpha) * depth > kMostRoundingError / 2 * gained) doubtful.push_back(pixel);
    }
    pixels_.clear();
  }

 private:
  std::vector<float> depths_;
  std::vector<int> pixels_;  // Those that have one.
};

// `first_packet` is that of the route's first beam.
template <int kPackets>
DLVR_PASS void add_drifts(const BoxToDraw& box, const Stations stations, Batch<kPackets>& batch, int first_packet,
                          Drifts& drifts) {
  for (int first = 0; first < stations.count; first += kLanes) {
    const Floats low = reduce_each([&](int n) { return load(batch.lows[n]); }, Least(), first);
    const Floats high = reduce_each([&](int n) { return load(batch.highs[n]); }, Greatest(), first);
    for (const Foot& foot : box.feet) {
      const auto meets = [&](Floats least, Floats most) {
        return bits_of(hn::And(least<splat(foot.high), most> splat(foot.low)));
      };
      for_each_bit(meets(low, high) << first & stations.all(), [&](int64_t station) {
        for (int packet = 0; packet < kPackets; ++packet) {
          const Floats values = load(batch[station].values[packet]);
          for_each_bit(meets(values, values), [&](int64_t lane) {
            drifts.add((first_packet + stations[station].beam() * kPackets + packet) * kLanes + lane,
                       foot.drift * box.optics->depth_per_step);
          });
        }
      });
    }
  }
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
