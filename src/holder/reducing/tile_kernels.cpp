#include "holder/reducing/tile_kernels.h"

#include <cfloat>
#include <numbers>
#include <numeric>

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "holder/reducing/tile_kernels.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr hn::CappedTag<float, kSumLanes> kFloats;
constexpr hn::CappedTag<int32_t, kSumLanes> kInts;
constexpr hn::CappedTag<double, kSumLanes> kDoubles;
constexpr int kLanes = hn::MaxLanes(kFloats), kDoubleLanes = hn::MaxLanes(kDoubles);
using Floats = decltype(hn::Zero(kFloats));
using Ints = decltype(hn::Zero(kInts));
using Doubles = decltype(hn::Zero(kDoubles));

// Up to so many thresholds are quicker to try one by one than to search.
constexpr int kFewThresholds = 40;

void leave_out(const TileRange& range, const float* field, int count, float* values) {
  const Floats low = hn::Set(kFloats, range.low), high = hn::Set(kFloats, range.high);
  for (int n = 0; n < count; n += kLanes) {
    const Floats value = hn::Load(kFloats, field + n);
    const auto stays = hn::And(value >= low, value <= high);
    hn::Store(hn::IfThenElse(stays, hn::Load(kFloats, values + n), hn::NaN(kFloats)), kFloats, values + n);
  }
}

HWY_INLINE Ints search_slots(const ValueBins& axis, Floats value) {
  const hn::RebindToUnsigned<decltype(kInts)> words;
  const Ints lowest = hn::Set(kInts, axis.lowest), highest = hn::Set(kInts, axis.highest);
  const Ints bits = hn::BitCast(kInts, value), sign = hn::ShiftRight<31>(bits);
  const Ints rank = hn::Min(hn::Max(((bits & hn::Set(kInts, INT32_MAX)) ^ sign) - sign, lowest), highest);
  const auto entry = hn::ShiftRightSame(hn::BitCast(words, rank) - hn::BitCast(words, lowest), axis.shift);
  Ints slot = hn::GatherIndex(kInts, axis.table.data(), hn::BitCast(kInts, entry));
  for (int step = axis.first_step; step > 0; step /= 2) {
    const Floats threshold = hn::GatherIndex(kFloats, axis.thresholds.data() + step - 1, slot);
    slot = hn::IfThenElse(hn::RebindMask(kInts, value >= threshold), slot + hn::Set(kInts, step), slot);
  }
  return slot;
}

// Of normal, positive numbers, to 3e-7 and a few roundings. The polynomial meets it at Chebyshev's nodes.
HWY_INLINE Floats rough_log(Floats value) {
  const Ints bits = hn::BitCast(kInts, value);
  const Ints twos = hn::ShiftRight<23>(bits - hn::Set(kInts, std::bit_cast<int32_t>(std::numbers::sqrt2_v<float> / 2)));
  const Floats x = hn::BitCast(kFloats, bits - hn::ShiftLeft<23>(twos)) - hn::Set(kFloats, 1), square = x * x;
  const auto line = [x](float start, float slope)
                        HWY_ATTR { return hn::MulAdd(x, hn::Set(kFloats, slope), hn::Set(kFloats, start)); };
  const Floats low = hn::MulAdd(square, line(-0.5000143F, 0.332983F), line(3.5902293e-08F, 1.0000042F));
  const Floats high = hn::MulAdd(square, line(-0.18732522F, 0.11324219F), line(-0.24902803F, 0.2069004F));
  return hn::MulAdd(hn::ConvertTo(kFloats, twos), hn::Set(kFloats, std::numbers::ln2_v<float>),
                    hn::MulAdd(square * square, high, low));
}

// Gives false if one of them is in doubt.
HWY_INLINE bool calculate_slots(const ValueBins::Spacing& spacing, int bins, Floats place, Ints& slot) {
  const Floats half = hn::Set(kFloats, 0.5F);
  place = (place - hn::Set(kFloats, spacing.start)) * hn::Set(kFloats, spacing.scale);
  place = hn::Min(hn::Max(place, hn::Neg(half)), hn::Set(kFloats, static_cast<float>(bins)) + half);
  const Floats bin = hn::Floor(place);
  slot = hn::ConvertTo(kInts, bin) + hn::Set(kInts, 1);
  return hn::AllTrue(kFloats, hn::Abs(place - bin - half) < half - hn::Set(kFloats, spacing.doubt));
}

