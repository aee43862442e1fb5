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

// Residuals 0, -1, 1, -2... as 0, 1, 2, 3...
struct alignas(64) Folded {
  uint8_t low[kPatchPixels], high[kPatchPixels];
};

HWY_INLINE void fold(const Residuals& residuals, Folded& folded) {
  const hn::CappedTag<int16_t, kPatchPixels> words;
  const hn::RebindToUnsigned<decltype(words)> unsigned_words;
  const hn::Rebind<uint8_t, decltype(words)> bytes;
#pragma GCC unroll 4
  for (size_t n = 0; n < kPatchPixels; n += hn::Lanes(words)) {
    const auto residual = hn::Load(words, residuals.at + n);
    const auto both = hn::BitCast(unsigned_words, hn::Xor(hn::Add(residual, residual), hn::ShiftRight<15>(residual)));
    hn::Store(hn::TruncateTo(bytes, both), bytes, folded.low + n);
    hn::Store(hn::TruncateTo(bytes, hn::ShiftRight<8>(both)), bytes, folded.high + n);
  }
}

HWY_INLINE bool is_zero(const uint8_t* bytes) {
  const hn::CappedTag<uint8_t, kPatchPixels> tag;
  auto any = hn::Zero(tag);
#pragma GCC unroll 4
  for (size_t n = 0; n < kPatchPixels; n += hn::Lanes(tag)) any = hn::Or(any, hn::Load(tag, bytes + n));
  return hn::AllTrue(tag, hn::Eq(any, hn::Zero(tag)));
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

// All that writing takes, worked out beforehand.
struct Code {
  PixelSet planes[kPlanes];
  PixelSet reaching[kPlanes + 1];  // The pixels of 2^b or more, up to the first empty set.
  PixelSet coded;                  // The other pixels are zero.
  int plain;                       // So many low planes are written as they are.
  uint32_t head, head_bits;
};

HWY_INLINE PixelSet split_from(const uint8_t* bytes, int first, PixelSet beyond, Code& code) {
  PixelSet planes[8];
  split_bytes(bytes, planes);
  code.reaching[first + 8] = beyond;
#pragma GCC unroll 8
  for (int b = 7; b >= 0; --b) {
    code.planes[first + b] = planes[b];
    code.reaching[first + b] = beyond |= planes[b];
  }
  return beyond;
}

HWY_INLINE void prepare(const Folded& folded, Code& code) {
  const PixelSet large = is_zero(folded.high) ? 0 : split_from(folded.high, 8, 0, code);
  const PixelSet nonzero = split_from(folded.low, 0, large, code);

  // Naming the quads that are not all zero pays where it spares a quarter of them.
  const PixelSet pairs = nonzero | nonzero >> 1, quad_starts = (pairs | pairs >> 2) & kQuadStarts;
  const unsigned sparse = size_of(quad_starts) <= kQuads * 3 / 4;
  code.coded = (quad_starts | (kQuadStarts & (sparse - PixelSet{1}))) * 15;

  // One more plain plane costs a bit for each pixel below it, and saves one for each that is two planes above.
  int plain = 0;
#pragma GCC unroll 8
  for (int b = 0; b < kMostPlainPlanes; ++b) {
    plain += size_of(code.reaching[b]) + size_of(code.reaching[b + 1]) > size_of(code.coded);
  }
  code.plain = plain;
  const unsigned any = nonzero != 0;
  code.head = any * (1 | plain << 1 | sparse << 4 | (extract(quad_starts, kQuadStarts) * sparse) << 5);
  code.head_bits = 1 + any * (4 + kQuads * sparse);
}

HWY_INLINE void write(const Code& code, BitWriter& out) {
  out.put(code.head, code.head_bits);
  for (int b = 0; b < code.plain; ++b) put(code.planes[b], code.coded, out);
  put(code.reaching[code.plain], code.coded, out);
  for (int b = code.plain; code.reaching[b] != 0; ++b) {
    put(code.reaching[b + 1], code.reaching[b], out);
    put(code.planes[b], code.reaching[b + 1], out);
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
