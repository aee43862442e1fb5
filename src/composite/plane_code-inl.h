// The entropy code for a patch's 64 residuals: a subexponential code (Howard and Vitter), written one bit plane at a
// time so that each step serves all 64. docs/formats.md has the layout.
#if defined(DLVR_COMPOSITE_PLANE_CODE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_PLANE_CODE_INL_H
#undef DLVR_COMPOSITE_PLANE_CODE_INL_H
#else
#define DLVR_COMPOSITE_PLANE_CODE_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>

#include "composite/bit_stream.h"
#include "composite/patch.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::plane_code {

namespace hn = hwy::HWY_NAMESPACE;

// One bit for each pixel of a patch.
using PixelSet = uint64_t;

constexpr int kPlanes = 16;
constexpr int kMostPlainPlanes = 7;
constexpr int kQuads = kPatchPixels / 4;
constexpr PixelSet kQuadStarts = 0x1111'1111'1111'1111;

// No input makes the writer or the reader go further than this.
constexpr int kMostBits = 5 + kQuads + (2 * kPlanes + 1) * kPatchPixels;

HWY_INLINE unsigned size_of(PixelSet set) { return __builtin_popcountll(set); }

#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX2
HWY_INLINE uint64_t extract(PixelSet bits, PixelSet among) { return _pext_u64(bits, among); }
HWY_INLINE PixelSet deposit(uint64_t bits, PixelSet among) { return _pdep_u64(bits, among); }
#else
HWY_INLINE uint64_t extract(PixelSet bits, PixelSet among) {
  if (~among == 0) return bits;
  uint64_t packed = 0;
  for (int n = 0; among != 0; among &= among - 1) packed |= (bits >> __builtin_ctzll(among) & 1) << n++;
  return packed;
}
HWY_INLINE PixelSet deposit(uint64_t bits, PixelSet among) {
  if (~among == 0) return bits;
  PixelSet spread = 0;
  for (; among != 0; among &= among - 1, bits >>= 1) spread |= (bits & 1) << __builtin_ctzll(among);
  return spread;
}
#endif

HWY_INLINE void put(PixelSet bits, PixelSet among, BitWriter& out) { out.put(extract(bits, among), size_of(among)); }

HWY_INLINE PixelSet take(PixelSet among, BitReader& in) {
  const PixelSet bits = deposit(in.peek(), among);
  in.skip(size_of(among));
  return bits;
}

// Eight planes from one byte a pixel.
HWY_INLINE void split_bytes(const uint8_t* bytes, PixelSet* planes) {
  const hn::CappedTag<uint8_t, kPatchPixels> tag;
#pragma GCC unroll 8
  for (int bit = 0; bit < 8; ++bit) {
    PixelSet plane = 0;
#pragma GCC unroll 4
    for (size_t n = 0; n < kPatchPixels; n += hn::Lanes(tag)) {
      PixelSet part = 0;
      hn::StoreMaskBits(tag, hn::TestBit(hn::Load(tag, bytes + n), hn::Set(tag, 1 << bit)),
                        reinterpret_cast<uint8_t*>(&part));
      plane |= part << n;
    }
    planes[bit] = plane;
  }
}

HWY_INLINE void join_bytes(const PixelSet* planes, uint8_t* bytes) {
  const hn::CappedTag<uint8_t, kPatchPixels> tag;
#pragma GCC unroll 4
  for (size_t n = 0; n < kPatchPixels; n += hn::Lanes(tag)) {
    auto joined = hn::Zero(tag);
#pragma GCC unroll 8
    for (int bit = 0; bit < 8; ++bit) {
      const PixelSet part = planes[bit] >> n;
      const auto is_set = hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&part));
      joined = hn::IfThenElse(is_set, hn::Add(joined, hn::Set(tag, 1 << bit)), joined);
    }
    hn::Store(joined, tag, bytes + n);
  }
}

// Folds 0, -1, 1, -2... to 0, 1, 2, 3... and splits those into planes. Returns how many it filled: 0, 8 or 16.
HWY_INLINE int to_planes(const Residuals& residuals, PixelSet* planes) {
  const hn::CappedTag<int16_t, kPatchPixels> words;
  const hn::RebindToUnsigned<decltype(words)> folded_words;
  const hn::Rebind<uint8_t, decltype(words)> bytes;
  alignas(64) uint8_t low[kPatchPixels], high[kPatchPixels];
  auto any = hn::Zero(folded_words);
#pragma GCC unroll 4
  for (size_t n = 0; n < kPatchPixels; n += hn::Lanes(words)) {
    const auto residual = hn::Load(words, residuals.at + n);
    const auto folded = hn::BitCast(folded_words, hn::Xor(hn::Add(residual, residual), hn::ShiftRight<15>(residual)));
    hn::Store(hn::TruncateTo(bytes, folded), bytes, low + n);
    hn::Store(hn::TruncateTo(bytes, hn::ShiftRight<8>(folded)), bytes, high + n);
    any = hn::Or(any, folded);
  }
  if (hn::AllTrue(folded_words, hn::Eq(any, hn::Zero(folded_words)))) return 0;
  split_bytes(low, planes);
  if (hn::AllTrue(folded_words, hn::Eq(hn::ShiftRight<8>(any), hn::Zero(folded_words)))) return 8;
  split_bytes(high, planes + 8);
  return kPlanes;
}

