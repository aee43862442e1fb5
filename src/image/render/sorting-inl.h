// Sorts a batch's steps into runs that are shaded alike. Here each lane is a step.
#if defined(DLVR_RENDER_SORTING_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_SORTING_INL_H
#undef DLVR_RENDER_SORTING_INL_H
#else
#define DLVR_RENDER_SORTING_INL_H
#endif

#include "image/render/batch-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

// What a beam's step reaches of the transfer function, and which beam that is.
struct Reach {
  static constexpr int kEndShift = 12, kBeamShift = 24;
  static constexpr int32_t kWithin = 1 << 29;  // One piece covers all its values.
  static_assert(kMaxParts < 1 << kEndShift);

  int32_t bits;

  int first_part() const { return bits & ((1 << kEndShift) - 1); }
  int end_part() const { return bits >> kEndShift & ((1 << kEndShift) - 1); }
  int beam() const { return bits >> kBeamShift & (Route::kMaxBeams - 1); }
  bool within() const { return bits & kWithin; }
};

// The steps that reach any part, each named for the station at its end.
struct TintedSteps {
  int32_t steps[64 + kLanes];
  int32_t reaches[1 + 64 + kLanes];  // From index 1.
  uint64_t run_starts;               // By place in the list.
  int count;
};

// Zero for steps that reach no part.
inline Ints reach_of(const ReachableOptics& optics, bool logarithmic, Floats low, Floats high) {
  constexpr size_t kPartsWorthASearch = 24;
  std::span<const OpticsPart> parts = optics.parts;
  if (parts.size() > kPartsWorthASearch) {
    parts =
        parts_within(parts, {hn::GetLane(hn::MinOfLanes(kFloats, low)), hn::GetLane(hn::MaxOfLanes(kFloats, high))});
  }
  Ints first = splat_int(parts.data() - optics.parts.data()), end = first, next = first, cover_end = hn::Zero(kInts);
  for (const OpticsPart& part : parts) {
    first = count_where(low > splat(part.tinted.high), first), end = count_where(high >= splat(part.tinted.low), end);
    next += splat_int(1);
    const Mask covered = hn::And(low >= splat(part.covered.low), high <= splat(part.covered.high));
    cover_end = hn::IfThenElse(hn::RebindMask(kInts, covered), next, cover_end);
  }
  IntMask within = cover_end > hn::Zero(kInts);
  if (logarithmic) within = hn::And(within, hn::RebindMask(kInts, high <= hn::Abs(low) * splat(kMaxPieceRatio)));
  const Ints in_piece = hn::ShiftLeft<Reach::kEndShift>(cover_end) + cover_end + splat_int(Reach::kWithin - 1);
  return hn::IfThenElseZero(end > first,
                            hn::IfThenElse(within, in_piece, first | hn::ShiftLeft<Reach::kEndShift>(end)));
}

template <int kPackets>
DLVR_PASS void sort_steps(const ReachableOptics& optics, bool logarithmic, const Stations stations,
                          Batch<kPackets>& batch, TintedSteps& tinted) {
  constexpr int kCapacity = Batch<kPackets>::kCapacity;
  alignas(64) float lows[kLanes + kCapacity], highs[kLanes + kCapacity];
  lows[kLanes - 1] = batch.last_range.low, highs[kLanes - 1] = batch.last_range.high;
  for (int first = 0; first < stations.count; first += kLanes) {
    store(reduce_each([&](int n) { return load(batch.lows[n]); }, Least(), first), lows + kLanes + first);
    store(reduce_each([&](int n) { return load(batch.highs[n]); }, Greatest(), first), highs + kLanes + first);
  }
  batch.last_range = {lows[kLanes + stations.count - 1], highs[kLanes + stations.count - 1]};

  const uint64_t step_ends = stations.with(Route::kStepEnd);
  int count = 0;
  for (int first = 0; first < stations.count; first += kLanes) {
    const float *low = lows + kLanes + first, *high = highs + kLanes + first;
    const Ints reach =
        reach_of(optics, logarithmic, hn::Min(load(low), load(low - 1)), hn::Max(load(high), load(high - 1)));
    const Ints beam =
        load(stations.route.stations + stations.first + first) & splat_int((Route::kMaxBeams - 1) << Route::kBeamShift);
    const uint64_t chosen = bits_of(reach > hn::Zero(kInts)) & step_ends >> first;
    const Compressor compress(chosen);
    store(compress(hn::Iota(kInts, first)), tinted.steps + count);
    store(compress(reach | hn::ShiftLeft<Reach::kBeamShift - Route::kBeamShift>(beam)), tinted.reaches + 1 + count);
    count += std::popcount(chosen);
  }
  tinted.reaches[0] = 0;
  uint64_t starts = 0;
  for (int n = 0; n < count; n += kLanes) {
    starts |= bits_of(load(tinted.reaches + n) != load(tinted.reaches + n + 1)) << n;
  }
  tinted.run_starts = count > 0 ? starts & ~uint64_t{0} >> (64 - count) : 0;
  tinted.count = count;
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
