// The thrifty code for a patch's coefficients: Huffman codes for the groups' widths and the magnitudes' tops.
#if defined(DLVR_COMPOSITE_THRIFTY_CODE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_THRIFTY_CODE_INL_H
#undef DLVR_COMPOSITE_THRIFTY_CODE_INL_H
#else
#define DLVR_COMPOSITE_THRIFTY_CODE_INL_H
#endif

#include "image/composite/streams.h"
#include "image/composite/tops-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::thrifty_code {

using namespace groups;

#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
HWY_INLINE uint64_t extract(uint64_t bits, uint64_t among) { return _pext_u64(bits, among); }
HWY_INLINE uint64_t deposit(uint64_t bits, uint64_t among) { return _pdep_u64(bits, among); }
#else
HWY_INLINE uint64_t extract(uint64_t bits, uint64_t among) {
  uint64_t packed = 0;
  for (int n = 0; among != 0; among &= among - 1) packed |= (bits >> __builtin_ctzll(among) & 1) << n++;
  return packed;
}
HWY_INLINE uint64_t deposit(uint64_t bits, uint64_t among) {
  uint64_t spread = 0;
  for (; among != 0; among &= among - 1, bits >>= 1) spread |= (bits & 1) << __builtin_ctzll(among);
  return spread;
}
#endif

// What is fixed about each group.
struct alignas(64) Places {
  constexpr Places() {
    for (int group = 0; group < kGroups; ++group) {
      left[group] = left_of(group);
      up[group] = above(group);
      first_code[group] = kind_of(group) * kSumsOfWidths;
      rank[kSendingOrder[group]] = group + 1;
    }
  }

  uint32_t left[kGroups]{}, up[kGroups]{}, first_code[kGroups]{}, rank[kGroups]{};
};
constexpr Places kPlaces;

// For the reader. The writer works the same out for all groups at once.
struct WidthFacts {
  uint8_t tops_code, widest, low_bytes, unused;
};
constexpr auto kWidthFacts = [] {
  std::array<WidthFacts, kWidths> facts{};
  for (int width = 0; width < kWidths; ++width) {
    facts[width] = {static_cast<uint8_t>(kRoles * std::min(width, kTopsWidths - 1)), widest_tops(width),
                    static_cast<uint8_t>(std::clamp<int>(width - int{kTopBits}, 0, kRoundBits))};
  }
  return facts;
}();

HWY_INLINE Words look_up(const uint32_t* table, Words indices) {
  return hn::GatherIndex(WordTag(), table, hn::BitCast(IntTag(), indices));
}

// For each group, the code word of its width, and those of its tops joined.
struct alignas(64) Spelling {
  uint32_t bits[2][kGroups], lengths[2][kGroups];
  unsigned count;  // Of the groups up to the last that is not zero.
  bool has_second_round;
};

// Serves one channel of one stripe, for writing or for reading.
class ChannelCoder {
 public:
  HWY_INLINE void spell(Groups& groups, const CodeBook& book, Spelling& spelling) {
    if ((load_word(groups.nonzero) | load_word(groups.nonzero + sizeof(uint64_t))) == 0) {
      spelling.count = first_width_ = 0;
      spelling.has_second_round = false;
      return;
    }
    Words count = words(0);
#pragma GCC unroll 2
    for (size_t n = 0; n < kGroups; n += kLanes) {
      const Words width = load(groups.widths() + n), first = load(groups.tops[0] + n);
      const Words width_code = hn::Add(load(kPlaces.first_code + n), neighbours_widths(groups, n));
      const Words head = look_up(book.widths.words(), hn::Add(hn::ShiftLeft<4>(width_code), width));

      const Words kept = lesser(width, kTopsWidths - 1), tops_code = hn::Add(kept, hn::Add(kept, kept));
      const Words widest = hn::IfThenElse(hn::Eq(width, words(1)), words(widest_tops(1)), words(widest_tops(2)));
      const Words role = hn::Sub(words(2), lesser(hn::And(first, widest), 1));
      const Words one = look_up(book.tops.words(), hn::Add(hn::ShiftLeft<8>(tops_code), first));
      const Words two =
          look_up(book.tops.words(), hn::Add(hn::ShiftLeft<8>(hn::Add(tops_code, role)), load(groups.tops[1] + n)));

      store(bits_of(head), spelling.bits[0] + n);
      store(length_of(head), spelling.lengths[0] + n);
      store(hn::Or(bits_of(one), hn::Shl(bits_of(two), length_of(one))), spelling.bits[1] + n);
      store(length_of(hn::Add(one, two)), spelling.lengths[1] + n);
      count = hn::Max(count, hn::IfThenZeroElse(hn::Eq(width, words(0)), load(kPlaces.rank + n)));
    }
    spelling.count = hn::GetLane(hn::MaxOfLanes(WordTag(), count));
    spelling.has_second_round = size_round(kTopBits, groups);
    gather_lows(0, groups);
    first_width_ = groups.widths()[0];
  }

  HWY_INLINE void write(const Groups& groups, const Spelling& spelling, const CodeBook& book, Output& out) {
    const unsigned count = spelling.count;
    count_.write(count, book, out.codes);
    // Two at a time, which halves the writer's work.
    for (unsigned n = 0; n < count; n += 2) {
      const unsigned one = kSendingOrder[n], two = kSendingOrder[n + 1];
      const uint32_t sent = n + 1 < count ? ~0U : 0;
      out.codes.put_short(spelling.bits[0][one] | (spelling.bits[0][two] & sent) << spelling.lengths[0][one],
                          spelling.lengths[0][one] + (spelling.lengths[0][two] & sent));
      out.tops.put_short(spelling.bits[1][one] | uint64_t{spelling.bits[1][two]} << spelling.lengths[1][one],
                         spelling.lengths[1][one] + spelling.lengths[1][two]);
      write_lows(groups, one, out.lows);
      write_lows(groups, two, out.lows);
    }
  }

