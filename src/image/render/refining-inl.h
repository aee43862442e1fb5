// Blending for the few transfer functions that single precision cannot resolve. Steps that end on a delicate slope or
// among subnormal values, and short steps of a dense function, are done again ray by ray.
#if defined(DLVR_RENDER_REFINING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_REFINING_INL_H
#undef DLVR_RENDER_REFINING_INL_H
#else
#define DLVR_RENDER_REFINING_INL_H
#endif

#include "image/render/blending-inl.h"
#include "image/render/crossing-inl.h"
#include "image/render/exact_step.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// exact(step, packet, lane) gives a ray's exact_step. Returns the number of parts that the steps reached.
template <int kPackets, class Exact>
DLVR_PASS int blend_delicately(const ReachableOptics& optics, const Gain& gain, const Stations& stations,
                               const TintedSteps& tinted, const Run<kPackets>& beams, Exact exact) {
  const auto correct = [&](int64_t end, int packet, const Step& step, Pixels pixels, Means& means) {
    const Floats change = hn::Abs(step.back - step.front);
    Mask near = hn::FirstN(kFloats, 0);
    for (const DelicateRange& range : optics.delicate) {
      const auto within = [&](Floats value) {
        const Floats size = hn::Max(hn::Max(hn::Abs(value), change), splat(range.least_size));
        const Floats outside = hn::Max(splat(range.low) - value, value - splat(range.high));
        const Floats margin = hn::Max(size * splat(kDelicateMargin), change * splat(kDelicateShareOfStep));
        return hn::And(outside <= margin, change <= size * splat(range.share));
      };
      near = hn::Or(near, hn::Or(within(step.front), within(step.back)));
    }
    // Flat data is sampled exactly, and NaN adds nothing.
    Mask doubtful = hn::And(near, change > hn::Zero(kFloats));
    if (optics.dense) {
      const Floats time = load(beams.batch[end].times[packet]) + splat(1);
      const Floats longest = hn::Min(time * splat(kShortStep), splat(1));
      doubtful = hn::Or(doubtful, hn::And(step.length < longest, is_tinted(means[3])));
    }
    if (const auto& range = optics.unresolved) {
      const auto within = [&](Floats value) {
        return hn::And(value >= splat(range->low), value <= splat(range->high));
      };
      doubtful = hn::Or(doubtful, hn::Or(within(step.front), within(step.back)));
    }
    const uint64_t lanes = bits_of(hn::And(hn::And(doubtful, still_open(pixels)), step.length > hn::Zero(kFloats)));
    if (!lanes) return;
    float channels[4][kLanes], lengths[kLanes];
    store(step.length, lengths);
    unrolled<4>([&](int c) { store(means[c], channels[c]); });
    for_each_bit(lanes, [&](int64_t lane) {
      const MeanOptics sums = exact(end, packet, lane);
      for (int c = 0; c < 4; ++c) channels[c][lane] = sums[c] / lengths[lane];
    });
    unrolled<4>([&](int c) { means[c] = load(channels[c]); });
  };
  // A step that reaches no part may yet come too near to one.
  int reached = 0, listed = 0;
  for_each_bit(stations.with(Route::kStepEnd), [&](int32_t end) {
    const Reach reach{listed < tinted.count && tinted.steps[listed] == end ? tinted.reaches[++listed] : 0};
    const auto parts = optics.parts.subspan(reach.first_part(), reach.end_part() - reach.first_part());
    Run<kPackets> run = beams;
    run.first_packet += stations[end].beam() * kPackets;
    const auto step_of = [&](int packet) { return run.step(end, packet); };
    Means means[kPackets];
    for (Means& of_packet : means) of_packet.fill(hn::Zero(kFloats));
    for (const OpticsPart& part : parts) add_part<false>(part, step_of, means);
    for (int packet = 0; packet < kPackets; ++packet) {
      correct(end, packet, step_of(packet), Pixels(run.quads, run.first_packet + packet), means[packet]);
    }
    blend_means(run, gain, end, means);
    reached += parts.size();
  });
  return reached;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
