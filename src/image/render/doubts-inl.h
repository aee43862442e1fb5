// Finds the rays that have a sample so near to an edge of the data that rounding may have put it on the wrong side.
#if defined(DLVR_RENDER_DOUBTS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_DOUBTS_INL_H
#undef DLVR_RENDER_DOUBTS_INL_H
#else
#define DLVR_RENDER_DOUBTS_INL_H
#endif

#include "image/render/crossing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// Whether some of the cells within `reach` of a place have data, and others none. No sample lies past the
// faces among `pins`.
HWY_NOINLINE inline bool is_at_edge_of_data(const Site& site, const Pins* pins, const float (&place)[3], float reach) {
  IndexBox cells;
  for (int axis = 0; axis < 3; ++axis) {
    const float lowest = std::fmax(pins ? pins->low[axis].cell : NAN, 0.0f);
    const float highest = std::fmin(pins ? pins->high[axis].cell : NAN, site.size[axis] - 2.0f);
    const auto cell_of = [&](float along) { return static_cast<int>(std::max(std::min(along, highest), lowest)); };
    cells.low[axis] = cell_of(place[axis] - reach);
    cells.high[axis] = cell_of(place[axis] + reach) + 1;
  }
  if (cells.count() == 1) return false;
  const Grid& grid = site.grid;
  int64_t without_data = 0;
  for (int64_t n = 0; n < cells.count(); ++n) {
    const auto [x, y, z] = cells.at(n);
    const float* first = grid.values + x + y * grid.row + z * grid.plane;
    const auto lacks_row = [&](int64_t row) { return std::isunordered(first[row], first[row + 1]); };
    without_data += lacks_row(0) || lacks_row(grid.row) || lacks_row(grid.plane) || lacks_row(grid.plane + grid.row);
  }
  return without_data > 0 && without_data < cells.count();
}

// Appends their places in the stripe's quads. `first_packet` is that of the route's first beam.
template <int kPackets>
DLVR_PASS void list_doubtful_rays(const Sampling sampling, const Site& site, float slip, Batch<kPackets>& batch,
                                  int first_packet, std::vector<int>& pixels) {
  const float reach = 2 * slip;
  for (int64_t station = 0; station < sampling.stations.count; ++station) {
    const int64_t first = sampling.stations[station].beam() * kPackets;
    const Pins* pins = sampling.stations[station].bits & Route::kAtRim ? &sampling.pins : nullptr;
    for (int packet = 0; packet < kPackets; ++packet) {
      const Position position = position_of<kPackets>(sampling.crossings + first, batch[station], packet);
      const auto from_plane = [&](int axis) { return hn::Abs(position.along[axis] - hn::Round(position.along[axis])); };
      // The rounding rule has already judged the sample at the eye.
      const Mask is_past_eye = position.time > hn::Zero(kFloats);
      const uint64_t near = bits_of(hn::And(is_past_eye, fold<3>(from_plane, Least()) <= splat(reach)));
      if (HWY_LIKELY(near == 0)) continue;
      alignas(64) float along[3][kLanes];
      unrolled<3>([&](int axis) { store(position.along[axis], along[axis]); });
      for_each_bit(near, [&](int64_t lane) {
        if (is_at_edge_of_data(site, pins, {along[0][lane], along[1][lane], along[2][lane]}, reach))
          pixels.push_back((first_packet + first + packet) * kLanes + lane);
      });
    }
  }
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
