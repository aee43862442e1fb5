// Corrects the means of those rays whose steps end on a delicate slope of the transfer function.
#if defined(DLVR_RENDER_REFINING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_REFINING_INL_H
#undef DLVR_RENDER_REFINING_INL_H
#else
#define DLVR_RENDER_REFINING_INL_H
#endif

#include "render/batch-inl.h"
#include "render/exact_step.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// exact(step, lane) gives a ray's MeanOptics. Returns the steps that it was asked about.
template <class Exact>
HWY_NOINLINE uint64_t refine_steps(std::span<const ValueRange> delicate, const Stations& stations, Exact exact,
                                   Batch& batch) {
  uint64_t refined = 0;
  for_each_bit(stations.step_ends(), [&](int64_t step) {
    const Floats front = load(batch.values[step - 1]), back = load(batch.values[step]);
    Mask near = hn::FirstN(kFloats, 0);
    for (const ValueRange& range : delicate) {
      const auto within = [&](Floats value) { return hn::And(value >= splat(range.low), value <= splat(range.high)); };
      near = hn::Or(near, hn::Or(within(front), within(back)));
    }
    // Flat data is sampled exactly, and NaN adds nothing.
    for_each_bit(bits_of(hn::And(near, hn::Or(front<back, front> back))), [&](int64_t lane) {
      const MeanOptics mean = exact(step, lane);
      for (int c = 0; c < 4; ++c) batch.means[step][c][lane] = mean[c];
      refined |= uint64_t{1} << step;
    });
  });
  return refined;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