HWY_INLINE void from_planes(const PixelSet* planes, int count, Residuals& residuals) {
  const hn::CappedTag<uint16_t, kPatchPixels> words;
  const hn::RebindToSigned<decltype(words)> signed_words;
  const hn::Rebind<uint8_t, decltype(words)> bytes;
  alignas(64) uint8_t low[kPatchPixels], high[kPatchPixels]{};
  join_bytes(planes, low);
  if (count > 8) join_bytes(planes + 8, high);
#pragma GCC unroll 4
  for (size_t n = 0; n < kPatchPixels; n += hn::Lanes(words)) {
    const auto folded = hn::Or(hn::PromoteTo(words, hn::Load(bytes, low + n)),
                               hn::ShiftLeft<8>(hn::PromoteTo(words, hn::Load(bytes, high + n))));
    const auto sign = hn::ShiftRight<15>(hn::BitCast(signed_words, hn::ShiftLeft<15>(folded)));
    hn::Store(hn::Xor(hn::BitCast(signed_words, hn::ShiftRight<1>(folded)), sign), signed_words, residuals.at + n);
  }
}

HWY_INLINE void write(const Residuals& residuals, BitWriter& out) {
  PixelSet planes[kPlanes];
  const int count = to_planes(residuals, planes);
  if (count == 0) return out.put(0, 1);

  // reaching[b] has the pixels of 2^b or more.
  PixelSet reaching[kPlanes + 1];
  reaching[count] = 0;
  if (count == kPlanes) {
#pragma GCC unroll 8
    for (int b = kPlanes - 1; b >= 8; --b) reaching[b] = reaching[b + 1] | planes[b];
  }
#pragma GCC unroll 8
  for (int b = 7; b >= 0; --b) reaching[b] = reaching[b + 1] | planes[b];

  // Naming the quads that are not all zero pays where it spares a quarter of them.
  const PixelSet pairs = reaching[0] | reaching[0] >> 1, quad_starts = (pairs | pairs >> 2) & kQuadStarts;
  const bool sparse = size_of(quad_starts) <= kQuads * 3 / 4;
  const PixelSet coded = (sparse ? quad_starts : kQuadStarts) * 15;

  // One more plain plane costs a bit for each pixel below it, and saves one for each that is two planes above.
  int plain = 0;
#pragma GCC unroll 8
  for (int b = 0; b < kMostPlainPlanes; ++b) plain += size_of(reaching[b]) + size_of(reaching[b + 1]) > size_of(coded);

  out.put(1 | plain << 1 | sparse << 4 | (extract(quad_starts, kQuadStarts) * sparse) << 5, 5 + kQuads * sparse);
  for (int b = 0; b < plain; ++b) put(planes[b], coded, out);
  put(reaching[plain], coded, out);
  for (int b = plain; reaching[b] != 0; ++b) {
    put(reaching[b + 1], reaching[b], out);
    put(planes[b], reaching[b + 1], out);
  }
}

// Returns false, and leaves `residuals` alone, if they are all zero.
HWY_INLINE bool read(BitReader& in, Residuals& residuals) {
  const uint64_t head = in.peek();
  in.skip(1);
  if ((head & 1) == 0) return false;
  const int plain = static_cast<int>(head >> 1 & kMostPlainPlanes);
  const uint64_t sparse = head >> 4 & 1;
  in.skip(4 + kQuads * sparse);
  const PixelSet coded = deposit(head >> 5 | (sparse - 1), kQuadStarts) * 15;

  PixelSet planes[kPlanes];
#pragma GCC unroll 16
  for (PixelSet& plane : planes) plane = 0;
  int b = 0;
  for (; b < plain; ++b) planes[b] = take(coded, in);
  for (PixelSet reaching = take(coded, in); reaching != 0 && b < kPlanes; ++b) {
    const PixelSet beyond = take(reaching, in);
    planes[b] = (reaching & ~beyond) | take(beyond, in);
    reaching = beyond;
  }
  from_planes(planes, b, residuals);
  return true;
}

}  // namespace dlvr::HWY_NAMESPACE::plane_code
HWY_AFTER_NAMESPACE();

#endif
