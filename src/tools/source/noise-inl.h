// What the synthetic volumes are made of. Highway includes this once for each kind of processor.
#if defined(DLVR_SOURCE_NOISE_INL_H) == defined(HWY_TARGET_TOGGLE)
#ifdef DLVR_SOURCE_NOISE_INL_H
#undef DLVR_SOURCE_NOISE_INL_H
#else
#define DLVR_SOURCE_NOISE_INL_H
#endif

#include <hwy/highway.h>

#include <algorithm>

#include "common/volume/geometry.h"

HWY_BEFORE_NAMESPACE();
namespace dlvr::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
constexpr hn::ScalableTag<float> kFloats;
constexpr hn::ScalableTag<int32_t> kInts;
constexpr hn::ScalableTag<uint32_t> kWords;
using Floats = hn::Vec<decltype(kFloats)>;
using Words = hn::Vec<decltype(kWords)>;

HWY_INLINE Floats all(float value) { return hn::Set(kFloats, value); }
HWY_INLINE Words word(uint32_t value) { return hn::Set(kWords, value); }
HWY_INLINE Floats mix(Floats a, Floats b, Floats t) { return a + (b - a) * t; }

// Highway's own Exp fuses multiplies and adds where it can, so its bits depend on the processor.
HWY_INLINE Floats exp(Floats x) {
  x = hn::Max(x, all(-80));
  const auto twos = hn::NearestInt(x * all(1.44269504F));
  const Floats whole = hn::ConvertTo(kFloats, twos);
  const Floats rest = x - whole * all(0.693359375F) + whole * all(2.12194440e-4F);
  Floats series = all(1.0F / 720);
  for (const float term : {1.0F / 120, 1.0F / 24, 1.0F / 6, 0.5F, 1.0F, 1.0F}) series = series * rest + all(term);
  return series * hn::BitCast(kFloats, hn::ShiftLeft<23>(twos + hn::Set(kInts, 127)));
}

HWY_INLINE Floats bump(Floats distance) { return exp(hn::Neg(hn::Min(distance * distance, all(60)))); }

// In -2^31..2^31.
HWY_INLINE Floats lattice_value(Words hash) {
  hash = hn::Xor(hash, hn::ShiftRight<15>(hash)) * word(0x2C1B3C6D);
  hash = hn::Xor(hash, hn::ShiftRight<12>(hash)) * word(0x297A2D39);
  return hn::ConvertTo(kFloats, hn::BitCast(kInts, hn::Xor(hash, hn::ShiftRight<15>(hash))));
}

// Along one axis: the hashes of the lattice planes on either side of a point, and the eased weight of the upper one.
struct Straddle {
  Words below, above;
  Floats weight;
};

HWY_INLINE Straddle straddle(Floats position, uint32_t multiplier) {
  const auto plane = hn::ConvertTo(kInts, position);
  const Floats t = position - hn::ConvertTo(kFloats, plane);
  const Words below = hn::BitCast(kWords, plane) * word(multiplier);
  return {below, below + word(multiplier), t * t * (all(3) - all(2) * t)};
}

HWY_INLINE Floats along_x(const Straddle& x, Words row) {
  return mix(lattice_value(hn::Xor(x.below, row)), lattice_value(hn::Xor(x.above, row)), x.weight);
}

HWY_INLINE Floats along_xy(const Straddle& x, const Straddle& y, Words plane) {
  return mix(along_x(x, hn::Xor(y.below, plane)), along_x(x, hn::Xor(y.above, plane)), y.weight);
}

// Smooth value noise in -1..1. Coordinates must be positive.
HWY_INLINE Floats noise(Floats a, Floats b, Floats c, uint32_t seed) {
  const Straddle x = straddle(a, 0x9E3779B1), y = straddle(b, 0x85EBCA77), z = straddle(c, 0xC2B2AE3D);
  const Words salt = word(seed * 0x27D4EB2F);
  return mix(along_xy(x, y, hn::Xor(z.below, salt)), along_xy(x, y, hn::Xor(z.above, salt)), z.weight) * all(0x1p-31F);
}

// Octaves from `frequency` up to `finest`, with amplitudes by Kolmogorov's law.
HWY_INLINE Floats turbulence(Floats x, Floats y, Floats z, float frequency, float finest, uint32_t seed) {
  // The axes are turned so that no feature lines up with a block face.
  const Floats a = all(0.80F) * x + all(0.36F) * y - all(0.48F) * z + all(2);
  const Floats b = all(-0.60F) * x + all(0.48F) * y - all(0.64F) * z + all(2);
  const Floats c = all(0.80F) * y + all(0.60F) * z + all(2);
  Floats sum = all(0);
  for (float amplitude = 0.6F; frequency <= finest; frequency *= 2.03F, amplitude *= 0.7937F, ++seed) {
    sum += all(amplitude) * noise(a * all(frequency), b * all(frequency), c * all(frequency), seed);
  }
  return sum;
}

HWY_INLINE Floats centred(Floats index, int32_t size) {
  return all(2) * (index + all(0.5F)) / all(static_cast<float>(size)) - all(1);
}

// The frequency of the finest octave that a volume's voxels can show.
HWY_INLINE float finest_frequency(const Index3& shape) { return static_cast<float>(std::ranges::max(shape)) / 4; }

// Fills `box` with field(x, y, z), where the position runs from -1 to 1 across the volume.
template <class Field>
void fill_box(const Index3& shape, const IndexBox& box, float* out, const Field& field) {
  const auto lanes = static_cast<int32_t>(hn::Lanes(kFloats));
  HWY_ALIGN float packet[hn::MaxLanes(kFloats)];
  for (int32_t z = box.low[2]; z < box.high[2]; ++z) {
    for (int32_t y = box.low[1]; y < box.high[1]; ++y) {
      const Floats py = centred(all(static_cast<float>(y)), shape[1]);
      const Floats pz = centred(all(static_cast<float>(z)), shape[2]);
      for (int32_t x = box.low[0]; x < box.high[0]; x += lanes) {
        const Floats px = centred(hn::Iota(kFloats, static_cast<float>(x)), shape[0]);
        hn::Store(field(px, py, pz), kFloats, packet);
        out = std::copy_n(packet, std::min(lanes, box.high[0] - x), out);
      }
    }
  }
}

}  // namespace dlvr::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
