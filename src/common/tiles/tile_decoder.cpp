// Fields are put together in half-words, so that a vector holds a whole row of a tile.
#include <algorithm>
#include <cstring>
#include <memory>
#include <utility>

#include "common/base/check.h"
#include "common/tiles/tile_format.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/tiles/tile_decoder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using namespace tile_format;

constexpr hn::CappedTag<uint16_t, kGroup> kHalves;
constexpr int kLanes = hn::MaxLanes(kHalves);
using Halves = hn::Vec<hn::CappedTag<uint16_t, kGroup>>;

// A tile that is wider than a group has a second strip, of its last columns.
constexpr int kStripRoom = kMaxTileSide * kMaxTileSide * kGroup;

struct DecoderScratch {
  alignas(64) uint16_t numbers[(kMaxGroups + 2) * kGroup];  // Of one field, or their residuals.
  alignas(64) uint16_t high_residuals[(kMaxGroups + 2) * kGroup];
  alignas(64) uint16_t upper[2 * kStripRoom], lower[2 * kStripRoom];  // The floats' halves, in rows of one group.
  uint8_t section[kMostSectionBytes + kMostFieldBytes];  // A malformed field may run past its section's end.
};

// For groups of one width: the two bytes that hold each member, the factor that moves it to their top, and the one
// that then moves it to the bottom of a product's upper half.
struct Unpacking {
  alignas(32) uint8_t bytes[2 * kGroup];
  alignas(32) uint16_t up[kGroup], down[kGroup];
  int width;
};

// For each code of four bits. No encoder writes one above kMostWidth.
constexpr auto kUnpackings = [] {
  std::array<Unpacking, 16> all{};
  for (int width = 1; width <= kMostWidth; ++width) {
    all[width].width = width;
    for (int n = 0; n < kGroup; ++n) {
      all[width].bytes[2 * n] = n * width / 8;
      all[width].bytes[2 * n + 1] = std::min(n * width / 8 + 1, kGroup - 1);
      all[width].up[n] = 1 << (16 - width - n * width % 8);
      all[width].down[n] = 1 << width;
    }
  }
  return all;
}();

HWY_INLINE Halves splat(uint32_t value) { return hn::Set(kHalves, static_cast<uint16_t>(value)); }

// Reads a group's worth of bytes, whatever the width. The members keep their signs.
HWY_INLINE const uint8_t* unpack(const uint8_t* from, const Unpacking& how, uint16_t* to) {
  constexpr hn::RebindToSigned<decltype(kHalves)> kSigned;
  for (int n = 0; n < kGroup; n += kLanes) {
#if HWY_TARGET == HWY_SCALAR
    const Halves pairs = splat(from[how.bytes[2 * n]] | from[how.bytes[2 * n + 1]] << 8);
#else
    constexpr hn::Repartition<uint8_t, decltype(kHalves)> kBytes;
    const Halves pairs =
        hn::BitCast(kHalves, hn::TableLookupBytes(hn::LoadDup128(kBytes, from), hn::Load(kBytes, &how.bytes[2 * n])));
#endif
    const auto at_top = hn::BitCast(kSigned, pairs * hn::Load(kHalves, &how.up[n]));
    hn::Store(hn::BitCast(kHalves, hn::MulHigh(at_top, hn::BitCast(kSigned, hn::Load(kHalves, &how.down[n])))), kHalves,
              to + n);
  }
  return from + how.width * kGroup / 8;
}

const uint8_t* unpack_field(const uint8_t* from, const FieldHead head, int groups, uint16_t* to) {
  if (head.is_raw) {
    const Unpacking how = kUnpackings[head.width];
    for (int group = 0; group < groups; ++group, to += kGroup) from = unpack(from, how, to);
    return from;
  }
  const uint8_t *const end_of_widths = from + (groups + 1) / 2, *next = end_of_widths;
  for (; from < end_of_widths; ++from, to += ptrdiff_t{2} * kGroup) {
    const int both = *from;
    next = unpack(unpack(next, kUnpackings[both % 16], to), kUnpackings[both / 16], to + kGroup);
  }
  return next;
}

// A field of kBits whose lowest is bit kLowest of a float. With kHasSign, the sign lies below those.
template <int kLowest, int kBits, bool kHasSign = false>
struct Field {
  static constexpr uint32_t kMask = (1U << (kBits + kHasSign)) - 1;

  static uint32_t placed(uint32_t field) { return field >> kHasSign << kLowest | (kHasSign ? field << 31 : 0); }

