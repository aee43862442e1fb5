// One channel's pixels to rounded frequencies, and back.
#if defined(DLVR_COMPOSITE_TRANSFORM_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_COMPOSITE_TRANSFORM_INL_H
#undef DLVR_COMPOSITE_TRANSFORM_INL_H
#else
#define DLVR_COMPOSITE_TRANSFORM_INL_H
#endif

#include "image/composite/basis.h"
#include "image/composite/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE::transform {

using namespace lanes;

constexpr int mirror_of(int quad) { return quad ^ (kPatchQuads - kQuadsPerColumn); }

// Even frequencies take the sums of mirrored pixels, and odd ones their differences.
// Inlined, this and its inverse would have their factors spilled to the stack.
static HWY_NOINLINE void analyse_across(const Plane& in, const Basis& basis, Plane& out) {
  constexpr int kLeftQuads = kPatchQuads / 2;
  alignas(64) float folded[2][kLeftQuads][kQuadPixels];
#pragma GCC unroll 4
  for (int t = 0; t < kLeftQuads; ++t) {
#pragma GCC unroll 2
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      const Floats left = load(in.quads[t] + n), right = load_mirrored(in.quads[mirror_of(t)], n);
      store(hn::Add(left, right), folded[0][t] + n);
      store(hn::Sub(left, right), folded[1][t] + n);
    }
  }
#pragma GCC unroll 2
  for (size_t n = 0; n < kQuadPixels; n += kLanes) {
    Floats sums[kPatchQuads]{};
#pragma GCC unroll 8
    for (int x = 0; x < kPatchWidth / 2; ++x) {
#pragma GCC unroll 8
      for (int t = 0; t < kPatchQuads; ++t) {
        const int column = t / kQuadsPerColumn;
        const float* quad = folded[column % 2][x / kQuadSide * kQuadsPerColumn + t % kQuadsPerColumn];
        sums[t] = hn::MulAdd(repeat_column(quad, x % kQuadSide, n), load(basis.analyse_across[column][x] + n), sums[t]);
      }
    }
#pragma GCC unroll 8
    for (int t = 0; t < kPatchQuads; ++t) store(sums[t], out.quads[t] + n);
  }
}

HWY_INLINE void analyse_down(const Plane& in, const Basis& basis, Plane& out) {
#pragma GCC unroll 4
  for (int t = 0; t < kPatchQuads; t += kQuadsPerColumn) {
    const float* rows = in.quad(t / kQuadsPerColumn, 0);
    Floats even[kQuadPixels / kLanes], odd[kQuadPixels / kLanes];  // Stored last, so that the rows are loaded once.
#pragma GCC unroll 2
    for (size_t n = 0, v = 0; n < kQuadPixels; n += kLanes, ++v) {
      even[v] = odd[v] = all(0);
#pragma GCC unroll 4
      for (int y = 0; y < kStripeRows / 2; ++y) {
        const Floats upper = repeat_row(rows + y * kQuadSide, n);
        const Floats lower = repeat_row(rows + (kStripeRows - 1 - y) * kQuadSide, n);
        even[v] = hn::MulAdd(hn::Add(upper, lower), load(basis.analyse_down[0][y] + n), even[v]);
        odd[v] = hn::MulAdd(hn::Sub(upper, lower), load(basis.analyse_down[1][y] + n), odd[v]);
      }
    }
#pragma GCC unroll 2
    for (size_t n = 0, v = 0; n < kQuadPixels; n += kLanes, ++v) {
      store(even[v], out.quads[t] + n);
      store(odd[v], out.quads[t + 1] + n);
    }
  }
}

static HWY_NOINLINE void synthesise_across(const Plane& in, const Basis& basis, Plane& out) {
  constexpr int kLeftQuads = kPatchQuads / 2;
  for (size_t n = 0; n < kQuadPixels; n += kLanes) {
    Floats sums[2][kLeftQuads]{};  // Of the even frequencies, and of the odd.
#pragma GCC unroll 16
    for (int read = 0; read < kPatchWidth; ++read) {
#pragma GCC unroll 4
      for (int t = 0; t < kLeftQuads; ++t) {
        const Floats column = repeat_column(in.quad(read / kQuadSide, t % kQuadsPerColumn), read % kQuadSide, n);
        Floats& sum = sums[read / kQuadSide % 2][t];
        sum = hn::MulAdd(column, load(basis.synthesise_across[t / kQuadsPerColumn][read] + n), sum);
      }
    }
#pragma GCC unroll 4
    for (int t = 0; t < kLeftQuads; ++t) {
      store(hn::Add(sums[0][t], sums[1][t]), out.quads[t] + n);
      store_mirrored(hn::Sub(sums[0][t], sums[1][t]), out.quads[mirror_of(t)], n);
    }
  }
}

