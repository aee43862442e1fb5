// The entropy code for a patch's 64 residuals: a subexponential code (Howard and Vitter), written one bit plane at a
// time so that each step serves all 64. docs/formats.md has the layout.
#if defined(DLVR_COMPOSITE_PLANE_CODE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_PLANE_CODE_INL_H
#undef DLVR_COMPOSITE_PLANE_CODE_INL_H
#else
#define DLVR_COMPOSITE_PLANE_CODE_INL_H
#endif

#include <hwy/highway.h>

#include <cstring>

#include "composite/bit_stream.h"
#include "composite/patch.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::plane_code {

namespace hn = hwy::HWY_NAMESPACE;

// One bit for each pixel of a patch.
using PixelSet = uint64_t;

constexpr int kPlanes = 16;
constexpr int kQuads = kPatchPixels / 4;
constexpr PixelSet kQuadStarts = 0x1111'1111'1111'1111;

// For one channel, no input makes the writer or the reader go further than this.
constexpr size_t kMostBitBytes = (5 + kQuads + (2 * kPlanes + 1) * kPatchPixels) / 8 + 1;
constexpr size_t kMostWordBytes = kPlanes * sizeof(PixelSet);

// A channel's head is its number of plain planes, or one of these two. A sparse channel has no plain planes.
// Residuals must fold to under 2^14, so that no other head looks like them.
constexpr unsigned kHeadBits = 4, kSparse = 14, kAllZero = 15;

// Plain planes are whole words, and are kept apart from the other bits so that they can be copied as they are.
struct Output {
  char* words;
  BitWriter bits;
};

struct Input {
  const char* words;
  BitReader bits;
};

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

// Takes only the first `count` planes, if that is under eight.
HWY_INLINE void join_bytes(const PixelSet* planes, int count, uint8_t* bytes) {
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
    hn::Store(hn::And(joined, hn::Set(tag, static_cast<uint8_t>((1 << count) - 1))), tag, bytes + n);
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
  join_bytes(planes, count, low);
  if (count > 8) join_bytes(planes + 8, count - 8, high);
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
  unsigned plain, head, head_bits;
};

// Fills in eight planes from `first` on, and returns how many of them had better be plain.
// One more plain plane costs a bit for each pixel below it, and saves one for each that is two planes above.
HWY_INLINE unsigned split_from(const uint8_t* bytes, int first, PixelSet& beyond, Code& code) {
  PixelSet planes[8];
  split_bytes(bytes, planes);
  code.reaching[first + 8] = beyond;
  unsigned plain = 0;
#pragma GCC unroll 8
  for (int b = 7; b >= 0; --b) {
    plain += size_of(beyond) + size_of(beyond | planes[b]) > kPatchPixels;
    code.planes[first + b] = planes[b];
    code.reaching[first + b] = beyond |= planes[b];
  }
  return plain;
}

HWY_INLINE void prepare(const Folded& folded, Code& code) {
  PixelSet nonzero = 0;
  unsigned plain = is_zero(folded.high) ? 0 : split_from(folded.high, 8, nonzero, code);
  plain += split_from(folded.low, 0, nonzero, code);
  code.plain = plain;

  // Naming the quads that are not all zero pays where it spares a quarter of them.
  const PixelSet pairs = nonzero | nonzero >> 1, quad_starts = (pairs | pairs >> 2) & kQuadStarts;
  const unsigned sparse = (size_of(quad_starts) <= kQuads * 3 / 4) & (plain == 0), all_zero = nonzero == 0;
  code.coded = (quad_starts | (kQuadStarts & (sparse - PixelSet{1}))) * 15;
  code.head =
      plain + sparse * (kSparse | extract(quad_starts, kQuadStarts) << kHeadBits) + all_zero * (kAllZero - kSparse);
  code.head_bits = kHeadBits + kQuads * (sparse - all_zero);
}

// Above the plain planes, a plane's two parts come to at most 64 bits: that is how their number was chosen.
HWY_INLINE void write(const Code& code, Output& out) {
  std::memcpy(out.words, code.planes, kMostWordBytes);
  out.words += code.plain * sizeof(PixelSet);
  out.bits.put(code.head, code.head_bits);
  out.bits.put(extract(code.reaching[code.plain], code.coded), size_of(code.coded));
  for (unsigned b = code.plain; code.reaching[b] != 0; ++b) {
    const PixelSet reaching = code.reaching[b], beyond = code.reaching[b + 1];
    out.bits.put(extract(beyond, reaching) | extract(code.planes[b], beyond) << size_of(reaching) % 64,
                 size_of(reaching) + size_of(beyond));
  }
}

// Returns false, and leaves `residuals` alone, if they are all zero.
HWY_INLINE bool read(Input& in, Residuals& residuals) {
  const unsigned head = in.bits.take(kHeadBits);
  if (head == kAllZero) return false;
  const uint64_t sparse = head == kSparse;
  const PixelSet coded = deposit(in.bits.peek() | (sparse - 1), kQuadStarts) * 15;
  in.bits.skip(kQuads * sparse);
  PixelSet reaching = deposit(in.bits.peek(), coded);
  in.bits.skip(size_of(coded));

  PixelSet planes[kPlanes];
  int count = static_cast<int>(head & (sparse - 1));
  std::memcpy(planes, in.words, kMostWordBytes);
  in.words += count * sizeof(PixelSet);
  for (; reaching != 0 && count < kPlanes; ++count) {
    const uint64_t bits = in.bits.peek();
    const PixelSet beyond = deposit(bits, reaching);
    planes[count] = (reaching & ~beyond) | deposit(bits >> size_of(reaching) % 64, beyond);
    in.bits.skip(size_of(reaching) + size_of(beyond));
    reaching = beyond;
  }
  from_planes(planes, count, residuals);
  return true;
}

}  // namespace dlvr::HWY_NAMESPACE::plane_code
HWY_AFTER_NAMESPACE();

#endif