  static HWY_INLINE void place(Halves field, uint16_t* upper, uint16_t* lower) {
    const auto add = [](Halves bits, uint16_t* to) HWY_ATTR { hn::Store(bits | hn::Load(kHalves, to), kHalves, to); };
    if constexpr (kHasSign) {
      add(hn::ShiftLeft<kLowest - 16>(hn::ShiftRight<1>(field)) | hn::ShiftLeft<15>(field), upper);
    } else if constexpr (kLowest >= 16) {
      add(hn::ShiftLeft<kLowest - 16>(field), upper);
    } else {
      add(hn::ShiftLeft<kLowest>(field), lower);
      if constexpr (kLowest + kBits > 16) add(hn::ShiftRight<16 - kLowest>(field), upper);
    }
  }
};

// Lanes past a row's end get numbers of the next row, and are never looked at.
template <class Placed, bool kIsRaw>
void rebuild(const Index3 size, const FieldHead head, DecoderScratch& work) {
  const Halves scale = splat(1U << head.shift), first = splat(head.first), mask = splat(Placed::kMask);
  for (int x = 0; x < (size[0] > kGroup ? 2 * kGroup : size[0]); x += kLanes) {
    Halves rows[kMaxTileSide];
    for (int y = 0; !kIsRaw && y < size[1]; ++y) rows[y] = first;
    const uint16_t* from = work.numbers + (x < kGroup ? x : size[0] - 2 * kGroup + x);
    for (int z = 0, at = x / kGroup * kStripRoom + x % kGroup; z < size[2]; ++z) {
      Halves change = hn::Zero(kHalves);
      for (int y = 0; y < size[1]; ++y, from += size[0], at += kGroup) {
        const Halves number = hn::LoadU(kHalves, from) * scale;
        if constexpr (!kIsRaw) rows[y] += change += number;
        Placed::place((kIsRaw ? first + number : rows[y]) & mask, work.upper + at, work.lower + at);
      }
    }
  }
}

// Puts a tile's fields together, one after another.
class Assembly {
 public:
  Assembly(const Index3& size, DecoderScratch& work, bool has_lower) : size_(size), work_(work) {
    for (int strip = 0; strip * kGroup < size[0]; ++strip) {
      std::fill_n(&work.upper[ptrdiff_t{strip} * kStripRoom], size[1] * size[2] * kGroup, 0);
      if (has_lower) std::fill_n(&work.lower[ptrdiff_t{strip} * kStripRoom], size[1] * size[2] * kGroup, 0);
    }
  }

  // This section and those after it. False if one is malformed.
  template <int kSection = 0>
  bool add(std::span<const std::span<const std::byte>> sections) {
    if constexpr (kSection < kSections) {
      if (kSection == sections.size()) return true;
      if (sections[kSection].size() > kMostSectionBytes) return false;
      next_ = work_.section;
      end_ = std::copy_n(reinterpret_cast<const uint8_t*>(sections[kSection].data()), sections[kSection].size(),
                         work_.section);
      if constexpr (kSection == 0) {
        common_ = uint32_t{take<TopBase>()} << lowest_bit(0);
        add_field<Field<lowest_bit(0), kTopLowBits>>();
        if (next_ > end_) return false;
        add_field<Field<lowest_bit(0) + kTopLowBits, kTopHighBits - 1, true>>();
      } else if (kSection == kWideSection && next_[0] == kWideBits) {
        add_wide_field();
      } else {
        add_field<Field<lowest_bit(kSection), bits_in(kSection)>>();
      }
      return next_ == end_ && add<kSection + 1>(sections);
    }
    return true;
  }

  // What every voxel's word has more than the scratch holds.
  uint32_t common() const { return common_; }

 private:
  template <class Value>
  Value take() {
    Value value{};
    std::memcpy(static_cast<void*>(&value), std::exchange(next_, next_ + sizeof value), sizeof value);
    return value;
  }

  template <class Placed>
  void add_field() {
    const auto head = take<FieldHead>();
    if (head.width == 0) {
      common_ += Placed::placed(head.first & Placed::kMask);
      return;
    }
    next_ = unpack_field(next_, head, groups_, work_.numbers);
    head.is_raw ? rebuild<Placed, true>(size_, head, work_) : rebuild<Placed, false>(size_, head, work_);
  }

  void add_wide_field() {
    const auto head = take<FieldHead>();
    next_ = unpack_field(next_, head, groups_, work_.numbers);
    if (next_ > end_) return;
    next_ = unpack_field(next_, head, groups_, work_.high_residuals);
    for (int n = 0, end = groups_ * kGroup; n < end; n += kLanes) {
      const Halves high = hn::ShiftLeft<8>(hn::Load(kHalves, work_.high_residuals + n));
      hn::Store(hn::Load(kHalves, work_.numbers + n) + high, kHalves, work_.numbers + n);
    }
    rebuild<Field<0, kWideBits>, false>(size_, head, work_);
  }