void find_value_slots(const ValueBins& axis, SlotRange within, const float* field, int count, int32_t* slots) {
  const float* const thresholds = axis.thresholds.data();
  if (within.last - within.first <= kFewThresholds / (axis.spacing ? 3 : 1)) {
    for (int n = 0; n < count; n += kLanes) {
      const Floats value = hn::Load(kFloats, field + n);
      Ints slot = hn::Set(kInts, within.first);
      for (int next = within.first; next < within.last; ++next) {
        const auto reaches = hn::RebindMask(kInts, value >= hn::Set(kFloats, thresholds[next]));
        slot = hn::IfThenElse(reaches, hn::Set(kInts, next + 1), slot);
      }
      hn::Store(slot, kInts, slots + n);
    }
    return;
  }
  if (!axis.spacing) {
    for (int n = 0; n < count; n += kLanes)
      hn::Store(search_slots(axis, hn::Load(kFloats, field + n)), kInts, slots + n);
    return;
  }
  // In one loop, these would be too long a chain for the processor to overlap with the next.
  const ValueBins::Spacing spacing = *axis.spacing;
  const Floats least = hn::Set(kFloats, spacing.is_log ? FLT_MIN : -FLT_MAX);
  for (int n = 0; n < count; n += kLanes) {
    const Floats value = hn::Load(kFloats, field + n);
    const Floats place = hn::Min(hn::IfThenElse(value >= least, value, least), hn::Set(kFloats, FLT_MAX));
    hn::Store(hn::BitCast(kInts, spacing.is_log ? rough_log(place) : place), kInts, slots + n);
  }
  for (int n = 0, bins = axis.bins; n < count; n += kLanes) {
    Ints slot = hn::Load(kInts, slots + n);
    if (!calculate_slots(spacing, bins, hn::BitCast(kFloats, slot), slot))
      slot = search_slots(axis, hn::Load(kFloats, field + n));
    hn::Store(slot, kInts, slots + n);
  }
}

void find_place_slots(const PlaceBins& axis, SlotRange within, const IndexBox& tile, int32_t* slots) {
  HWY_ALIGN double parts[3][2 * kSumLanes] = {};
  for (int along = 0; along < 3; ++along) {
    for (int n = 0; n < tile.size(along); ++n) parts[along][n] = axis.part(along, tile.low[along] + n);
  }
  const double *const thresholds = axis.thresholds().data(), *const first = thresholds + within.first,
                      *const end = thresholds + within.last;
  const hn::Rebind<int32_t, decltype(kDoubles)> narrow;
  const Doubles one = hn::Set(kDoubles, 1);
  for (int z = 0; z < tile.size(2); ++z) {
    for (int y = 0; y < tile.size(1); ++y, slots += tile.size(0)) {
      if (end - first > kFewThresholds) {
        for (int x = 0; x < tile.size(0); ++x)
          slots[x] =
              static_cast<int32_t>(std::upper_bound(first, end, parts[0][x] + parts[1][y] + parts[2][z]) - thresholds);
        continue;
      }
      for (int x = 0; x < tile.size(0); x += kDoubleLanes) {
        const Doubles key =
            hn::Load(kDoubles, parts[0] + x) + hn::Set(kDoubles, parts[1][y]) + hn::Set(kDoubles, parts[2][z]);
        Doubles slot = hn::Set(kDoubles, within.first);
        for (const double* next = first; next < end; ++next)
          slot = hn::IfThenElse(key >= hn::Set(kDoubles, *next), slot + one, slot);
        hn::StoreU(hn::DemoteTo(narrow, slot), narrow, slots + x);
      }
    }
  }
}

void refine(const int32_t* slots, int bins, int count, int32_t* voxel_bins, float* values) {
  const Ints all = hn::Set(kInts, bins), one = hn::Set(kInts, 1);
  for (int n = 0; n < count; n += kLanes) {
    const Ints bin = hn::Load(kInts, slots + n) - one, inside = hn::Min(hn::Max(bin, hn::Zero(kInts)), all - one);
    const auto stays = hn::RebindMask(kFloats, bin == inside);
    hn::Store(hn::Load(kInts, voxel_bins + n) * all + inside, kInts, voxel_bins + n);
    hn::Store(hn::IfThenElse(stays, hn::Load(kFloats, values + n), hn::NaN(kFloats)), kFloats, values + n);
  }
}

