// From steps to light, where their colours come from a second field.
#if defined(DLVR_RENDER_COLOURING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_COLOURING_INL_H
#undef DLVR_RENDER_COLOURING_INL_H
#else
#define DLVR_RENDER_COLOURING_INL_H
#endif

#include <hwy/contrib/math/math-inl.h>

#include "common/base/check.h"
#include "image/render/blending-inl.h"
#include "image/render/colouring.h"
#include "image/render/sampling-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// The second field's voxels, which may be cropped otherwise than the first's. They are never rounded. Axes are in the
// Grid's order.
class ColourGrid {
 public:
  ColourGrid(const BoxToDraw& box, const Index3& axes)
      : values_(reinterpret_cast<const float*>(box.colour_brick->voxels.data())) {
    DLVR_CHECK(!box.colour_brick->voxels.has_half_words);
    const IndexBox& own = box.colour_brick->voxels.box;
    const int32_t strides[] = {1, own.size(0), own.size(0) * own.size(1)};
    for (int n = 0; n < 3; ++n) {
      strides_[n] = strides[axes[n]];
      shift_[n] = box.brick->voxels.box.low[axes[n]] - own.low[axes[n]];
      last_cell_[n] = own.size(axes[n]) - 2;
    }
  }

  // Less `centre`. A lane with no time gives any value.
  inline Floats sample(const Crossing& crossing, Floats time, float centre) const {
    Position position{time};
    unrolled<3>(
        [&](int n) { position.along[n] = hn::MulAdd(time, load(crossing.direction[n]), load(crossing.start[n])); });
    const Spot spot(position);
    Ints offset = hn::Zero(kInts);
    unrolled<3>([&](int n) {
      const Floats cell = max_skipping_nan(spot.cell[n] + splat(shift_[n]), hn::Zero(kFloats));
      offset += whole_part(hn::Min(cell, splat(last_cell_[n]))) * splat_int(strides_[n]);
    });
    alignas(64) int32_t offsets[kLanes];
    store(offset, offsets);
    Pair pairs[4];
    load_pairs({values_, values_ + strides_[1], values_ + strides_[2], values_ + strides_[1] + strides_[2]}, offsets,
               pairs);
    return mix_rows([&](int y, int z) { return mix_row(pairs[y + 2 * z], spot, centre); }, spot);
  }

 private:
  const float* values_;
  int32_t strides_[3]{};
  float shift_[3]{}, last_cell_[3]{};
};

// Right in the lanes of `wanted`, of which there are some.
inline std::array<Floats, 3> colours_at(const Colouring& colouring, Floats places, Mask wanted) {
  const auto extreme = [&](float sign) {
    const Floats some = hn::IfThenElse(wanted, places * splat(sign), splat(kInfinity));
    return sign * hn::GetLane(hn::MinOfLanes(kFloats, min_skipping_nan(some, splat(kInfinity))));
  };
  const float least = extreme(1), most = extreme(-1);
  const Colouring::Ramp *ramp = colouring.ramps.data(), *last = &colouring.ramps.back();
  for (size_t count = colouring.ramps.size(); count > 1; count -= count / 2)
    ramp += ramp[count / 2].start <= least ? count / 2 : 0;
  std::array colours{splat(ramp->colour[0]), splat(ramp->colour[1]), splat(ramp->colour[2])};
  for (; ramp != last && ramp->start < most; ++ramp) {
    const Floats along = (places - splat(ramp->start)) * splat(ramp->per_width);
    const Floats share = hn::Min(max_skipping_nan(along, hn::Zero(kFloats)), splat(1));
    unrolled<3>([&](int c) { colours[c] = hn::MulAdd(share, splat(ramp->rise[c]), colours[c]); });
  }
  return colours;
}

// Sets the last of each packet's means. A step that is `within` a piece may run past its ends, as far as it covers.
template <int kPackets, class StepOf>
inline void find_opacities(std::span<const OpticsPart> parts, bool within, StepOf step_of, Means (&means)[kPackets]) {
  if (const auto* piece = std::get_if<OpticsPiece>(&parts[0].shape); piece && within) {
    return follow_course(*piece, [&](auto course) {
      for (int n = 0; n < kPackets; ++n) {
        const Step step = step_of(n);
        means[n].fill(
            opacity_over(course, *piece, stretch_of(course, *piece, step.front, step.back - step.front)).plain);
      }
    });
  }
  add_part<true>(parts[0], step_of, means);
  for (const OpticsPart& part : parts.subspan(1)) add_part<false>(part, step_of, means);
}

// As blend_steps. `crossings` start at the route's first beam.
template <int kPackets>
DLVR_PASS int blend_coloured_steps(const BoxToDraw& box, const Index3& axes, const Crossing* crossings,
                                   const Gain& gain, const TintedSteps& tinted, const Run<kPackets> beams) {
  const Colouring& colouring = *box.colouring;
  const ColourGrid grid(box, axes);
  const float centre = colouring.logarithmic ? 0 : colouring.origin;
  // Each of the three loops is short, so that the processor overlaps its turns.
  Floats places[Batch<kPackets>::kCapacity * kPackets];
  for (int n = 0; n < tinted.count * kPackets; ++n) {
    const int end = tinted.steps[n / kPackets], packet = n % kPackets;
    const Floats time = (load(beams.batch[end - 1].times[packet]) + load(beams.batch[end].times[packet])) * splat(0.5f);
    places[n] =
        grid.sample(crossings[Reach{tinted.reaches[1 + n / kPackets]}.beam() * kPackets + packet], time, centre);
  }
  for (int n = 0; colouring.logarithmic && n < tinted.count * kPackets; ++n) {
    const Floats ratio = max_skipping_nan(places[n] * splat(1 / colouring.origin), splat(0.5f));
    places[n] = hn::Log(kFloats, hn::Min(ratio, splat(1e38f)));
  }
  int reached = 0;
  for (int n = 0; n < tinted.count; ++n) {
    const Reach reach{tinted.reaches[1 + n]};
    Run<kPackets> run = beams;
    run.first_packet += reach.beam() * kPackets;
    const auto parts = box.optics->parts.subspan(reach.first_part(), reach.end_part() - reach.first_part());
    const auto step_of = [&](int packet) { return run.step(tinted.steps[n], packet); };
    Means means[kPackets];
    find_opacities(parts, reach.within(), step_of, means);
    for (int packet = 0; packet < kPackets; ++packet) {
      const Mask wanted = is_tinted(means[packet][3]);
      if (hn::AllFalse(kFloats, wanted)) continue;
      const auto colours = colours_at(colouring, places[n * kPackets + packet], wanted);
      unrolled<3>([&](int c) { means[packet][c] = means[packet][3] * colours[c]; });
    }
    blend_means(run, gain, tinted.steps[n], means);
    reached += parts.size();
  }
  return reached;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