  const Index3 size_;
  const int groups_ = (size_[0] * size_[1] * size_[2] + kGroup - 1) / kGroup;
  DecoderScratch& work_;
  const uint8_t *next_ = nullptr, *end_ = nullptr;
  uint32_t common_ = 0;
};

template <class Voxel, bool kHasLower, bool kRounds>
void write_out(const Index3 size, const DecoderScratch& work, uint32_t common, int bits,
               const TileTarget<Voxel> target) {
  using Word = hwy::MakeUnsigned<Voxel>;
  constexpr hn::CappedTag<Word, kGroup> kWords;
  constexpr int kStep = hn::MaxLanes(kWords), kDropped = 32 - 8 * sizeof(Word);
  const auto all = [&](uint32_t word) HWY_ATTR { return hn::Set(kWords, static_cast<Word>(word >> kDropped)); };
  const uint32_t half = kRounds ? 1U << (kEveryBit - 1 - bits) : 0;
  const auto shared = all(common), kept = all(~(2 * half - 1)), middle = all(half), exponents = all(kExponent),
             no_data = all(0x7FC0'0000);
  const auto voxels_at = [&](int at) HWY_ATTR {
    auto words = shared;
    if constexpr (kDropped > 0) {
      words += hn::Load(kWords, work.upper + at);
    } else {
      constexpr hn::Rebind<uint16_t, decltype(kWords)> kNarrow;
      words += hn::ShiftLeft<16>(hn::PromoteTo(kWords, hn::Load(kNarrow, work.upper + at)));
      if constexpr (kHasLower) words += hn::PromoteTo(kWords, hn::Load(kNarrow, work.lower + at));
    }
    if constexpr (kRounds) {
      const auto exponent = words & exponents;
      words = hn::IfThenZeroElse(exponent == hn::Zero(kWords), hn::OrAnd(middle, words, kept));
      words = hn::IfThenElse(exponent == exponents, no_data, words);
    }
    return hn::BitCast(hn::Rebind<Voxel, decltype(kWords)>(), words);
  };
  constexpr hn::Rebind<Voxel, decltype(kWords)> kVoxels;
  for (int z = 0, at = 0; z < size[2]; ++z) {
    Voxel* row = target.first + z * target.plane;
    for (int y = 0; y < size[1]; ++y, at += kGroup, row += target.row) {
      Voxel narrow[kGroup];
      Voxel* const to = size[0] < kGroup ? narrow : row;
      for (int x = 0; x < kGroup; x += kStep) hn::StoreU(voxels_at(at + x), kVoxels, to + x);
      if (size[0] == kGroup) continue;
      if (size[0] < kGroup) std::copy_n(narrow, size[0], row);
      for (int x = 0; size[0] > kGroup && x < kGroup; x += kStep)
        hn::StoreU(voxels_at(kStripRoom + at + x), kVoxels, row + size[0] - kGroup + x);
    }
  }
}

DecoderScratch& scratch() {
  thread_local const auto own = std::make_unique<DecoderScratch>();
  return *own;
}

template <class Voxel>
bool decode_into(const Index3& size, std::span<const std::span<const std::byte>> sections, int bits,
                 const TileTarget<Voxel>& target) {
  DecoderScratch& work = scratch();
  Assembly assembly(size, work, bits > kMostHalfWordBits);
  if (!assembly.add(sections.first(sections_for(bits)))) return false;
  const auto write = bits <= kMostHalfWordBits ? &write_out<Voxel, false, true>
                     : bits < kEveryBit        ? &write_out<Voxel, true, true>
                                               : &write_out<Voxel, true, false>;
  write(size, work, assembly.common(), bits, target);
  return true;
}

bool decode_floats(const Index3& size, std::span<const std::span<const std::byte>> sections, int bits,
                   const TileTarget<float>& target) {
  return decode_into(size, sections, bits, target);
}

bool decode_half_words(const Index3& size, std::span<const std::span<const std::byte>> sections, int bits,
                       const TileTarget<uint16_t>& target) {
  return decode_into(size, sections, bits, target);
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(decode_floats);
HWY_EXPORT(decode_half_words);

}  // namespace

bool decode_tile(const Index3& size, std::span<const std::span<const std::byte>> sections, int bits,
                 const TileTarget<float>& target) {
  return HWY_DYNAMIC_DISPATCH(decode_floats)(size, sections, bits, target);
}

bool decode_tile(const Index3& size, std::span<const std::span<const std::byte>> sections, int bits,
                 const TileTarget<uint16_t>& target) {
  DLVR_CHECK(bits <= kMostHalfWordBits);
  return HWY_DYNAMIC_DISPATCH(decode_half_words)(size, sections, bits, target);
}

}  // namespace dlvr
#endif
