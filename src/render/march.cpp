#include "render/march.h"

#include <algorithm>
#include <memory>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "render/march.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "render/planning-inl.h"
#include "render/shading-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// A thread's working memory, kept from stripe to stripe.
struct Scratch {
  Batch batch{};
  std::vector<Packet> packets;
};

// Draws one block into every packet of a stripe that meets it.
class BlockPainter {
 public:
  BlockPainter(const Stage& stage, const Optics& optics, const BlockToDraw& block, Batch& batch, Work& work)
      : site_(block),
        grid_(block.brick->voxels),
        centre_(optics.centre),
        clipped_(stage.clip),
        batch_(batch),
        work_(work) {
    depth_per_step_ = std::min(optics.depth_per_length * stage.step_length / site_.scale, 1e18);
    const ValueRange values{block.brick->range.low - centre_, block.brick->range.high - centre_};
    const auto first =
        std::ranges::partition_point(optics.pieces, [&](const OpticsPiece& piece) { return piece.end <= values.low; });
    pieces_ = {first, std::find_if(first, optics.pieces.end(),
                                   [&](const OpticsPiece& piece) { return piece.start > values.high; })};
  }

  void paint(const Packet* packets, const std::atomic<bool>& cancelled, Stripe& stripe) {
    int next = (site_.block.first_column - stripe.first_column) * kPacketsPerColumn;
    const int end = (site_.block.end_column - stripe.first_column) * kPacketsPerColumn;
    while (next < end) {
      int count = 0;
      for (; next < end && count < Batch::kMaxCrossings; ++next) {
        count += cross(site_, packets[next], clipped_, Pixels(stripe.tiles.data(), next), batch_.crossings[count]);
      }
      work_.crossings += count * kLanes;
      for (int n = 0; n < count; ++n) follow(n, cancelled);
      flush();
    }
  }

 private:
  // Adds a crossing's stations to the batch. Each leg starts at the last station of the one before.
  HWY_INLINE void follow(int index, const std::atomic<bool>& cancelled) {
    const Crossing& crossing = batch_.crossings[index];
    float time = std::floor(crossing.times[0]);
    bool joined = false;  // Whether the batch ends with the station at `time`.
    for (int steps = std::min(std::ceil(-crossing.times[3]) - time, 1e9f); steps > 0; steps -= Leg::kStations - 1) {
      const Leg leg = plan_leg(site_, grid_, crossing, time);
      const int leg_steps = std::min(steps, Leg::kStations - 1);
      // Two neighbouring samples share a voxel, so a step between two clear cells is clear all along.
      const uint64_t step_starts = (leg.tinted | leg.tinted >> 1) & ((1 << leg_steps) - 1);
      const uint64_t stations = step_starts | step_starts << 1;
      work_.planned += Leg::kStations * kLanes;
      if (batch_.count + std::popcount(stations) > Batch::kCapacity) {
        flush();
        if (cancelled.load(std::memory_order_relaxed) || hn::AllFalse(kFloats, still_open(crossing.pixels))) return;
        joined = false;
      }
      append_stations(leg, stations & ~uint64_t{joined}, index, batch_);
      joined = stations >> (Leg::kStations - 1);
      time += Leg::kStations - 1;
    }
  }

  HWY_NOINLINE HWY_FLATTEN void flush() {
    if (batch_.count == 0) return;
    if (centre_ == 0) {
      sample_stations<false>(grid_, centre_, batch_, work_);
    } else {
      sample_stations<true>(grid_, centre_, batch_, work_);
    }
    const uint64_t steps = shade_steps(pieces_, batch_, work_);
    blend_steps(steps, depth_per_step_, batch_);
    work_.blended += std::popcount(steps) * kLanes;
    batch_.count = 0;
  }

  Site site_;
  Grid grid_;
  std::span<const OpticsPiece> pieces_;
  float centre_, depth_per_step_;
  bool clipped_;
  Batch& batch_;
  Work& work_;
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
  const int columns = stripe.tiles.size() / kTilesPerColumn, packet_count = columns * kPacketsPerColumn;
  if (std::ssize(scratch->packets) < packet_count) scratch->packets.resize(packet_count);
  Packet* packets = scratch->packets.data();
  for (int n = 0; n < columns; ++n)
    aim_column(stage, stripe.index, stripe.first_column + n, packets + n * kPacketsPerColumn);
  for (int n = 0; n < packet_count; ++n) finish_packet(packets[n]);

  Work work{.rays = packet_count * kLanes};
  for (const BlockToDraw& block : blocks) {
    if (cancelled.load(std::memory_order_relaxed)) break;
    BlockPainter(stage, optics, block, scratch->batch, work).paint(packets, cancelled, stripe);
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
