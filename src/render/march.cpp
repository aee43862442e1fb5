#include "render/march.h"

#include <algorithm>
#include <memory>

#include "volume/effort.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "render/march.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "render/blending-inl.h"
#include "render/planning-inl.h"
#include "render/refining-inl.h"
#include "render/shading-inl.h"
#include "render/window-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// A thread's working memory, kept from stripe to stripe.
struct Scratch {
  Rays rays;
  Crossing crossings[Route::kMaxCrossings];
  Candidates candidates;
  Route route;
  Batch batch;
};

// Draws one block into every packet of a stripe that meets it.
class BlockPainter {
 public:
  BlockPainter(const Stage& stage, const Optics& optics, const BlockToDraw& block, Scratch& scratch, Stripe& stripe)
      : stage_(stage),
        curve_(optics.curve),
        block_(block),
        site_(block, stage),
        depth_per_step_(std::min(optics.depth_per_length * stage.step_length / site_.scale, 1e18)),
        optics_(optics.reachable(block.brick->range, depth_per_step_)),
        first_packet_((block.columns.first - stripe.first_column) * kPacketsPerColumn),
        end_packet_((block.columns.end - stripe.first_column) * kPacketsPerColumn),
        scratch_(scratch),
        stripe_(stripe) {}

  Work paint(const std::atomic<bool>& cancelled) {
    for (int first = first_packet_; first < end_packet_; first += Route::kMaxCrossings) paint_from(first, cancelled);
    work_.effort = double{kEffortPerRay[block_.brick->voxels.level]} * work_.crossings +
                   (kEffortPerClearStep + effort_per_spread_sample(block_.pitch)) * work_.samples +
                   (1 - kEffortPerClearStep) * work_.pieces + kEffortPerExactStep * work_.exact_steps;
    return work_;
  }

 private:
  static constexpr int kMaxBundles = Route::kMaxCrossings / kLanes;

  // Takes as many packets as a route holds through the block, leg by leg.
  void paint_from(int first, const std::atomic<bool>& cancelled) {
    const int bundle_count = std::min((end_packet_ - first + kLanes - 1) / kLanes, kMaxBundles);
    Bundle bundles[kMaxBundles];
    uint64_t open = 0;
    for (int n = 0; n < bundle_count; ++n) {
      cross_bundle(site_, scratch_.rays, stripe_.tiles.data(), first + n * kLanes, end_packet_,
                   scratch_.crossings + n * kLanes, bundles[n]);
      open |= bits_of(bundles[n].last_exit > hn::Zero(kFloats)) << (n * kLanes);
    }
    work_.crossings += std::popcount(open) * kLanes;
    for (int leg = 0; open && !cancelled.load(std::memory_order_relaxed); ++leg) {
      scratch_.route.count = 0;
      uint64_t going_on = 0;
      for (int n = 0; n < bundle_count; ++n) {
        const Mask more = plan_leg(site_, bundles[n], mask_of(open >> (n * kLanes)), leg, n * kLanes,
                                   scratch_.candidates, scratch_.route);
        going_on |= bits_of(more) << (n * kLanes);
      }
      for (int station = 0; station < scratch_.route.count; station += Batch::kCapacity) paint_batch(first, station);
      work_.samples += scratch_.route.count * kLanes;
      open = 0;
      for_each_bit(going_on, [&](int n) {
        open |= uint64_t{!hn::AllFalse(kFloats, still_open(Pixels(stripe_.tiles.data(), first + n)))} << n;
      });
    }
  }

  void paint_batch(int first_packet, int first_station) {
    Batch& batch = scratch_.batch;
    const int count = std::min(scratch_.route.count - first_station, Batch::kCapacity);
    const Stations stations{scratch_.route, scratch_.crossings, first_station,
                            ~uint64_t{0} >> (Batch::kCapacity - count)};
    if (curve_.centre == 0) {
      sample_stations<false>(site_.grid, curve_.centre, stations, batch);
    } else {
      sample_stations<true>(site_.grid, curve_.centre, stations, batch);
    }
    uint64_t steps = shade_steps(optics_, stations, batch, work_);
    if (!optics_.delicate.empty()) steps |= refine(first_packet, stations);
    const bool faint = optics_.most_opacity * depth_per_step_ <= kFaintDepth;
    (faint ? blend_steps<true> : blend_steps<false>)(stations, steps, depth_per_step_, stripe_.tiles.data(),
                                                     first_packet, batch);

    constexpr int kLast = Batch::kCapacity - 1;
    store(load(batch.values[kLast]), batch.values[-1]);
    store(load(batch.sample_times[kLast]), batch.sample_times[-1]);
    batch.least[-1] = batch.least[kLast], batch.greatest[-1] = batch.greatest[kLast];
  }

  HWY_NOINLINE uint64_t refine(int first_packet, const Stations& stations) {
    const auto exact = [&](int64_t step, int lane) {
      ++work_.exact_steps;
      const int pixel = (first_packet + stations.crossing_index(step)) * kLanes + lane;
      const auto [x, y] = pixel_of(stripe_, pixel);
      return exact_step(stage_, curve_, block_, x, y, stations.route.time[stations.first + step]);
    };
    return refine_steps(optics_.delicate, stations, exact, scratch_.batch);
  }

  const Stage& stage_;
  const Curve& curve_;
  const BlockToDraw& block_;
  Site site_;
  float depth_per_step_;
  ReachableOptics optics_;
  int first_packet_, end_packet_;
  Scratch& scratch_;
  Stripe& stripe_;
  Work work_;
};

// The rough arithmetic can overshoot 0..1 by a hair.
void clamp_light(Stripe& stripe) {
  for (int packet = 0; packet < std::ssize(stripe.tiles) * kPacketsPerTile; ++packet) {
    const Pixels pixels(stripe.tiles.data(), packet);
    unrolled<4>([&](int c) { store(clamp(load(pixels.colour(c)), hn::Zero(kFloats), splat(1)), pixels.colour(c)); });
  }
}

HWY_FLATTEN Work march_stripe(const Stage& stage, const Optics& optics, std::span<const BlockToDraw> blocks,
                              const std::atomic<bool>& cancelled, Stripe& stripe) {
  thread_local const auto scratch = std::make_unique<Scratch>();
  aim_rays(stage, stripe, scratch->rays);
  Work work;
  for (const BlockToDraw& block : blocks) {
    if (cancelled.load(std::memory_order_relaxed)) break;
    work += BlockPainter(stage, optics, block, *scratch, stripe).paint(cancelled);
  }
  clamp_light(stripe);
  return work;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {

HWY_EXPORT(march_stripe);

Work march(const Stage& stage, const Optics& optics, std::span<const BlockToDraw> blocks,
           const std::atomic<bool>& cancelled, Stripe& stripe) {
  return HWY_DYNAMIC_DISPATCH(march_stripe)(stage, optics, blocks, cancelled, stripe);
}

}  // namespace dlvr
#endif
