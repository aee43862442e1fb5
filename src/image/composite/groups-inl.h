// What both codes for coefficients share: groups' widths, and the packing of their low bits. A vector's lanes are
// groups.
#if defined(DLVR_COMPOSITE_GROUPS_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_GROUPS_INL_H
#undef DLVR_COMPOSITE_GROUPS_INL_H
#else
#define DLVR_COMPOSITE_GROUPS_INL_H
#endif

#include <cstring>

#include "image/composite/code_book.h"
#include "image/composite/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::groups {

using namespace lanes;

// Low bits go in rounds of up to 8 for each member, and so come to whole bytes.
constexpr uint32_t kRoundBits = 8;

struct alignas(64) Groups {
  uint32_t magnitudes[kMembers][kGroups];
  uint32_t padded_widths[2 * kGroups];            // Loads of neighbours' widths reach into the first half.
  uint32_t tops[2][kGroups];                      // Of the upper row of members, and of the lower.
  uint32_t lows[2][kGroups], low_bytes[kGroups];  // Of one round.
  uint8_t nonzero[kGroups], negative[kGroups];    // A bit for each member.

  HWY_INLINE uint32_t* widths() { return padded_widths + kGroups; }
  HWY_INLINE const uint32_t* widths() const { return padded_widths + kGroups; }
};

using ByteTag = hn::Rebind<uint8_t, WordTag>;

HWY_INLINE void store_bytes(Words values, uint8_t* to) { hn::StoreU(hn::TruncateTo(ByteTag(), values), ByteTag(), to); }
HWY_INLINE void clear(uint32_t* row) {
#pragma GCC unroll 2
  for (size_t n = 0; n < kGroups; n += kLanes) store(words(0), row + n);
}

HWY_INLINE Words lesser(Words a, uint32_t b) { return hn::Min(a, words(b)); }
HWY_INLINE Words reduced(Words a, uint32_t by) { return hn::Sub(a, lesser(a, by)); }

// The exponent of 2 * value + 1. Pixels from 0 to 1 never reach the cap.
HWY_INLINE Words width_of(Words value) {
  const auto odd = hn::BitCast(IntTag(), hn::Or(hn::Add(value, value), words(1)));
  const Words exponent = hn::ShiftRight<23>(hn::BitCast(WordTag(), hn::ConvertTo(FloatTag(), odd)));
  return lesser(hn::Sub(exponent, words(127)), kWidths - 1);
}

// Fills in `low_bytes` for a round, where `spoken_for` bits of the width are tops or earlier rounds. Returns whether
// another round follows.
HWY_INLINE bool size_round(uint32_t spoken_for, Groups& groups) {
  Words later = words(0);
#pragma GCC unroll 2
  for (size_t n = 0; n < kGroups; n += kLanes) {
    const Words rest = reduced(load(groups.widths() + n), spoken_for);
    store(lesser(rest, kRoundBits), groups.low_bytes + n);
    later = hn::Or(later, reduced(rest, kRoundBits));
  }
  return !hn::AllTrue(WordTag(), hn::Eq(later, words(0)));
}

// No shift here or below reaches 32.
HWY_INLINE void gather_lows(int first_bit, Groups& groups) {
#pragma GCC unroll 2
  for (size_t n = 0; n < kGroups; n += kLanes) {
    const Words bits = load(groups.low_bytes + n), mask = hn::Sub(hn::Shl(words(1), bits), words(1));
    Words halves[2]{};
#pragma GCC unroll 8
    for (int m = kMembers - 1; m >= 0; --m) {
      const Words low = hn::And(hn::ShiftRightSame(load(groups.magnitudes[m] + n), first_bit), mask);
      halves[m / 4] = hn::Or(hn::Shl(halves[m / 4], bits), low);
    }
    const Words twice = hn::Add(bits, bits), rest = hn::Sub(words(16), twice);
    store(hn::Or(halves[0], hn::Shl(hn::Shl(halves[1], twice), twice)), groups.lows[0] + n);
    store(hn::Shr(hn::Shr(halves[1], rest), rest), groups.lows[1] + n);
  }
}

// The lows may hold anything past their bytes. Without `kAdds`, the magnitudes start afresh.
template <bool kAdds>
HWY_INLINE void spread_lows(int first_bit, Groups& groups) {
#pragma GCC unroll 2
  for (size_t n = 0; n < kGroups; n += kLanes) {
    const Words bits = load(groups.low_bytes + n), mask = hn::Sub(hn::Shl(words(1), bits), words(1));
    const Words twice = hn::Add(bits, bits), rest = hn::Sub(words(16), twice), first = load(groups.lows[0] + n);
    Words halves[2]{
        first, hn::Or(hn::Shr(hn::Shr(first, twice), twice), hn::Shl(hn::Shl(load(groups.lows[1] + n), rest), rest))};
#pragma GCC unroll 8
    for (int m = 0; m < kMembers; ++m) {
      const Words low = hn::ShiftLeftSame(hn::And(halves[m / 4], mask), first_bit);
      store(kAdds ? hn::Or(load(groups.magnitudes[m] + n), low) : low, groups.magnitudes[m] + n);
      halves[m / 4] = hn::Shr(halves[m / 4], bits);
    }
  }
}

HWY_INLINE void write_lows(const Groups& groups, unsigned group, char*& out) {
  std::memcpy(out, &groups.lows[0][group], sizeof(uint32_t));
  std::memcpy(out + sizeof(uint32_t), &groups.lows[1][group], sizeof(uint32_t));
  out += groups.low_bytes[group];
}

HWY_INLINE void read_lows(const char*& in, unsigned group, unsigned bytes, Groups& groups) {
  std::memcpy(&groups.lows[0][group], in, sizeof(uint32_t));
  std::memcpy(&groups.lows[1][group], in + sizeof(uint32_t), sizeof(uint32_t));
  in += bytes;
}

HWY_INLINE void write_round(const Groups& groups, char*& out) {
#pragma GCC unroll 16
  for (int group = 0; group < kGroups; ++group) write_lows(groups, group, out);
}

HWY_INLINE void read_round(const char*& in, Groups& groups) {
#pragma GCC unroll 16
  for (int group = 0; group < kGroups; ++group) read_lows(in, group, groups.low_bytes[group], groups);
}

HWY_INLINE void write_second_round(uint32_t top_bits, Groups& groups, char*& out) {
  size_round(top_bits + kRoundBits, groups);
  gather_lows(kRoundBits, groups);
  write_round(groups, out);
}

HWY_INLINE void read_second_round(uint32_t top_bits, const char*& in, Groups& groups) {
  size_round(top_bits + kRoundBits, groups);
  read_round(in, groups);
  spread_lows<true>(kRoundBits, groups);
}

}  // namespace dlvr::HWY_NAMESPACE::groups
HWY_AFTER_NAMESPACE();

#endif