void spread_over_cells(const TileSummands& tile, int cells_per_bin, int32_t spare_bin, int32_t* voxel_bins) {
  const Ints cells = hn::Set(kInts, cells_per_bin), last = hn::Set(kInts, cells_per_bin - 1),
             lanes = hn::Iota(kInts, 0);
  for (int n = 0; n < tile.count; n += kLanes) {
    const auto counts = hn::RebindMask(kInts, hn::Abs(hn::Load(kFloats, tile.values + n)) <= hn::Set(kFloats, FLT_MAX));
    const Ints bin = hn::IfThenElse(counts, hn::Load(kInts, voxel_bins + n), hn::Set(kInts, spare_bin));
    hn::Store(bin * cells + ((lanes + hn::Set(kInts, n)) & last), kInts, voxel_bins + n);
  }
}

HWY_INLINE Doubles widen(Floats floats, [[maybe_unused]] int half) {
#if HWY_TARGET == HWY_SCALAR
  return hn::PromoteTo(kDoubles, floats);
#else
  const hn::Half<decltype(kFloats)> halves;
  return hn::PromoteTo(kDoubles, half == 0 ? hn::LowerHalf(halves, floats) : hn::UpperHalf(halves, floats));
#endif
}

struct LaneSums {
  HWY_INLINE LaneSums() {
    for (Doubles& part : parts) part = hn::Zero(kDoubles);
  }

  HWY_INLINE double total() const {
    HWY_ALIGN double lanes[kSumLanes];
    for (int n = 0; n < kSumLanes; n += kDoubleLanes) hn::Store(parts[n / kDoubleLanes], kDoubles, lanes + n);
    return std::accumulate(lanes, lanes + kSumLanes, 0.0);
  }

  Doubles parts[kSumLanes / kDoubleLanes];
};

template <bool kBinned, bool kWeighted, bool kMoments>
BinSums sum_as(const TileSummands& tile, const int32_t* voxel_bins, int32_t bin) {
  LaneSums weights, values, squares;
  Floats low = hn::Inf(kFloats), high = hn::Neg(low);
  uint64_t count = 0;
  for (int start = 0; start < tile.count; start += kSumLanes) {
#pragma GCC unroll 16
    for (int lane = 0; lane < kSumLanes; lane += kLanes) {
      const int n = start + lane;
      const Floats value = hn::Load(kFloats, tile.values + n);
      auto counts = hn::Abs(value) <= hn::Set(kFloats, FLT_MAX);
      if constexpr (kBinned)
        counts = hn::And(counts, hn::RebindMask(kFloats, hn::Load(kInts, voxel_bins + n) == hn::Set(kInts, bin)));
      count += hn::CountTrue(kFloats, counts);
      if constexpr (kMoments) {
        low = hn::Min(low, hn::IfThenElse(counts, value, hn::Inf(kFloats)));
        high = hn::Max(high, hn::IfThenElse(counts, value, hn::Neg(hn::Inf(kFloats))));
      }
#pragma GCC unroll 2
      for (int half = 0; half < kLanes / kDoubleLanes; ++half) {
        const int part = lane / kDoubleLanes + half;
        const Doubles plain = widen(hn::IfThenElseZero(counts, value), half);
        Doubles weighted = plain;
        if constexpr (kWeighted) {
          const Doubles weight = widen(hn::IfThenElseZero(counts, hn::Load(kFloats, tile.weights + n)), half);
          weights.parts[part] += weight;
          weighted *= weight;
        }
        if constexpr (kMoments) {
          values.parts[part] += weighted;
          squares.parts[part] += weighted * plain;
        }
      }
    }
  }
  return {count,
          weights.total(),
          values.total(),
          squares.total(),
          hn::GetLane(hn::MinOfLanes(kFloats, low)),
          hn::GetLane(hn::MaxOfLanes(kFloats, high))};
}

template <bool kBinned>
constexpr std::array kSums{&sum_as<kBinned, false, false>, &sum_as<kBinned, false, true>, &sum_as<kBinned, true, false>,
                           &sum_as<kBinned, true, true>};

