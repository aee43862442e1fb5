// Vectors over the pixels of a quad.
#if defined(DLVR_COMPOSITE_LANES_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_LANES_INL_H
#undef DLVR_COMPOSITE_LANES_INL_H
#else
#define DLVR_COMPOSITE_LANES_INL_H
#endif

#include <hwy/highway.h>

#include "common/view/stripe.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::lanes {

namespace hn = hwy::HWY_NAMESPACE;

using FloatTag = hn::CappedTag<float, kQuadPixels>;
using IntTag = hn::RebindToSigned<FloatTag>;
using WordTag = hn::RebindToUnsigned<FloatTag>;
using Floats = hn::Vec<FloatTag>;
using Words = hn::Vec<WordTag>;

constexpr size_t kLanes = hn::MaxLanes(FloatTag());

HWY_INLINE Floats all(float value) { return hn::Set(FloatTag(), value); }
HWY_INLINE Floats load(const float* from) { return hn::Load(FloatTag(), from); }
HWY_INLINE void store(Floats values, float* to) { hn::Store(values, FloatTag(), to); }
HWY_INLINE Words words(uint32_t value) { return hn::Set(WordTag(), value); }
HWY_INLINE Words load(const uint32_t* from) { return hn::Load(WordTag(), from); }
HWY_INLINE void store(Words values, uint32_t* to) { hn::Store(values, WordTag(), to); }
HWY_INLINE float sum_of(Floats values) { return hn::GetLane(hn::SumOfLanes(FloatTag(), values)); }

// Each of these four stands for a whole quad, and serves its lanes from pixel `n` on.
#if HWY_TARGET == HWY_SCALAR

// Every row is `row`.
HWY_INLINE Floats repeat_row(const float* row, size_t n) { return all(row[n % kQuadSide]); }
// Every column is column `x` of `quad`.
HWY_INLINE Floats repeat_column(const float* quad, int x, size_t n) { return all(quad[n - n % kQuadSide + x]); }
// These swap left and right.
HWY_INLINE Floats load_mirrored(const float* quad, size_t n) { return load(quad + (n ^ (kQuadSide - 1))); }
HWY_INLINE void store_mirrored(Floats values, float* quad, size_t n) { store(values, quad + (n ^ (kQuadSide - 1))); }

#else

HWY_INLINE Floats repeat_row(const float* row, size_t /*n*/) { return hn::LoadDup128(FloatTag(), row); }

HWY_INLINE Floats repeat_column(const float* quad, int x, size_t n) {
  const Floats rows = load(quad + n);
  if (x < 2) return x == 0 ? hn::Broadcast<0>(rows) : hn::Broadcast<1>(rows);
  return x == 2 ? hn::Broadcast<2>(rows) : hn::Broadcast<3>(rows);
}

HWY_INLINE Floats load_mirrored(const float* quad, size_t n) { return hn::Shuffle0123(load(quad + n)); }
HWY_INLINE void store_mirrored(Floats values, float* quad, size_t n) { store(hn::Shuffle0123(values), quad + n); }

#endif

}  // namespace dlvr::HWY_NAMESPACE::lanes
HWY_AFTER_NAMESPACE();

#endif
