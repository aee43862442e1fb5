// When each lane samples at a batch's stations.
#if defined(DLVR_RENDER_TIMING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_TIMING_INL_H
#undef DLVR_RENDER_TIMING_INL_H
#else
#define DLVR_RENDER_TIMING_INL_H
#endif

#include "image/render/crossing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// `packets` and `crossings` start at the route's first beam. The batch must not end at kMoreCuts.
template <int kPackets>
DLVR_PASS void time_stations(float scale, const Packet* packets, const Crossing* crossings, const Stations stations,
                             Batch<kPackets>& batch) {
  const Route& route = stations.route;
  const uint64_t cuts = stations.with(Route::kCut);
  for_each_bit(stations.all() & ~cuts, [&](int64_t n) {
    const Floats time = splat(route.time[stations[n].slot()]);
    unrolled<kPackets>([&](int packet) { store(time, batch[n].times[packet]); });
  });
  for_each_bit(cuts, [&](int64_t n) {
    const Station station = stations[n];
    const int64_t whole = station.slot() - Route::kMaxWholes, axis = station.axis();
    const Floats from = splat(route.time[station.slot()]), until = splat(route.cut_until[whole]);
    const Floats face = splat(route.cut_face[axis][whole]);
    const Packet* beam = packets + station.beam() * kPackets;
    unrolled<kPackets>([&](int packet) {
      store(clamp(time_at_face(beam[packet], axis, face) * splat(scale), from, until), batch[n].times[packet]);
    });
  });

  // Each lane takes the two or three cuts of one step in its own order.
  const auto order_with_next = [&](int64_t n) {
    unrolled<kPackets>([&](int packet) {
      const Floats one = load(batch[n].times[packet]), other = load(batch[n + 1].times[packet]);
      store(hn::Min(one, other), batch[n].times[packet]), store(hn::Max(one, other), batch[n + 1].times[packet]);
    });
  };
  const uint64_t more = stations.with(Route::kMoreCuts);
  for_each_bit(more, order_with_next);
  for_each_bit(more & more >> 1, order_with_next);

  for_each_bit(stations.with(Route::kAtRim), [&](int64_t n) {
    const Crossing* beam = crossings + stations[n].beam() * kPackets;
    unrolled<kPackets>([&](int packet) {
      const Floats planned = load(batch[n].times[packet]);
      const Floats time = clamp(planned, load(beam[packet].enter), load(beam[packet].leave));
      store(hn::IfThenElse(hn::Abs(time - planned) < splat(1), time, splat(NAN)), batch[n].times[packet]);
    });
  });
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