BinSums sum(const TileSummands& tile, const int32_t* voxel_bins, int32_t bin) {
  const auto& sums = voxel_bins ? kSums<true> : kSums<false>;
  return sums[(tile.weights ? 2 : 0) + (tile.with_moments ? 1 : 0)](tile, voxel_bins, bin);
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(leave_out);
HWY_EXPORT(find_value_slots);
HWY_EXPORT(find_place_slots);
HWY_EXPORT(refine);
HWY_EXPORT(spread_over_cells);
HWY_EXPORT(sum);

constexpr int kTableBits = 14;

// Rises with the value, and is the same for both zeros.
int32_t rank_of(float value) {
  const auto bits = std::bit_cast<int32_t>(value);
  return bits < 0 ? -(bits & INT32_MAX) : bits;
}

std::optional<ValueBins::Spacing> spacing_of(std::span<const float> thresholds, bool is_log) {
  constexpr double kMostDoubt = 0.02, kLogError = 8 * FLT_EPSILON, kRoundingError = 4 * FLT_EPSILON;
  if (is_log && thresholds.front() < 2 * FLT_MIN) return std::nullopt;
  const auto place = [is_log](double value) { return is_log ? std::log(value) : value; };
  const double first = place(thresholds.front()), last = place(thresholds.back());
  const auto bins = static_cast<double>(thresholds.size() - 1);
  if (!(last - first > 1e-30 && last - first < 1e30)) return std::nullopt;
  ValueBins::Spacing spacing{is_log, static_cast<float>(first), static_cast<float>(bins / (last - first))};
  double doubt = 0, number = 0;
  for (const float threshold : thresholds)
    doubt = std::max(doubt, std::abs((place(threshold) - spacing.start) * spacing.scale - number++));
  doubt += kRoundingError * (bins + 1);
  if (is_log) doubt += kLogError * std::max({-first, last, 1.0}) * spacing.scale;
  if (doubt > kMostDoubt) return std::nullopt;
  spacing.doubt = static_cast<float>(doubt);
  return spacing;
}

}  // namespace

ValueBins::ValueBins(const wire::BinAxis& axis) : field(axis.field()), bins(axis.edges_size() - 1) {
  for (const double edge : axis.edges()) thresholds.push_back(float_at_least(edge));
  thresholds.back() = float_at_least(std::nextafter(axis.edges(bins), HUGE_VAL));
  spacing = spacing_of(thresholds, false);
  if (!spacing) spacing = spacing_of(thresholds, true);
  lowest = rank_of(thresholds.front());
  highest = rank_of(thresholds.back());
  const auto span = static_cast<uint64_t>(int64_t{highest} - lowest);
  shift = std::max(static_cast<int>(std::bit_width(span)) - kTableBits, 0);
  table.resize((span >> shift) + 2);
  for (const float threshold : thresholds) ++table[((int64_t{rank_of(threshold)} - lowest) >> shift) + 1];
  first_step = static_cast<int32_t>(std::bit_floor(static_cast<uint32_t>(std::ranges::max(table))));
  std::partial_sum(table.begin(), table.end(), table.begin());
  thresholds.resize(thresholds.size() + size_t{2} * first_step, HUGE_VALF);
}

SlotRange ValueBins::slots_of(const TileRange& range) const {
  const auto slot = [this](float value) {
    return static_cast<int>(std::ranges::upper_bound(thresholds, value) - thresholds.begin());
  };
  return {slot(range.low), slot(range.high)};
}

void leave_out_beyond(const TileRange& range, const float* field, int count, float* values) {
  HWY_DYNAMIC_DISPATCH(leave_out)(range, field, count, values);
}

void find_slots(const ValueBins& axis, SlotRange within, const float* field, int count, int32_t* slots) {
  HWY_DYNAMIC_DISPATCH(find_value_slots)(axis, within, field, count, slots);
}

void find_slots(const PlaceBins& axis, SlotRange within, const IndexBox& tile, int32_t* slots) {
  HWY_DYNAMIC_DISPATCH(find_place_slots)(axis, within, tile, slots);
}

void refine_bins(const int32_t* slots, int bins, int count, int32_t* voxel_bins, float* values) {
  HWY_DYNAMIC_DISPATCH(refine)(slots, bins, count, voxel_bins, values);
}

void find_cells(const TileSummands& tile, int cells_per_bin, int32_t spare_bin, int32_t* voxel_bins) {
  HWY_DYNAMIC_DISPATCH(spread_over_cells)(tile, cells_per_bin, spare_bin, voxel_bins);
}

BinSums sum_tile(const TileSummands& tile, const int32_t* voxel_bins, int32_t bin) {
  return HWY_DYNAMIC_DISPATCH(sum)(tile, voxel_bins, bin);
}

}  // namespace dlvr
#endif
