// What is quantised, how finely, and why that is enough at any depth of layers.
//
// A pixel of alpha a and premultiplied colour C is held as its root g = root_of(a), and its tints
// (C - a * base) / tint_scale(g), where `base` is one colour for the whole patch. These go through orthonormal maps,
// and are rounded with a dither that differs from layer to layer. So every rounding error is uniform, unbiased, and
// independent of the data and of all others, even where layers are identical.
//
// A layer's error reaches the picture times the transmittance T in front of it. Both scales make a faint layer's
// variance proportional to its alpha, and along any ray T^2 * a sums to at most 1. precision_test.cpp searches all
// stacks of alphas, colours and bases, and finds that the whole error's standard deviation never passes
// kWorstDeviation.
#pragma once

namespace dlvr {

// In 8-bit levels. A frame may be off by 1, of which the ray caster has 0.3. The rest is 5.4 of these.
constexpr double kWorstDeviation = 0.13;

constexpr float kStepsPerRoot = 1150, kStepsPerTint = 446;

// The root is sqrt(a) up to here, and then goes on in a straight line, since an opaque layer's alpha matters in full.
constexpr float kRootKnee = 0.5F;
constexpr float kOpaqueRoot = 1 / (2 * kRootKnee) + kRootKnee / 2;

// What a rounded root's square is too high by, on average. Over thousands of clear layers it would add up.
constexpr float kRootVariance = 1 / (12 * kStepsPerRoot * kStepsPerRoot);

// A column with no more alpha than this is left out. It would take 100,000 such layers to lose 0.03 of a level.
constexpr float kClearAlpha = 1e-9F;

}  // namespace dlvr
