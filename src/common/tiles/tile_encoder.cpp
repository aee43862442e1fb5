// Its loops are left to the compiler's vectoriser, once for each kind of processor.
#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>

#include "common/tiles/tile_format.h"

#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "common/tiles/tile_encoder.cpp"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {
namespace {

using namespace tile_format;

namespace hn = hwy::HWY_NAMESPACE;

// A vector has a word of each of up to so many groups, so it may reach past the last.
constexpr int kSpareGroups = 8;
using WordTag = hn::CappedTag<uint64_t, kSpareGroups>;
using Words = hn::Vec<WordTag>;

constexpr int kGroupRoom = (kMaxGroups / kSpareGroups + 2) * kSpareGroups, kRoom = kGroupRoom * kGroup;
constexpr uint64_t kEachByte = 0x0101'0101'0101'0101;

// A wide field must save this much, since a view that needs a few of its bits has to read them all.
constexpr double kMostShareOfWide = 0.85;

struct EncoderScratch {
  alignas(64) uint32_t words[kRoom];
  alignas(64) uint8_t numbers[kRoom], residuals[kRoom];
  alignas(64) uint16_t wide_numbers[kRoom], wide_residuals[kRoom];
  alignas(64) uint64_t widths[kGroupRoom], first_halves[kGroupRoom], second_halves[kGroupRoom];
  uint8_t packed[kMostSectionBytes];
};

HWY_INLINE uint64_t eight_at(const uint8_t* from) {
  uint64_t eight = 0;
  std::memcpy(&eight, from, sizeof eight);
  return eight;
}

// Each number is predicted from its neighbours along y and z, so columns are independent. Residuals wrap around at
// `width` bits, and are signed.
template <class Number>
void predict(const Index3& size, int width, const Number* HWY_RESTRICT in, Number* HWY_RESTRICT out) {
  const int row = size[0], area = row * size[1], count = area * size[2];
  std::copy_n(in, row, out);
  for (int n = row; n < area; ++n) out[n] = in[n] - in[n - row];
  for (int start = area; start < count; start += area) {
    for (int n = start; n < start + row; ++n) out[n] = in[n] - in[n - area];
    for (int n = start + row; n < start + area; ++n) out[n] = in[n] - in[n - area] - in[n - row] + in[n - row - area];
  }
  const Number mask = (1U << width) - 1, sign = 1U << (width - 1);
  for (int n = 0; n < count; ++n) out[n] = ((out[n] & mask) ^ sign) - sign;
  std::fill_n(out + count, kGroup, 0);
}

// The low `width` bits of each of a word's eight bytes, from the lowest bit up.
HWY_INLINE Words squeeze(Words bits, Words width) {
  const Words ones = hn::Set(WordTag(), kEachByte);
  bits = hn::And(bits, hn::Sub(ones << width, ones));
  Words gap = hn::Sub(hn::Set(WordTag(), 8), width);
  for (const uint64_t low_parts : {0x00FF'00FF'00FF'00FFULL, 0x0000'FFFF'0000'FFFFULL, 0x0000'0000'FFFF'FFFFULL}) {
    const Words mask = hn::Set(WordTag(), low_parts);
    bits = hn::Or(hn::And(mask, bits), hn::AndNot(mask, bits) >> gap);
    gap = hn::Add(gap, gap);
  }
  return bits;
}

// Packs each group to its width. It writes up to eight bytes past its end.
uint8_t* pack(const uint8_t* numbers, int groups, EncoderScratch& work, uint8_t* to) {
  std::fill_n(work.widths + groups, kSpareGroups, 0);
  for (ptrdiff_t group = 0; group < groups; group += hn::Lanes(WordTag())) {
    Words first, second;
    hn::LoadInterleaved2(WordTag(), reinterpret_cast<const uint64_t*>(numbers + group * kGroup), first, second);
    const Words widths = hn::Load(WordTag(), work.widths + group);
    hn::Store(squeeze(first, widths), WordTag(), work.first_halves + group);
    hn::Store(squeeze(second, widths), WordTag(), work.second_halves + group);
  }
  for (int group = 0; group < groups; ++group) {
    const uint64_t width = work.widths[group];
    std::memcpy(to, &work.first_halves[group], sizeof(uint64_t));
    std::memcpy(to + width, &work.second_halves[group], sizeof(uint64_t));
    to += 2 * width;
  }
  return to;
}

// Fills in the bits that each group's residuals need with their signs, or 0 if all are zero. Gives the bytes that they
// will take with those widths.
int measure_residuals(int groups, EncoderScratch& work) {
  const auto changes = [](uint64_t eight) { return eight ^ (eight << 1 & 0xFE * kEachByte); };
  uint64_t total = 0;
  for (ptrdiff_t group = 0; group < groups; ++group) {
    uint64_t any =
        changes(eight_at(work.residuals + group * kGroup)) | changes(eight_at(work.residuals + group * kGroup + 8));
    any |= any >> 32;
    any |= any >> 16;
    any = (any | any >> 8) & 0xFF;
    // std::bit_width(), from a double's exponent, since vectors have no other way before AVX-512.
    constexpr double kNoFraction = 0x1p52;
    const double odd = std::bit_cast<double>(std::bit_cast<uint64_t>(kNoFraction) | any << 1 | 1) - kNoFraction;
    total += work.widths[group] = (std::bit_cast<uint64_t>(odd) >> 52) - 1023;
  }
  work.widths[groups] = 0;
  return (groups + 1) / 2 + kGroup / 8 * static_cast<int>(total);
}

uint8_t* put_residuals(int groups, EncoderScratch& work, uint8_t* to) {
  for (int group = 0; group < groups; group += 2) *to++ = work.widths[group] | work.widths[group + 1] << 4;
  return pack(work.residuals, groups, work, to);
}

uint8_t* put_head(const FieldHead& head, uint8_t* to) {
  std::memcpy(to, &head, sizeof head);
  return to + sizeof head;
}

// The field is the low `bits` of what `field_of` gives for each word.
template <class FieldOf>
uint8_t* put_field(const Index3& size, int bits, FieldOf field_of, EncoderScratch& work, uint8_t* to) {
  const int count = size[0] * size[1] * size[2], groups = (count + kGroup - 1) / kGroup;
  const uint8_t mask = (1U << bits) - 1, first = field_of(work.words[0]) & mask;
  uint8_t used = 0;
  for (int n = 0; n < count; ++n) used |= work.numbers[n] = (field_of(work.words[n]) - first) & mask;
  if (!used) return put_head({.first = first}, to);
  const uint8_t shift = std::countr_zero(used), width = bits - shift;
  for (int n = 0; shift && n < count; ++n) work.numbers[n] >>= shift;
  predict(size, width, work.numbers, work.residuals);
  const bool is_raw = measure_residuals(groups, work) >= groups * kGroup / 8 * width;
  to = put_head({width, shift, is_raw, first}, to);
  if (!is_raw) return put_residuals(groups, work, to);
  std::fill_n(work.numbers + count, kGroup, 0);
  std::fill_n(work.widths, groups, width);
  return pack(work.numbers, groups, work, to);
}

uint8_t* put_wide_field(const Index3& size, EncoderScratch& work, uint8_t* to) {
  const int count = size[0] * size[1] * size[2], groups = (count + kGroup - 1) / kGroup;
  std::copy_n(work.words, count, work.wide_numbers);
  predict(size, kWideBits, work.wide_numbers, work.wide_residuals);
  to = put_head({.width = kWideBits}, to);
  for (const auto& [half, shift] : {std::pair(0, 0), std::pair(0x80, 8)}) {
    for (int n = 0; n < groups * kGroup; ++n) work.residuals[n] = (work.wide_residuals[n] + half) >> shift;
    measure_residuals(groups, work);
    to = put_residuals(groups, work, to);
  }
  return to;
}

void encode_any_tile(const Index3& size, std::span<const float> values, TileSections& sections) {
  thread_local const auto own = std::make_unique<EncoderScratch>();
  EncoderScratch& work = *own;
  const auto keep = [&](int section, const uint8_t* end) {
    sections[section].assign(reinterpret_cast<const char*>(work.packed), end - work.packed);
  };
  std::memcpy(work.words, values.data(), values.size_bytes());
  uint32_t least = kMagnitude;
  for (size_t n = 0; n < values.size(); ++n) least = std::min(least, work.words[n] & kMagnitude);
  const TopBase base = least >> lowest_bit(0);
  std::memcpy(work.packed, &base, sizeof base);
  const auto low = [base](uint32_t word) { return ((word & kMagnitude) >> lowest_bit(0)) - base; };
  const auto high = [low](uint32_t word) { return low(word) >> kTopLowBits << 1 | word >> 31; };
  keep(0,
       put_field(size, kTopHighBits, high, work, put_field(size, kTopLowBits, low, work, work.packed + sizeof base)));
  size_t apart = 0;
  for (int section = 1; section < kSections; ++section) {
    const auto field = [from = lowest_bit(section)](uint32_t word) { return word >> from; };
    keep(section, put_field(size, bits_in(section), field, work, work.packed));
    if (section >= kWideSection) apart += sections[section].size();
  }
  // A wide field can save much only if its first bits can be predicted.
  if (8 * sections[kWideSection].size() >= bits_in(kWideSection) * values.size()) return;
  const uint8_t* const end = put_wide_field(size, work, work.packed);
  if (end - work.packed > kMostShareOfWide * apart) return;
  keep(kWideSection, end);
  for (int section = kWideSection + 1; section < kSections; ++section) keep(section, put_head({}, work.packed));
}

// Maps a float's bits to an integer that rises with its value, and back.
HWY_INLINE int32_t flip_negative(int32_t bits) { return bits ^ ((bits >> 31) & kMagnitude); }

TileRange measure_finite(std::span<const float> values) {
  const int32_t highest = kExponent, lowest = flip_negative(~kMagnitude | kExponent);
  int32_t low = highest, high = lowest;
  for (const float value : values) {
    const auto bits = std::bit_cast<int32_t>(value);
    const int32_t ordered = flip_negative(bits), no_data = -static_cast<int32_t>((bits & kExponent) == kExponent);
    low = std::min(low, (ordered & ~no_data) | (highest & no_data));
    high = std::max(high, (ordered & ~no_data) | (lowest & no_data));
  }
  return {std::bit_cast<float>(flip_negative(low)), std::bit_cast<float>(flip_negative(high))};
}

}  // namespace
}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace dlvr {
namespace {

HWY_EXPORT(encode_any_tile);
HWY_EXPORT(measure_finite);

}  // namespace

void encode_tile(const Index3& size, std::span<const float> values, TileSections& sections) {
  HWY_DYNAMIC_DISPATCH(encode_any_tile)(size, values, sections);
}

TileRange finite_range(std::span<const float> values) { return HWY_DYNAMIC_DISPATCH(measure_finite)(values); }

}  // namespace dlvr
#endif
