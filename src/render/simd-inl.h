// The kernel's vector types, and the few operations that Highway lacks. Compiled once for each CPU target.
#if defined(DLVR_RENDER_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_SIMD_INL_H
#undef DLVR_RENDER_SIMD_INL_H
#else
#define DLVR_RENDER_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include <bit>
#include <cstdint>
#include <cstring>
#include <limits>

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, 16>;
constexpr FloatTag kFloats;
constexpr hn::RebindToSigned<FloatTag> kInts;
constexpr int kLanes = hn::MaxLanes(kFloats);
using Floats = hn::Vec<FloatTag>;
using Ints = hn::Vec<hn::RebindToSigned<FloatTag>>;
using Mask = hn::Mask<FloatTag>;

constexpr float kInfinity = std::numeric_limits<float>::infinity();

HWY_INLINE Floats splat(float value) { return hn::Set(kFloats, value); }
HWY_INLINE Ints splat_int(int32_t value) { return hn::Set(kInts, value); }
HWY_INLINE Floats load(const float* from) { return hn::LoadU(kFloats, from); }
HWY_INLINE Ints load(const int32_t* from) { return hn::LoadU(kInts, from); }
HWY_INLINE void store(Floats values, float* to) { hn::StoreU(values, kFloats, to); }
HWY_INLINE void store(Ints values, int32_t* to) { hn::StoreU(values, kInts, to); }
HWY_INLINE Floats mix(Floats from, Floats to, Floats share) { return hn::MulAdd(share, to - from, from); }
HWY_INLINE Floats clamp(Floats value, Floats low, Floats high) { return hn::Min(hn::Max(value, low), high); }

// Exact for numbers from 0 to 2^31.
HWY_INLINE Ints whole_part(Floats values) {
#if HWY_TARGET <= HWY_AVX3
  return Ints{_mm512_cvttps_epi32(values.raw)};
#elif HWY_TARGET == HWY_AVX2
  return Ints{_mm256_cvttps_epi32(values.raw)};
#else
  return hn::ConvertTo(kInts, values);
#endif
}

HWY_INLINE Floats fractional_part(Floats values) {
#if HWY_TARGET <= HWY_AVX3
  return Floats{_mm512_reduce_ps(values.raw, _MM_FROUND_TO_NEG_INF | _MM_FROUND_NO_EXC)};
#else
  return values - hn::Floor(values);
#endif
}

// Right to 14 bits or more.
HWY_INLINE Floats rough_quotient(Floats top, Floats bottom) {
#if HWY_TARGET <= HWY_AVX3
  return top * hn::ApproximateReciprocal(bottom);
#else
  return top / bottom;
#endif
}

// Every target gives the second operand if the first is NaN.
template <class Vector>
HWY_INLINE Vector min_skipping_nan(Vector maybe_nan, Vector number) {
  return hn::Min(maybe_nan, number);
}
template <class Vector>
HWY_INLINE Vector max_skipping_nan(Vector maybe_nan, Vector number) {
  return hn::Max(maybe_nan, number);
}

// Lane n is bit n.
template <class Tag>
HWY_INLINE uint64_t bits_of(Tag tag, hn::Mask<Tag> mask) {
#if HWY_TARGET <= HWY_AVX3
  (void)tag;
  return mask.raw;
#else
  uint8_t bytes[8] = {};
  hn::StoreMaskBits(tag, mask, bytes);
  return bytes[0] | bytes[1] << 8;
#endif
}

template <class Tag>
HWY_INLINE hn::Mask<Tag> mask_of(Tag tag, uint64_t bits) {
  const uint8_t bytes[8] = {static_cast<uint8_t>(bits), static_cast<uint8_t>(bits >> 8)};
  return hn::LoadMaskBits(tag, bytes);
}

template <class Visit>
HWY_INLINE void for_each_bit(uint64_t bits, Visit visit) {
  for (; bits; bits &= bits - 1) visit(std::countr_zero(bits));
}

// Calls visit(0) up to visit(kCount - 1), unrolled, so that arrays of vectors stay in registers.
template <int kCount, class Visit>
HWY_INLINE void unrolled(Visit visit) {
#pragma GCC unroll 16
  for (int n = 0; n < kCount; ++n) visit(n);
}

#if HWY_TARGET != HWY_SCALAR
// Halves the lanes of both, by `pick` between neighbours, and joins what is left.
template <class Pick>
HWY_INLINE Floats fold(Floats first, Floats second, Pick pick) {
  return pick(hn::ConcatEven(kFloats, second, first), hn::ConcatOdd(kFloats, second, first));
}
#endif

template <int kCount, class Row, class Pick>
HWY_INLINE Floats fold_rows(int first, Row row, [[maybe_unused]] Pick pick) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (kCount > 1) {
    return fold(fold_rows<kCount / 2>(first, row, pick), fold_rows<kCount / 2>(first + kCount / 2, row, pick), pick);
  } else
#endif
    return row(first);
}

// Writes to out[n] the lane of row(n) that `pick` prefers, for a third of the cost of reducing each row by itself.
// kCount is a power of two, and `out` has room for at least a vector.
template <int kCount, class Row, class Pick>
HWY_INLINE void reduce_each(Row row, Pick pick, float* out) {
  constexpr int kAtOnce = kCount < kLanes ? kCount : kLanes;
  unrolled<kCount / kAtOnce>([&](int n) {
    Floats folded = fold_rows<kAtOnce>(n * kAtOnce, row, pick);
#if HWY_TARGET != HWY_SCALAR
    for (int rows = kAtOnce; rows < kLanes; rows *= 2) folded = fold(folded, folded, pick);
#endif
    store(folded, out + n * kAtOnce);
  });
}

struct Least {
  HWY_INLINE Floats operator()(Floats a, Floats b) const { return hn::Min(a, b); }
};
struct Greatest {
  HWY_INLINE Floats operator()(Floats a, Floats b) const { return hn::Max(a, b); }
};

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
