// Effort is drawing work, counted the same way on every machine. One unit is one shaded step of one ray, among rays
// that lie close together. The ray caster counts it, the score predicts it, and a holder's speed is the effort that it
// gets through in a second. The weights were fitted to CPU time with bench/kernel.
#pragma once

#include <algorithm>
#include <array>

#include "base/ids.h"

namespace dlvr {

// Starting one ray in one block, by level. Coarser levels are drawn in larger scenes, whose blocks share their rays.
constexpr std::array<float, kLevels> kEffortPerRay{5, 3, 2.2f, 1.6f};

// A step that is sampled, but turns out to be clear. Shading it adds the rest of a unit, for each piece of the
// transfer function that it reaches.
constexpr double kEffortPerClearStep = 0.5;

// What a sample costs besides, where neighbouring rays are this many of its level's voxels apart and so share few.
constexpr double effort_per_spread_sample(double pitch) { return std::clamp((pitch - 0.5) / 0.4, 0.0, 1.0); }

// A step that is done again in double precision.
constexpr double kEffortPerExactStep = 150;

// Packing one pixel of a partial image.
constexpr double kEffortPerPixel = 2, kEffortPerThriftyPixel = 3.5;

}  // namespace dlvr
