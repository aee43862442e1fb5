// Keeps samples on their side of an edge of the data, or finds the rays in which rounding may have put one across such
// an edge, or up a cliff in the values.
#if defined(DLVR_RENDER_DOUBTS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_DOUBTS_INL_H
#undef DLVR_RENDER_DOUBTS_INL_H
#else
#define DLVR_RENDER_DOUBTS_INL_H
#endif

#include "image/render/block_precision.h"
#include "image/render/crossing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

using Offsets = std::array<float, 3>;

// How far a sample may be from its place along each of the Grid's axes, where that could take it across a plane.
inline Offsets reach_of_doubts(const BoxToDraw& box, const Stage& stage) {
  Offsets reach{};
  for (int n = 0; n < 3; ++n) {
    const int axis = stage.axis_order()[n];
    if (!stage.is_flat(axis)) reach[n] = 2 * box.slip * stage.voxels_per_step[axis];
  }
  return reach;
}

// Rays that keep their place along one of the Grid's axes need no checking there. Rounding never takes one past a plane
// of voxel centres, but can lift it onto one, and so into the cells above. This puts it on the last float below.
template <int kPackets>
DLVR_PASS void keep_below_planes(const Site& site, int axis, const Packet* packets, int beams, Crossing* crossings,
                                 Bundle& bundle) {
  alignas(64) float least_starts[kLanes];
  store(bundle.least_start[axis], least_starts);
  for (int n = 0; n < beams * kPackets; ++n) {
    const Floats place = load(crossings[n].start[axis]);
    const Floats on_stage = (place - splat(site.offset[axis])) / splat(site.scale);
    const Floats gap = on_stage - load(packets[n].start[axis]) - load(packets[n].start_error[axis]);
    const Mask lifted = hn::And(place == hn::Round(place), gap > splat(kOnPlane / 2));
    for_each_bit(bits_of(lifted), [&](int64_t lane) {
      float& start = crossings[n].start[axis][lane];
      start = std::nextafter(start, -kInfinity);
      least_starts[n / kPackets] = std::min(least_starts[n / kPackets], start);
    });
  }
  bundle.least_start[axis] = load(least_starts);
}

// Tells where values differ so much that a sample's slip between them shows.
class Cliffs {
 public:
  Cliffs(const BoxToDraw& box, const Stage& stage, const Optics& optics)
      : table_(optics.sensitivities), whole_(table_.over(box.brick->range.low, box.brick->range.high)) {
    const double edge = (1 << box.brick->voxels.level) * stage.step_length / std::ranges::min(stage.voxels_per_step);
    most_change_ = kMostRoundingError / (kSlipOnPlanes * box.slip * edge);
  }

  bool lie_within(float low, float high) const {
    return whole_.change_between(low, high) > most_change_ &&
           table_.over(low, high).change_between(low, high) > most_change_;
  }

 private:
  const SensitivityTable& table_;
  Sensitivity whole_;  // It rules out most values at once.
  double most_change_;
};

// Whether several cells are within `reach` of a place, and they hold a cliff, or some have data and others none. No
// sample lies past the faces among `pins`.
HWY_NOINLINE inline bool is_in_doubt(const Site& site, const Cliffs& cliffs, const Pins* pins, const Offsets& place,
                                     const Offsets& reach) {
  IndexBox cells;
  for (int axis = 0; axis < 3; ++axis) {
    const float lowest = std::fmax(pins ? pins->low[axis].cell : NAN, 0.0f);
    const float highest = std::fmin(pins ? pins->high[axis].cell : NAN, site.size[axis] - 2.0f);
    const auto cell_of = [&](float along) { return static_cast<int>(std::max(std::min(along, highest), lowest)); };
    cells.low[axis] = cell_of(place[axis] - reach[axis]);
    cells.high[axis] = cell_of(place[axis] + reach[axis]) + 1;
  }
  if (cells.count() == 1) return false;
  const Grid& grid = site.grid;
  const VoxelPointer values(grid.bytes, grid.has_half_words);
  float low = kInfinity, high = -kInfinity;
  int64_t without_data = 0;
  for (int z = cells.low[2]; z < cells.high[2]; ++z) {
    for (int y = cells.low[1]; y < cells.high[1]; ++y) {
      for (int x = cells.low[0]; x < cells.high[0]; ++x) {
        bool lacks_data = false;
        unrolled<8>([&](int n) {
          const float value = values[x + n % 2 + (y + n / 2 % 2) * grid.row + (z + n / 4) * grid.plane];
          low = std::min(low, value), high = std::max(high, value), lacks_data |= std::isnan(value);
        });
        without_data += lacks_data;
      }
    }
  }
  return without_data > 0 ? without_data < cells.count() : cliffs.lie_within(low, high);
}

// Whether no sample of a station is within `reach` of a plane of voxel centres.
template <int kPackets>
inline bool keeps_off_planes(const Crossing* beam, const typename Batch<kPackets>::Samples& samples,
                             const Offsets& reach) {
  Floats nearest[3] = {splat(1), splat(1), splat(1)};
  unrolled<kPackets>([&](int packet) {
    const Position position = position_of<kPackets>(beam, samples, packet);
    unrolled<3>([&](int axis) {
      nearest[axis] = min_skipping_nan(hn::Abs(position.along[axis] - hn::Round(position.along[axis])), nearest[axis]);
    });
  });
  const auto past_reach = [&](int axis) { return nearest[axis] - splat(reach[axis]); };
  return hn::AllFalse(kFloats, fold<3>(past_reach, Least()) < hn::Zero(kFloats));
}

// Appends their places in the stripe's quads. `first_packet` is that of the route's first beam.
template <int kPackets>
DLVR_PASS void list_doubtful_rays(const Sampling sampling, const Site& site, const Cliffs& cliffs, const Offsets reach,
                                  Batch<kPackets>& batch, int first_packet, std::vector<int>& pixels) {
  // The rounding rule has already judged the sample at the eye.
  const Floats eye_time = splat(sampling.pins.starts_at_eye ? 0 : -1);
  for (int64_t station = 0; station < sampling.stations.count; ++station) {
    const int64_t first = sampling.stations[station].beam() * kPackets;
    if (HWY_LIKELY(keeps_off_planes<kPackets>(sampling.crossings + first, batch[station], reach))) continue;
    const Pins* pins = sampling.stations[station].bits & Route::kAtRim ? &sampling.pins : nullptr;
    for (int packet = 0; packet < kPackets; ++packet) {
      const Position position = position_of<kPackets>(sampling.crossings + first, batch[station], packet);
      const auto past_reach = [&](int axis) {
        return hn::Abs(position.along[axis] - hn::Round(position.along[axis])) - splat(reach[axis]);
      };
      const uint64_t near =
          bits_of(hn::And(position.time > eye_time, fold<3>(past_reach, Least()) < hn::Zero(kFloats)));
      if (HWY_LIKELY(near == 0)) continue;
      alignas(64) float along[3][kLanes];
      unrolled<3>([&](int axis) { store(position.along[axis], along[axis]); });
      for_each_bit(near, [&](int64_t lane) {
        if (is_in_doubt(site, cliffs, pins, {along[0][lane], along[1][lane], along[2][lane]}, reach))
          pixels.push_back((first_packet + first + packet) * kLanes + lane);
      });
    }
  }
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
