// What is quantised, and how far each layer may be off so that any depth of them keeps the margin.
//
// A pixel of alpha a and premultiplied colour C is held as its root g = root_of(a), and its tints
// (C - a * base) / tint_step(g), where `base` is one colour for the whole patch. These go through orthonormal maps,
// and are rounded. The writer unpacks each patch again, and shortens its steps until every pixel is within its limit.
//
// A layer's error is the most that it moves a pixel, whatever lies behind it. It reaches the picture times the
// transmittance in front. Count errors in margins, and let V(r) = sqrt(c^2 + (1 - c^2) r), with c = kOpaqueLimit.
// A layer with the share w has for its limit the least of V(r + w) - (1 - a) V(r) over all r >= 0. So if layers whose
// shares sum to r are off by at most V(r), then with this one in front they are off by at most V(r + w). And V(1) = 1.
// That limit grows with the root of a faint layer's alpha, as the steps do.
#pragma once

#include <array>

namespace dlvr {

// What an opaque pixel may be off by, however small its share.
constexpr float kOpaqueLimit = 0.5F;

// This part of the margin is kept out of the above, and goes by shares alone. It is for nearly clear pixels.
constexpr float kClearPart = 0.02F;

// Any number of boxes can lie in a pixel's patch and beside its ray, so a clear pixel must stay exactly clear. For
// that, a root of up to so many steps is unpacked as 0.
constexpr float kClearSteps = 1.25F;

// With the longest steps.
constexpr float kStepsPerRoot = 384, kStepsPerTint = 128;

// Each notch shortens a patch's steps, and four halve them. Beyond the last, floats have no more digits.
constexpr int kNotchesPerHalving = 4, kLastNotch = 48;
constexpr float shortening_at(int notch) {
  constexpr std::array<float, kNotchesPerHalving> kFirst{1, 1.1875F, 1.40625F, 1.6875F};
  return kFirst[notch % kNotchesPerHalving] * static_cast<float>(1 << notch / kNotchesPerHalving);
}

// The root is sqrt(a) up to here, and then goes on in a straight line, since an opaque layer's alpha matters in full.
constexpr float kRootKnee = 0.5F;
constexpr float kOpaqueRoot = 1 / (2 * kRootKnee) + kRootKnee / 2;

// Another kind of processor may unpack a pixel differently, by this times the root of its alpha.
constexpr float kReadersRounding = 2e-6F;

}  // namespace dlvr
