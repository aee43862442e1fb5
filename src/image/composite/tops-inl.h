// For the thrifty code, a coefficient is a sign, its magnitude's top two bits (counted from its group's width), and
// lows.
#if defined(DLVR_COMPOSITE_TOPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_TOPS_INL_H
#undef DLVR_COMPOSITE_TOPS_INL_H
#else
#define DLVR_COMPOSITE_TOPS_INL_H
#endif

#include "image/composite/groups-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::groups {

constexpr uint32_t kTopBits = 2;

HWY_INLINE Words pushed(Words flags, Words bit) { return hn::Add(hn::Add(flags, flags), bit); }
HWY_INLINE Words low_bits_of(const Groups& groups, size_t n) { return reduced(load(groups.widths() + n), kTopBits); }

// Fills in all but the lows.
HWY_INLINE void take_apart(const Coefficients& values, Groups& groups) {
#pragma GCC unroll 2
  for (size_t n = 0; n < kGroups; n += kLanes) {
    Words magnitudes[kMembers], any = words(0), nonzero = any, negative = any, tops[2]{};
#pragma GCC unroll 8
    for (int m = kMembers - 1; m >= 0; --m) {
      const auto value = hn::Load(IntTag(), values.members[m] + n);
      any = hn::Or(any, magnitudes[m] = hn::BitCast(WordTag(), hn::Abs(value)));
      negative = pushed(negative, hn::ShiftRight<31>(hn::BitCast(WordTag(), value)));
      nonzero = pushed(nonzero, lesser(magnitudes[m], 1));
      store(magnitudes[m], groups.magnitudes[m] + n);
    }
    store_bytes(nonzero, groups.nonzero + n);
    store_bytes(negative, groups.negative + n);
    store(width_of(any), groups.widths() + n);
    const Words low_bits = low_bits_of(groups, n);
#pragma GCC unroll 8
    for (int m = kMembers - 1; m >= 0; --m) {
      tops[m % 2] = hn::Or(hn::ShiftLeft<2>(tops[m % 2]), hn::Shr(magnitudes[m], low_bits));
    }
    for (int half = 0; half < 2; ++half) store(hn::And(tops[half], words(kTopsSymbols - 1)), groups.tops[half] + n);
  }
}

// Starts the magnitudes from the widths and tops.
HWY_INLINE void spread_tops(Groups& groups) {
#pragma GCC unroll 2
  for (size_t n = 0; n < kGroups; n += kLanes) {
    const Words low_bits = low_bits_of(groups, n), tops[2]{load(groups.tops[0] + n), load(groups.tops[1] + n)};
#pragma GCC unroll 8
    for (int m = 0; m < kMembers; ++m) {
      store(hn::Shl(hn::And(hn::ShiftRightSame(tops[m % 2], m / 2 * 2), words(3)), low_bits), groups.magnitudes[m] + n);
    }
  }
}

HWY_INLINE void find_nonzero(Groups& groups) {
#pragma GCC unroll 2
  for (size_t n = 0; n < kGroups; n += kLanes) {
    Words nonzero = words(0);
#pragma GCC unroll 8
    for (int m = kMembers - 1; m >= 0; --m) nonzero = pushed(nonzero, lesser(load(groups.magnitudes[m] + n), 1));
    store_bytes(nonzero, groups.nonzero + n);
  }
}

HWY_INLINE void put_together(const Groups& groups, Coefficients& values) {
#pragma GCC unroll 2
  for (size_t n = 0; n < kGroups; n += kLanes) {
    const auto negative = hn::PromoteTo(IntTag(), hn::LoadU(ByteTag(), groups.negative + n));
#pragma GCC unroll 8
    for (int m = 0; m < kMembers; ++m) {
      const auto magnitude = hn::BitCast(IntTag(), load(groups.magnitudes[m] + n));
      const auto is_negative = hn::TestBit(negative, hn::Set(IntTag(), 1 << m));
      hn::Store(hn::IfThenElse(is_negative, hn::Neg(magnitude), magnitude), IntTag(), values.members[m] + n);
    }
  }
}

}  // namespace dlvr::HWY_NAMESPACE::groups
HWY_AFTER_NAMESPACE();

#endif
