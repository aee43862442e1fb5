// The quick code for a patch's coefficients: all members of a group take as many bits as its widest needs.
#if defined(DLVR_COMPOSITE_QUICK_CODE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_QUICK_CODE_INL_H
#undef DLVR_COMPOSITE_QUICK_CODE_INL_H
#else
#define DLVR_COMPOSITE_QUICK_CODE_INL_H
#endif

#include "image/composite/groups-inl.h"
#include "image/composite/streams.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::quick_code {

using namespace groups;

// Each step takes all channels before the next starts, so that loads do not wait for stores of another size.
class QuickCoder {
 public:
  HWY_INLINE void write(const Channels& channels, Output& out) {
    std::array<bool, kChannels> has_second_round;
    for (int c = 0; c < kChannels; ++c) {
      fold(channels[c], groups_[c], widths_[c]);
      has_second_round[c] = size_round(0, groups_[c]);
      gather_lows(0, groups_[c]);
    }
    std::array<bool, kChannels> is_sent;
    for (int c = 0; c < kChannels; ++c) {
      const uint64_t nibbles = load_word(widths_[c]) | load_word(widths_[c] + kGroups / 2) << 4;
      out.codes.put_short(is_sent[c] = nibbles != 0, 1);
      store_word(nibbles, out.lows);
      out.lows += is_sent[c] * sizeof nibbles;
    }
    for (int c = 0; c < kChannels; ++c) {
      if (is_sent[c]) write_round(groups_[c], out.lows);
    }
    for (int c = 0; c < kChannels; ++c) {
      if (has_second_round[c]) write_second_round(0, groups_[c], out.lows);
    }
  }

  HWY_INLINE void read(Input& in, Channels& channels) {
    std::array<bool, kChannels> is_sent, has_second_round;
    for (int c = 0; c < kChannels; ++c) {
      is_sent[c] = in.codes.take(1);
      spread_widths(load_word(in.lows) * is_sent[c], groups_[c]);
      in.lows += is_sent[c] * sizeof(uint64_t);
      has_second_round[c] = size_round(0, groups_[c]);
    }
    for (int c = 0; c < kChannels; ++c) {
      if (is_sent[c]) read_round(in.lows, groups_[c]);
    }
    for (int c = 0; c < kChannels; ++c) {
      spread_lows<false>(0, groups_[c]);
      if (has_second_round[c]) read_second_round(0, in.lows, groups_[c]);
      unfold(groups_[c], channels[c]);
    }
  }

 private:
  // 0, -1, 1, -2... become 0, 1, 2, 3...
  HWY_INLINE static void fold(const Coefficients& values, Groups& groups, uint8_t* widths) {
#pragma GCC unroll 2
    for (size_t n = 0; n < kGroups; n += kLanes) {
      Words any = words(0);
#pragma GCC unroll 8
      for (int m = 0; m < kMembers; ++m) {
        const auto value = hn::Load(IntTag(), values.members[m] + n);
        const Words folded = hn::BitCast(WordTag(), hn::Xor(hn::Add(value, value), hn::ShiftRight<31>(value)));
        store(folded, groups.magnitudes[m] + n);
        any = hn::Or(any, folded);
      }
      store(width_of(any), groups.widths() + n);
      store_bytes(width_of(any), widths + n);
    }
  }

  HWY_INLINE static void unfold(const Groups& groups, Coefficients& values) {
#pragma GCC unroll 8
    for (int m = 0; m < kMembers; ++m) {
#pragma GCC unroll 2
      for (size_t n = 0; n < kGroups; n += kLanes) {
        const auto folded = hn::BitCast(IntTag(), load(groups.magnitudes[m] + n));
        const auto sign = hn::ShiftRight<31>(hn::ShiftLeft<31>(folded));
        hn::Store(hn::Xor(hn::ShiftRight<1>(folded), sign), IntTag(), values.members[m] + n);
      }
    }
  }

  // Byte n holds the widths of groups n and n + 8.
  HWY_INLINE static void spread_widths(uint64_t nibbles, Groups& groups) {
#pragma GCC unroll 2
    for (size_t n = 0; n < kGroups; n += kLanes) {
      const Words group = hn::Iota(WordTag(), n);
      const Words half = hn::IfThenElse(hn::TestBit(group, words(4)), words(nibbles >> 32), words(nibbles));
      const Words shift =
          hn::Add(hn::ShiftLeft<3>(hn::And(group, words(3))), hn::ShiftLeft<2>(hn::ShiftRight<3>(group)));
      store(hn::And(hn::Shr(half, shift), words(kWidths - 1)), groups.widths() + n);
    }
  }

  std::array<Groups, kChannels> groups_;
  uint8_t widths_[kChannels][kGroups];
};

}  // namespace dlvr::HWY_NAMESPACE::quick_code
HWY_AFTER_NAMESPACE();

#endif