  // After all channels of the patch were written.
  HWY_INLINE static void write_rest(Groups& groups, const Spelling& spelling, Output& out) {
    if (spelling.has_second_round) write_second_round(kTopBits, groups, out.lows);
#pragma GCC unroll 2
    for (size_t n = 0; n < kGroups; n += sizeof(uint64_t)) {
      const uint64_t nonzero = load_word(groups.nonzero + n);
      out.codes.put(extract(load_word(groups.negative + n), nonzero), __builtin_popcountll(nonzero));
    }
  }

  // Fills in the widths, the tops and the first round of lows.
  // Its loop is one long chain of loads, which is far slower among a caller's other registers.
  HWY_NOINLINE void read(Input& input, const CodeBook& book, Groups& groups) {
    Input in = input;
    const unsigned count = count_.read(book, in.codes);
    clear(groups.widths());
    clear(groups.tops[0]);
    clear(groups.tops[1]);
    groups.widths()[0] = count > 0 ? first_width_ : 0;
    for (unsigned n = 0; n < count; ++n) {
      const unsigned group = kSendingOrder[n];
      const unsigned sum = groups.widths()[kPlaces.left[group]] + groups.widths()[kPlaces.up[group]];
      const auto [width, length] = book.widths.decode(kPlaces.first_code[group] + sum, in.codes.glance());
      in.codes.skip(length);
      const WidthFacts facts = kWidthFacts[width];
      const uint64_t bits = in.tops.glance();
      const auto one = book.tops.decode(facts.tops_code, bits);
      const auto two =
          book.tops.decode(size_t{facts.tops_code} + 1 + ((one.symbol & facts.widest) == 0), bits >> one.length);
      in.tops.skip(one.length + two.length);
      groups.widths()[group] = width;
      groups.tops[0][group] = one.symbol;
      groups.tops[1][group] = two.symbol;
      read_lows(in.lows, group, facts.low_bytes, groups);
    }
    first_width_ = groups.widths()[0];
    input = in;
  }

  // After all channels of the patch were read.
  HWY_INLINE static void read_rest(Input& in, Groups& groups, Coefficients& values) {
    const bool has_second_round = size_round(kTopBits, groups);
    spread_tops(groups);
    spread_lows<true>(0, groups);
    if (has_second_round) read_second_round(kTopBits, in.lows, groups);
    find_nonzero(groups);
#pragma GCC unroll 2
    for (size_t n = 0; n < kGroups; n += sizeof(uint64_t)) {
      const uint64_t nonzero = load_word(groups.nonzero + n);
      store_word(deposit(in.codes.peek(), nonzero), groups.negative + n);
      in.codes.skip(__builtin_popcountll(nonzero));
    }
    put_together(groups, values);
  }

 private:
  HWY_INLINE static Words bits_of(Words word) { return hn::And(word, words(0xFFFF)); }
  HWY_INLINE static Words length_of(Words word) { return hn::ShiftRight<16>(word); }

  HWY_INLINE Words neighbours_widths(const Groups& groups, size_t n) const {
    const Words group = hn::Iota(WordTag(), n), left = load(kPlaces.left + n), up = load(kPlaces.up + n);
    const Words one_back = hn::LoadU(WordTag(), groups.widths() + n - 1);
    const Words row_back = hn::LoadU(WordTag(), groups.widths() + n - kQuadSide);
    const Words sum = hn::Add(hn::IfThenElse(hn::Eq(hn::Add(left, words(1)), group), one_back, row_back),
                              hn::IfThenElse(hn::Eq(hn::Add(up, words(1)), group), one_back, row_back));
    return hn::IfThenElse(hn::Eq(group, words(0)), words(2 * first_width_), sum);
  }

  CountCoder count_{kGroups / 2};
  uint32_t first_width_ = 4;
};

// Each step takes all channels before the next starts, so that loads do not wait for stores of another size.
class ThriftyCoder {
 public:
  HWY_INLINE void write(const Channels& channels, Output& out) {
    std::array<Spelling, kChannels> spellings;
    for (int c = 0; c < kChannels; ++c) take_apart(channels[c], groups_[c]);
    for (int c = 0; c < kChannels; ++c) coders_[c].spell(groups_[c], book_, spellings[c]);
    for (int c = 0; c < kChannels; ++c) coders_[c].write(groups_[c], spellings[c], book_, out);
    for (int c = 0; c < kChannels; ++c) ChannelCoder::write_rest(groups_[c], spellings[c], out);
  }

  HWY_INLINE void read(Input& in, Channels& channels) {
    for (int c = 0; c < kChannels; ++c) coders_[c].read(in, book_, groups_[c]);
    for (int c = 0; c < kChannels; ++c) ChannelCoder::read_rest(in, groups_[c], channels[c]);
  }

 private:
  std::array<Groups, kChannels> groups_;
  const CodeBook& book_ = code_book();
  std::array<ChannelCoder, kChannels> coders_;
};

}  // namespace dlvr::HWY_NAMESPACE::thrifty_code
HWY_AFTER_NAMESPACE();

#endif
