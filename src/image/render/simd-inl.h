// The kernel's vector types, and the few operations that Highway lacks. Compiled once for each CPU target.
#if defined(DLVR_RENDER_SIMD_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_RENDER_SIMD_INL_H
#undef DLVR_RENDER_SIMD_INL_H
#else
#define DLVR_RENDER_SIMD_INL_H
#endif

#include <hwy/highway.h>

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <limits>
#include <tuple>

// A loop that gets the registers to itself. Flattened, it would take a sanitizer minutes to compile.
#undef DLVR_PASS
#if HWY_IS_ASAN || HWY_IS_TSAN
#define DLVR_PASS [[maybe_unused]] static HWY_NOINLINE
#else
#define DLVR_PASS [[maybe_unused]] static HWY_NOINLINE HWY_FLATTEN
#endif

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, 16>;
constexpr FloatTag kFloats;
constexpr hn::RebindToSigned<FloatTag> kInts;
constexpr hn::RebindToUnsigned<FloatTag> kWords;
constexpr int kLanes = hn::MaxLanes(kFloats);
constexpr bool kSharesVoxels = HWY_TARGET <= HWY_AVX2;  // Other targets load each lane's by themselves.
constexpr bool kHasWindows = HWY_TARGET <= HWY_AVX3;    // Elsewhere a window's permutes cost more than that.
using Floats = hn::Vec<FloatTag>;
using Ints = hn::Vec<hn::RebindToSigned<FloatTag>>;
using Mask = hn::Mask<FloatTag>;
using IntMask = hn::Mask<hn::RebindToSigned<FloatTag>>;

constexpr float kInfinity = std::numeric_limits<float>::infinity();

inline Floats splat(float value) { return hn::Set(kFloats, value); }
inline Ints splat_int(int32_t value) { return hn::Set(kInts, value); }
inline Floats load(const float* from) { return hn::LoadU(kFloats, from); }
// Half-words, as floats.
inline Floats load(const uint16_t* from) {
  return hn::BitCast(kFloats,
                     hn::ShiftLeft<16>(hn::PromoteTo(kWords, hn::LoadU(hn::Rebind<uint16_t, FloatTag>(), from))));
}
inline Ints load(const int32_t* from) { return hn::LoadU(kInts, from); }
inline void store(Floats values, float* to) { hn::StoreU(values, kFloats, to); }
inline void store(Ints values, int32_t* to) { hn::StoreU(values, kInts, to); }
inline Floats mix(Floats from, Floats to, Floats share) { return hn::MulAdd(share, to - from, from); }
inline Floats clamp(Floats value, Floats low, Floats high) { return hn::Min(hn::Max(value, low), high); }

// Exact for numbers from 0 to 2^31.
inline Ints whole_part(Floats values) {
#if HWY_TARGET <= HWY_AVX3
  return Ints{_mm512_cvttps_epi32(values.raw)};
#elif HWY_TARGET == HWY_AVX2
  return Ints{_mm256_cvttps_epi32(values.raw)};
#else
  return hn::ConvertTo(kInts, values);
#endif
}

// A polynomial, constant term first.
template <class... Rest>
inline Floats series(Floats x, float first, Rest... rest) {
  if constexpr (sizeof...(rest) == 0) {
    return splat(first);
  } else {
    return hn::MulAdd(series(x, rest...), x, splat(first));
  }
}

// Keeps the compiler from working out each address near `pointer` afresh.
template <class T>
inline T* opaque(T* pointer) {
  asm("" : "+r"(pointer));
  return pointer;
}

// Right to 14 bits or more.
inline Floats rough_quotient(Floats top, Floats bottom) {
#if HWY_TARGET <= HWY_AVX3
  return top * hn::ApproximateReciprocal(bottom);
#else
  return top / bottom;
#endif
}

// Every target gives the second operand if the first is NaN.
template <class Vector>
inline Vector min_skipping_nan(Vector maybe_nan, Vector number) {
  return hn::Min(maybe_nan, number);
}
template <class Vector>
inline Vector max_skipping_nan(Vector maybe_nan, Vector number) {
  return hn::Max(maybe_nan, number);
}

// Lane n is bit n.
inline uint64_t bits_of(Mask mask) {
#if HWY_TARGET <= HWY_AVX3
  return mask.raw;
#else
  uint8_t bytes[8] = {};
  hn::StoreMaskBits(kFloats, mask, bytes);
  return bytes[0] | bytes[1] << 8;
#endif
}
inline uint64_t bits_of(IntMask mask) { return bits_of(hn::RebindMask(kFloats, mask)); }

inline Mask mask_of(uint64_t bits) {
#if HWY_TARGET <= HWY_AVX3
  return Mask{static_cast<__mmask16>(bits)};
#else
  const uint8_t bytes[8] = {static_cast<uint8_t>(bits), static_cast<uint8_t>(bits >> 8)};
  return hn::LoadMaskBits(kFloats, bytes);
#endif
}