HWY_INLINE void from_steps(const Coefficients& in, float step, Plane& out) {
#pragma GCC unroll 8
  for (int t = 0; t < kPatchQuads; ++t) {
#pragma GCC unroll 2
    for (size_t n = 0; n < kQuadPixels; n += kLanes) {
      const Floats whole = hn::ConvertTo(FloatTag(), hn::Load(IntTag(), in.members[t] + n));
      store(hn::Mul(whole, all(step)), out.quads[t] + n);
    }
  }
}

HWY_INLINE void synthesise_down(const Plane& in, const Basis& basis, Plane& out) {
  for (size_t n = 0; n < kQuadPixels; n += kLanes) {
    Floats sums[kPatchQuads]{};
#pragma GCC unroll 8
    for (int read = 0; read < kStripeRows; ++read) {
#pragma GCC unroll 8
      for (int t = 0; t < kPatchQuads; ++t) {
        const Floats row = repeat_row(in.quad(t / kQuadsPerColumn, 0) + read * kQuadSide, n);
        sums[t] = hn::MulAdd(row, load(basis.synthesise_down[t % kQuadsPerColumn][read] + n), sums[t]);
      }
    }
#pragma GCC unroll 8
    for (int t = 0; t < kPatchQuads; ++t) store(sums[t], out.quads[t] + n);
  }
}

// Leaves a zero in its place. The store is a whole vector's, because the next load is.
HWY_INLINE int take_mean(Coefficients& values) {
  const auto first = hn::Load(IntTag(), values.members[0]);
  hn::Store(hn::IfThenZeroElse(hn::FirstN(IntTag(), 1), first), IntTag(), values.members[0]);
  return hn::GetLane(first);
}

// Returns whether any is too large for the codes.
HWY_INLINE bool to_steps(const Planes& frequencies, int notch, Channels& out) {
  const Floats shortening = all(shortening_at(notch));
  auto any = hn::Zero(IntTag());
  for (int c = 0; c < kChannels; ++c) {
#pragma GCC unroll 8
    for (int t = 0; t < kPatchQuads; ++t) {
      for (size_t n = 0; n < kQuadPixels; n += kLanes) {
        const auto steps = hn::NearestInt(hn::Mul(load(frequencies[c].quads[t] + n), shortening));
        hn::Store(steps, IntTag(), out[c].members[t] + n);
        any = hn::Or(any, hn::Abs(steps));
      }
    }
  }
  return !hn::AllTrue(IntTag(), hn::Lt(any, hn::Set(IntTag(), 1 << (kCodedBits - 1))));
}

// Leaves each with kCodedBits bits, its sign included.
inline void take_highs(Channels& channels, Channels& highs) {
  for (int n = 0; n < kChannels * kMembers; ++n) {
    for (int group = 0; group < kGroups; ++group) {
      int32_t& value = channels[n / kMembers].members[n % kMembers][group];
      const int32_t high = (value + (1 << (kCodedBits - 1))) >> kCodedBits;
      highs[n / kMembers].members[n % kMembers][group] = high;
      value -= high << kCodedBits;
    }
  }
}

inline void add_highs(const Channels& highs, Channels& channels) {
  for (int n = 0; n < kChannels * kMembers; ++n) {
    const int c = n / kMembers, m = n % kMembers;
    for (int group = 0; group < kGroups; ++group)
      channels[c].members[m][group] += highs[c].members[m][group] << kCodedBits;
  }
}

// Each pass takes all channels before the next starts, so that loads do not wait for stores.
HWY_INLINE void analyse(const Planes& pixels, const Basis& basis, Planes& frequencies) {
  Planes halfway;
  for (int c = 0; c < kChannels; ++c) analyse_across(pixels[c], basis, halfway[c]);
  for (int c = 0; c < kChannels; ++c) analyse_down(halfway[c], basis, frequencies[c]);
}

HWY_INLINE void synthesise(const Channels& in, const Basis& basis, int notch, Planes& pixels) {
  Planes halfway;
  for (int c = 0; c < kChannels; ++c) from_steps(in[c], 1 / shortening_at(notch), pixels[c]);
  for (int c = 0; c < kChannels; ++c) synthesise_down(pixels[c], basis, halfway[c]);
  for (int c = 0; c < kChannels; ++c) synthesise_across(halfway[c], basis, pixels[c]);
}

}  // namespace dlvr::HWY_NAMESPACE::transform
HWY_AFTER_NAMESPACE();

#endif