// Moves the lanes that `bits` names to the front of a vector.
class Compressor {
 public:
  inline explicit Compressor(uint64_t bits) : bits_(bits) {}

  inline Floats operator()(Floats values) const {
#if HWY_TARGET == HWY_AVX2
    // Highway 1.0 would copy its table to the stack for each call.
    static constexpr auto kOrders = [] {
      std::array<uint64_t, 256> orders{};
      for (int bits = 0; bits < 256; ++bits) {
        for (int lane = 7; lane >= 0; --lane) orders[bits] = bits >> lane & 1 ? orders[bits] << 8 | lane : orders[bits];
      }
      return orders;
    }();
    return Floats{_mm256_permutevar8x32_ps(values.raw, _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(kOrders[bits_])))};
#else
    return hn::Compress(values, mask_of(bits_));
#endif
  }
  inline Ints operator()(Ints values) const { return hn::BitCast(kInts, (*this)(hn::BitCast(kFloats, values))); }

 private:
  uint64_t bits_;
};

// `bits` in the lanes of `mask`, and zero in the others.
inline Ints bits_if(Mask mask, int32_t bits) {
  return hn::IfThenElseZero(hn::RebindMask(kInts, mask), splat_int(bits));
}
inline Ints bits_if(IntMask mask, int32_t bits) { return hn::IfThenElseZero(mask, splat_int(bits)); }

// Adds a product to `sum` in the lanes of `mask`.
inline Floats add_where(Mask mask, Floats one, Floats other, Floats sum) {
#if HWY_TARGET <= HWY_AVX3
  return Floats{_mm512_mask3_fmadd_ps(one.raw, other.raw, sum.raw, mask.raw)};
#else
  return sum + hn::IfThenElseZero(mask, one * other);
#endif
}

// Adds 1 in the lanes of `mask`.
inline Ints count_where(Mask mask, Ints counts) {
#if HWY_TARGET <= HWY_AVX3
  return Ints{_mm512_mask_add_epi32(counts.raw, mask.raw, counts.raw, splat_int(1).raw)};
#else
  return counts - hn::VecFromMask(kInts, hn::RebindMask(kInts, mask));
#endif
}

template <class Visit>
inline void for_each_bit(uint64_t bits, Visit visit) {
  for (; bits; bits &= bits - 1) visit(int64_t{std::countr_zero(bits)});
}

// Calls visit(0) up to visit(kCount - 1), unrolled, so that arrays of vectors stay in registers.
template <int kCount, class Visit>
inline void unrolled(Visit visit) {
#pragma GCC unroll 16
  for (int n = 0; n < kCount; ++n) visit(n);
}

// With the rows laid end to end, lane n of the result is what `pick` prefers of the nth group of kRows lanes.
template <int kRows, class Row, class Pick>
inline Floats reduce_groups(Row row, [[maybe_unused]] Pick pick, int first = 0) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (kRows > 1) {
    const Floats low = reduce_groups<kRows / 2>(row, pick, first),
                 high = reduce_groups<kRows / 2>(row, pick, first + kRows / 2);
    return pick(hn::ConcatEven(kFloats, high, low), hn::ConcatOdd(kFloats, high, low));
  }
#endif
  return row(first);
}

// Lane n of the result is the lane of row(first + n) that `pick` prefers. It costs a third of reducing each row by
// itself.
template <class Row, class Pick>
inline Floats reduce_each(Row row, Pick pick, int first = 0) {
#if HWY_TARGET == HWY_AVX2
  // Moves between a vector's halves are slow, so they are left to the end.
  const auto pair = [&](Floats a, Floats b) {
    return pick(Floats{_mm256_shuffle_ps(a.raw, b.raw, 0x88)}, Floats{_mm256_shuffle_ps(a.raw, b.raw, 0xDD)});
  };
  const auto four = [&](int n) { return pair(pair(row(n), row(n + 1)), pair(row(n + 2), row(n + 3))); };
  const Floats low = four(first), high = four(first + 4);
  return pick(hn::ConcatUpperLower(kFloats, high, low), hn::ConcatLowerUpper(kFloats, high, low));
#else
  return reduce_groups<kLanes>(row, pick, first);
#endif
}

// What `pick` prefers of row(0) to row(kRows - 1), lane by lane.
template <int kRows, class Row, class Pick>
inline Floats fold(Row row, Pick pick) {
  Floats all = row(0);
  unrolled<kRows - 1>([&](int n) { all = pick(all, row(n + 1)); });
  return all;
}

struct Least {
  inline Floats operator()(Floats a, Floats b) const { return hn::Min(a, b); }
};
struct Greatest {
  inline Floats operator()(Floats a, Floats b) const { return hn::Max(a, b); }
};

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
